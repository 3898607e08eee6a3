//! The route of a read that its node could not answer fresh at once.
//!
//! When no named holder answers, the majority may just have been lost, which must cause no refusal
//! (P4). So the read is refused only if holders are named again after that, and they fail again.
//! Otherwise the names age, and the read is answered stale. So is a read whose holders are reachable,
//! but wait for a batch.

use std::time::Duration;

use lockstep_types::{ApiError, EngineError, ErrorCode};
use tokio::time::{Instant, sleep};

use super::{RECHECK_INTERVAL, ReadCoordinator, build_failure_error, build_refusal};
use crate::lease::LeaseStatus;
use crate::read::forwarded_read::{ForwardTerms, MAX_FORWARD_DURATION, Requirement};
use crate::read::forwarding::Attempts;
use crate::read::{LocalOutcome, ReadExecutor, ReadGate};
use crate::replica::count_tasks;

/// A read that has failed on this many nodes would probably fail on all.
pub(super) const MAX_FAILURE_COUNT: usize = 2;

/// Each step returns `Ok(None)` if the read has to go on.
type StepResult<E> = Result<Option<<E as ReadExecutor>::Response>, ApiError>;

pub(super) struct Route<'a, E> {
    reads: &'a ReadCoordinator,
    executor: &'a mut E,
    gate: ReadGate<'a>,
    allows_stale: bool,
    /// Why the read failed on this node.
    failure: Option<EngineError>,
    attempts: Attempts<'a>,
    /// When every known holder had first been tried in vain.
    exhausted_at: Option<Duration>,
    has_retried: bool,
    /// When the newest probe was sent that a peer which declined the read has answered as fresh.
    held_at: Option<Duration>,
}

impl<'a, E: ReadExecutor> Route<'a, E> {
    pub fn new(
        reads: &'a ReadCoordinator,
        executor: &'a mut E,
        gate: ReadGate<'a>,
        allows_stale: bool,
        failure: Option<EngineError>,
    ) -> Self {
        let attempts = Attempts::new(&reads.forwarder, executor.encode_request());
        Self {
            reads,
            executor,
            gate,
            allows_stale,
            failure,
            attempts,
            exhausted_at: None,
            has_retried: false,
            held_at: None,
        }
    }

    pub async fn serve_read(mut self) -> Result<E::Response, ApiError> {
        let ReadCoordinator { state, leases, peers, .. } = self.reads;
        let deadline = Instant::now() + self.gate.get_remaining_timeout() + MAX_FORWARD_DURATION;
        let (mut notices, mut peer_views) = (leases.watch_notice(), peers.watch_view());
        loop {
            self.reads.refuse_skipped_uid(&self.gate)?;
            let next_task_uid = count_tasks(state.get_position());
            if let Some(response) = self.try_own_lease().await? {
                return Ok(response);
            }
            if !self.try_lease_holders()?
                && let Some(response) = self.try_stale_state().await?
            {
                return Ok(response);
            }
            let polled_until = self
                .attempts
                .progress
                .get_last_reply_time()
                .map(|time| time + MAX_FORWARD_DURATION);
            if Some(Instant::now()) >= polled_until.max(Some(deadline)) {
                // A lease stays held for as long as no second replica confirms its holder's batch.
                let is_held =
                    self.held_at.is_some() || self.get_lease_status() == LeaseStatus::Held;
                let response = if is_held { self.try_stale_state().await? } else { None };
                return response.ok_or_else(|| self.build_error());
            }
            let has_lease = self.get_lease_status() != LeaseStatus::Absent;
            tokio::select! {
                biased;
                response = self.attempts.wait_for_event() => {
                    if let Some(response) = response.and_then(E::decode_response) {
                        return Ok(response);
                    }
                }
                _ = state.wait_for_task(next_task_uid, RECHECK_INTERVAL), if has_lease => {}
                _ = notices.changed() => {}
                _ = peer_views.changed() => {}
                () = sleep(RECHECK_INTERVAL) => {}
            }
            self.gate.has_waited = true;
        }
    }

    fn get_lease_status(&self) -> LeaseStatus {
        match self.failure {
            None => self.reads.leases.get_status(self.reads.state.get_position()),
            Some(_) => LeaseStatus::Absent,
        }
    }

    fn is_waiting_for_task(&self) -> bool {
        self.gate.is_waiting_for_task(self.reads.state.get_position())
    }

    async fn try_own_lease(&mut self) -> StepResult<E> {
        if self.get_lease_status() == LeaseStatus::Usable && !self.is_waiting_for_task() {
            match self.reads.execute_locally(self.executor, &self.gate).await {
                LocalOutcome::Answered(response) => return Ok(Some(response)),
                LocalOutcome::Overloaded(error) => return Err(error),
                LocalOutcome::Failed(error) => self.failure = Some(error),
                LocalOutcome::Unsuitable => {}
            }
        }
        Ok(None)
    }

    /// Starts an attempt if one is due. Returns `false` if no fresh answer is to be expected.
    fn try_lease_holders(&mut self) -> Result<bool, ApiError> {
        let ReadCoordinator { context, peers, .. } = self.reads;
        let failure_count =
            self.attempts.failed_targets.len() + usize::from(self.failure.is_some());
        if failure_count >= MAX_FAILURE_COUNT {
            return Err(build_failure_error(self.failure.as_ref()));
        }
        let (targets, named_at) = self.reads.list_fresh_targets();
        // A peer that answers probes as fresh, and that the read did not reach, counts as named.
        let named_at = named_at.max(peers.get_last_fresh_time(&self.attempts.unreachable_targets));
        if !self.has_retried && self.exhausted_at.is_some() && named_at > self.exhausted_at {
            self.has_retried = true;
            self.attempts.forget_ended_attempts();
        }
        // Such a peer holds its searches for a moment, or its next probe shows that its lease ended.
        let held_at = peers.get_last_fresh_time(&self.attempts.unsuitable_targets);
        if std::mem::replace(&mut self.held_at, held_at).is_some_and(|time| Some(time) < held_at) {
            self.attempts.forget_ended_attempts();
        }
        let min_task = self.gate.get_remaining_min_task();
        let terms = ForwardTerms { requirement: Requirement::Fresh, min_task };
        if self.attempts.start_due_attempt(&targets, terms) {
            return Ok(true);
        }
        let status = self.get_lease_status();
        let is_stale_only = status == LeaseStatus::StaleOnly
            || (status != LeaseStatus::Usable && self.attempts.is_any_stale_only);
        if is_stale_only && self.allows_stale && self.attempts.overloaded_count == 0 {
            // The leader keeps naming such holders. Only one with another reason is asked again.
            self.exhausted_at.get_or_insert(context.get_time());
            let is_any_held =
                targets.iter().any(|id| self.attempts.unsuitable_targets.contains(id));
            return Ok(is_any_held && !self.has_retried);
        }
        if status != LeaseStatus::Absent {
            return Ok(true);
        }
        if self.attempts.overloaded_count > 0
            || (named_at.is_some() && self.has_retried && held_at.is_none())
        {
            return Err(self.build_error());
        }
        self.exhausted_at.get_or_insert(context.get_time());
        Ok(named_at.or(held_at).is_some() || !peers.ensure_recent_round())
    }

    async fn try_stale_state(&mut self) -> StepResult<E> {
        if !self.allows_stale {
            return Err(self.build_error());
        }
        if let Some(response) = self.try_newest_peers().await {
            return Ok(Some(response));
        }
        if self.failure.is_some() {
            return Err(self.build_error());
        }
        if self.reads.is_replaying_log() || self.is_waiting_for_task() {
            return Ok(None);
        }
        self.reads.read_own_state(self.executor, &mut self.gate, true).await.map(Some)
    }

    /// Forwards the read to a peer that is ahead, or to a level one if this node cannot answer.
    async fn try_newest_peers(&mut self) -> Option<E::Response> {
        let ReadCoordinator { state, peers, forwarder, .. } = self.reads;
        let can_answer = self.failure.is_none() && self.reads.can_answer_stale();
        let mut required_count = self.gate.min_task.map_or(0, |(uid, _)| uid.saturating_add(1));
        // The peers may be replaying too, and must not go back behind this node's log either.
        if self.reads.is_replaying_log() {
            if self.reads.lacks_committed_entries() {
                return None;
            }
            let decided_count =
                self.reads.context.consensus.read_state(|it| it.count_decided_tasks());
            required_count = required_count.max(decided_count);
        }
        let min_count =
            required_count.max(count_tasks(state.get_position()) + u64::from(can_answer));
        let mut targets = peers.list_newest_peers(min_count);
        forwarder.retain_preferred(&mut targets);
        if targets.is_empty() {
            return None;
        }
        let terms =
            ForwardTerms { requirement: Requirement::MinTaskCount(min_count), min_task: None };
        let attempts = Attempts::new(forwarder, self.executor.encode_request());
        E::decode_response(attempts.try_briefly(&targets, terms).await?)
    }

    fn build_error(&self) -> ApiError {
        match &self.failure {
            Some(error) => build_failure_error(Some(error)),
            None if self.attempts.overloaded_count > 0 => ApiError::new(
                ErrorCode::TooManySearchRequests,
                "This node has no usable read lease, and the lease holders are overloaded.",
            ),
            None => build_refusal("has no usable read lease, and no lease holder answers"),
        }
    }
}
