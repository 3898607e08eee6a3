//! The part of a read that the members of one shard compute, at the version of the receiving node.
//!
//! That node has checked its own lease, so a member needs none. A member that lacks the version
//! offers its newest one instead, which is fresh if the member's own lease is usable. A stale offer is
//! the last resort: it is taken only if every other member is behind, declines or is silent. The
//! offer of a member that still replays its log is never taken.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use lockstep_types::{ApiError, ErrorCode, ShardId};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::shard_round::{Round, ShardFailure, build_overload_error};
use super::{RECHECK_INTERVAL, ReadCoordinator, build_failure_error};
use crate::read::circuit_breaker::OPEN_TIMEOUT;
use crate::read::forwarded_read::{
    ForwardTerms, ForwardedRead, MAX_FORWARD_DURATION, Requirement, ShardTerms,
};
use crate::read::forwarding::{Attempts, Forwarder};
use crate::read::long_reads::{Decline, OlderVersion, POLL_DURATION, ReadReply};
use crate::read::shard_batches::{ShardBatch, answer_batch};
use crate::read::shard_limits::CallPermit;
use crate::replica::count_tasks;

/// How long a member waits for the version before it offers a fresh older one. Starting again costs
/// every shard of the read its work.
const BRIEF_VERSION_WAIT: Duration = Duration::from_millis(2);
/// How long a member waits for the version if it has no such offer.
const LONG_VERSION_WAIT: Duration = Duration::from_millis(100);
/// How long a fresh read waits for a shard whose members are all behind, beyond `minTaskTimeoutMs`.
const MAX_LAG_WAIT: Duration = Duration::from_millis(500);
/// A stale offer is taken once no member has said for this long that it is working on the call.
const MAX_MEMBER_SILENCE: Duration = POLL_DURATION.saturating_mul(4);
/// How long a call waits in the queue of a member, if another can take it.
const MAX_QUEUE_DURATION: Duration = Duration::from_millis(25);
/// Once half of the credit for hedges is spent, the rest is for calls that take this long.
const LATE_HEDGE_DELAY: Duration = Duration::from_millis(15);

impl ReadCoordinator {
    /// Sends `request` to a member of `shard`, and to another if that one is slow or declines.
    pub(super) async fn call_shard(
        &self,
        round: &Round,
        (shard, forwarder): (ShardId, &Forwarder),
        request: Bytes,
        permit: CallPermit,
    ) -> Result<Bytes, ShardFailure> {
        let &Round { version, tenant, min_task_count, started_at, .. } = round;
        let (position, is_stale) = (version.position, version.freshness.stale);
        let terms = ShardTerms {
            shard,
            position,
            tenant,
            max_queue_duration: None,
            min_task_count,
            is_stale,
        };
        let is_usable = |offer: &&OlderVersion| {
            !offer.is_replaying && count_tasks(Some(offer.position)) >= terms.min_task_count
        };
        let allows_stale = version.allows_stale && !self.context.config.refuses_stale_reads;
        let mut attempts = Attempts::new(forwarder, request);
        attempts.send_at = round.send_at;
        let task_deadline = round.min_task.map_or(started_at, |(_, deadline)| deadline);
        let lag_deadline = task_deadline.max(started_at + MAX_LAG_WAIT);
        let mut round_started_at = started_at;
        let mut breaker_check_at = Some(started_at + OPEN_TIMEOUT);
        let mut members =
            Vec::from_iter(self.context.consensus.read_state(|it| it.list_shard_node_ids(shard)));
        let own_id = self.context.consensus.get_view().node_id;
        members.retain(|id| *id != own_id);
        let mut live_members = members.clone();
        live_members.retain(|id| !forwarder.is_down(*id));
        loop {
            let offers = || attempts.older_versions.iter().filter(is_usable);
            if let Some(offer) = offers().find(|offer| !offer.freshness.stale) {
                return Err(ShardFailure::Behind(*offer));
            }
            let stale_offer = offers().max_by_key(|offer| offer.position.batch_uid).copied();
            // An overloaded member has the version.
            let stale_offer =
                stale_offer.filter(|_| allows_stale && attempts.overloaded_count == 0);
            let now = Instant::now();
            let is_lag_overdue = now >= lag_deadline || terms.is_stale;
            if attempts.failed_targets.len() >= super::route::MAX_FAILURE_COUNT {
                return Err(ShardFailure::Refused(build_failure_error(None)));
            }
            attempts.postpone_hedge(now, || {
                let time = round.get_hedge_time(forwarder.get_median_latency(), now);
                if forwarder.has_spare_hedge_credit() {
                    time
                } else {
                    time.max(started_at + LATE_HEDGE_DELAY)
                }
            });
            let max_queue_duration =
                (attempts.count_remaining_targets(&live_members) > 1).then_some(MAX_QUEUE_DURATION);
            let requirement = Requirement::Shard(ShardTerms { max_queue_duration, ..terms });
            // The refusal of an overloaded shard does not wait for a member that is down.
            let targets = if attempts.overloaded_count > 0 { &live_members } else { &members };
            if !attempts.start_due_attempt(targets, ForwardTerms { requirement, min_task: None }) {
                let is_any_behind = !attempts.older_versions.is_empty();
                match stale_offer {
                    Some(offer) if is_lag_overdue => return Err(ShardFailure::Behind(offer)),
                    _ if !is_any_behind || now >= lag_deadline => break,
                    _ => {}
                }
                sleep_until(round_started_at + RECHECK_INTERVAL).await;
                round_started_at = Instant::now();
                attempts.forget_ended_attempts();
                continue;
            }
            let last_reply_at = attempts.progress.get_last_reply_time().unwrap_or(round_started_at);
            let silent_since = last_reply_at.max(round_started_at);
            let deadline = match stale_offer {
                Some(_) => lag_deadline.max(silent_since + MAX_MEMBER_SILENCE),
                None => silent_since + MAX_FORWARD_DURATION,
            };
            if now >= deadline {
                if let Some(offer) = stale_offer {
                    return Err(ShardFailure::Behind(offer));
                }
                forwarder.breaker.record_timeout(started_at);
                break;
            }
            if breaker_check_at.take_if(|time| *time <= now).is_some()
                && !forwarder.breaker.allow_wait()
            {
                break;
            }
            let wake_at = breaker_check_at.map_or(deadline, |time| time.min(deadline));
            if let Ok(Some(reply)) = timeout_at(wake_at, attempts.wait_for_event()).await {
                // One overloaded member does not make an overloaded shard, if the next answers soon.
                let is_late = started_at.elapsed() >= 2 * MAX_QUEUE_DURATION;
                permit.record_outcome(attempts.overloaded_count > usize::from(!is_late));
                return Ok(reply);
            }
        }
        permit.record_outcome(attempts.overloaded_count > 0);
        Err(ShardFailure::Refused(build_shard_error(round, terms, &attempts)))
    }

    /// Each shard has its own hedge budget and circuit breaker.
    pub(super) fn get_shard_forwarder(&self, shard: ShardId) -> Arc<Forwarder> {
        let create_forwarder = || Arc::new(self.forwarder.create_for_shard());
        self.shard_forwarders.lock().entry(shard).or_insert_with(create_forwarder).clone()
    }

    pub(super) async fn handle_shard_batch(
        self: Arc<Self>,
        ShardBatch(reads): ShardBatch,
    ) -> Vec<ReadReply> {
        let start_execution = |ForwardedRead { request, terms }| {
            let reads = self.clone();
            let execution = async move {
                reads
                    .wait_for_shard_version(terms.get_shard_terms().ok_or(Decline::Unsuitable)?)
                    .await?;
                let handler = reads.handler.lock().clone().ok_or(Decline::Unsuitable)?;
                handler(request, terms).await
            };
            execution.boxed()
        };
        let executions = reads.into_iter().map(start_execution).collect();
        answer_batch(&self.long_reads, executions, || self.context.runtime.random.generate_u64())
            .await
    }

    /// Returns once this member has published the version of `terms`, or declines.
    async fn wait_for_shard_version(&self, terms: ShardTerms) -> Result<(), Decline> {
        let task_uid = terms.position.task_uid;
        let find_offer = || {
            let position = self.state.get_position()?;
            let freshness = self.leases.get_freshness(Some(&position))?;
            Some(OlderVersion { position, freshness, is_replaying: false })
        };
        if !self.state.wait_for_task(task_uid, BRIEF_VERSION_WAIT).await {
            let has_fresh_offer = find_offer().is_some_and(|offer| {
                !offer.freshness.stale && count_tasks(Some(offer.position)) >= terms.min_task_count
            });
            if !has_fresh_offer && !terms.is_stale {
                self.state.wait_for_task(task_uid, LONG_VERSION_WAIT).await;
            }
        }
        match find_offer() {
            Some(offer) if offer.position.task_uid >= task_uid => Ok(()),
            Some(offer) => {
                let is_replaying = offer.freshness.stale && self.is_replaying_log();
                Err(Decline::Behind(OlderVersion { is_replaying, ..offer }))
            }
            None => Err(Decline::Unsuitable),
        }
    }
}

fn build_shard_error(round: &Round, terms: ShardTerms, attempts: &Attempts) -> ApiError {
    let shard = terms.shard;
    let newest_task_uid = attempts.older_versions.iter().map(|it| it.position.task_uid).max();
    let (code, cause) = match (newest_task_uid, round.min_task) {
        _ if attempts.overloaded_count > 0 => return build_overload_error(shard),
        (Some(applied), Some((uid, _))) if applied < uid => (
            ErrorCode::MinTaskNotApplied,
            format!("it has not applied task {uid} (`minTaskUid`) within `minTaskTimeoutMs`"),
        ),
        (Some(applied), _) => {
            (ErrorCode::ReplicaUnavailable, format!("it has only applied tasks up to {applied}"))
        }
        (None, _) => (
            ErrorCode::ReplicaUnavailable,
            format!("no member answers with the state after task {}", terms.position.task_uid),
        ),
    };
    ApiError::new(code, format!("The read needs shard {shard}, and {cause}."))
}
