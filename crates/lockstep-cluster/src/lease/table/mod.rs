//! The leader's record of leases and batch reports, and its decisions to grant, to request a hold
//! and to finish. A table lives for one term. It does no I/O; times are boot-clock readings.
//!
//! A batch is *due* once a majority has published it. A holder that still lacks it after
//! `hold_delay` is asked to hold its searches. One that does not answer within `max_hold_wait`, or
//! lacks it after `max_lag_behind_majority`, is *late*, and gets no renewal during its probation.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_types::{BatchResult, BatchUid, NodeId};

use super::agreement::find_agreement;
use super::lag::{CountHistory, LATENESS_HALF_LIFE, Probation};
use super::messages::{Grant, HoldRequest, Report, SessionId};
use crate::replica::{Agreement, BatchReport, PendingBatch, ReplicaConfig};

/// A session is forgotten after this many lease periods without a message.
const SESSION_TIMEOUT_LEASE_PERIODS: u32 = 5;

/// Why a batch cannot be finished yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum FinishBlocker {
    TooFewReports,
    /// No result has both enough reports and a strict plurality.
    Tie,
    /// The batch of a sharded cluster has no decision in the log.
    Undecided,
    PreviousLeaderLeases,
    LeaseHolders(BTreeSet<NodeId>),
}

struct PendingHold {
    batch_count: u64,
    first_sent_at: Duration,
    last_sent_at: Duration,
}

#[derive(Default)]
struct Session {
    last_seen_at: Duration,
    lease_expires_at: Duration,
    applied_batch_count: u64,
    held_batch_count: u64,
    pending_hold: Option<PendingHold>,
    probation: Probation,
    must_recompute: bool,
    is_released: bool,
    reports: BTreeMap<BatchUid, (Duration, BatchReport)>,
}

impl Session {
    /// Returns the arrival time and the result of this session's report on `batch`.
    fn get_report(&self, batch: PendingBatch) -> Option<(Duration, &BatchResult)> {
        let (received_at, report) = self.reports.get(&batch.uid)?;
        (report.revision == batch.revision).then_some((*received_at, &report.result))
    }

    fn holds_lease(&self, now: Duration) -> bool {
        now < self.lease_expires_at
    }

    /// Returns the number of batches that every later fresh answer of this session includes.
    fn count_covered_batches(&self) -> u64 {
        self.applied_batch_count.max(self.held_batch_count)
    }
}

pub(super) struct LeaseTable {
    config: ReplicaConfig,
    voter_count: usize,
    /// Leases of earlier leaders may be valid until this time.
    previous_leases_expire_at: Duration,
    /// The number of batches that this or an earlier leader has decided to finish.
    decided_batch_count: u64,
    due_counts: CountHistory,
    /// The batches that enough replicas have published to agree on a result.
    agreed_counts: CountHistory,
    /// In a sharded cluster, the number of batches whose results the log holds, which replaces the
    /// agreement of this table's replicas, and whether their shard is suspended.
    decisions: Option<(u64, bool)>,
    sessions: BTreeMap<SessionId, Session>,
}

impl LeaseTable {
    pub fn new(
        config: ReplicaConfig,
        finished_batch_count: u64,
        previous_leases_expire_at: Duration,
    ) -> Self {
        Self {
            voter_count: 1,
            previous_leases_expire_at,
            decided_batch_count: finished_batch_count,
            due_counts: CountHistory::new(finished_batch_count, config.max_lag_behind_majority),
            agreed_counts: CountHistory::new(0, config.max_lag_behind_agreement),
            decisions: None,
            sessions: BTreeMap::new(),
            config,
        }
    }

    /// Returns the table of a further shard.
    pub fn create_empty_table(&self) -> Self {
        Self::new(self.config.clone(), self.decided_batch_count, self.previous_leases_expire_at)
    }

    /// Moves the sessions of `node_id`, with their leases, to `target`.
    pub fn move_sessions(&mut self, node_id: NodeId, target: &mut Self) {
        target.sessions.extend(self.sessions.extract_if(.., |id, _| id.node_id == node_id));
    }

    pub fn observe_decisions(&mut self, logged_batch_count: u64, is_suspended: bool) {
        self.decisions = Some((logged_batch_count, is_suspended));
    }

    /// Records the log's number of finished batches and of voters.
    pub fn observe_log(&mut self, finished_batch_count: u64, voter_count: usize, now: Duration) {
        self.voter_count = voter_count;
        self.decided_batch_count = self.decided_batch_count.max(finished_batch_count);
        let timeout = self.config.lease_duration * SESSION_TIMEOUT_LEASE_PERIODS;
        self.sessions.retain(|_, session| {
            session.reports.extract_if(..finished_batch_count, |_, _| true).for_each(drop);
            let keeps_lateness = session.probation.was_ever_late();
            let timeout = if keeps_lateness { timeout.max(LATENESS_HALF_LIFE) } else { timeout };
            now < session.last_seen_at + timeout
        });
    }

    pub fn have_previous_leases_expired(&self, now: Duration) -> bool {
        now >= self.previous_leases_expire_at
    }

    /// Returns whether the report may change a decision. That of an idle replica does not.
    pub fn record_report(&mut self, report: Report, now: Duration) -> bool {
        let session = self.sessions.entry(report.session).or_default();
        session.last_seen_at = now;
        if session.must_recompute || session.is_released {
            return false;
        }
        let has_news = !report.batches.is_empty()
            || report.applied_batch_count > session.applied_batch_count
            || report.held_batch_count > session.held_batch_count;
        session.applied_batch_count = session.applied_batch_count.max(report.applied_batch_count);
        session.held_batch_count = session.held_batch_count.max(report.held_batch_count);
        let covered_count = session.count_covered_batches();
        session.pending_hold.take_if(|hold| hold.batch_count <= covered_count);
        for batch in report.batches {
            session.reports.entry(batch.result.position.batch_uid).or_insert((now, batch));
        }
        has_news
    }

    /// Whether the session took part in a tie, and must replay from its last verified checkpoint.
    pub fn must_recompute(&self, id: SessionId) -> bool {
        self.sessions.get(&id).is_some_and(|session| session.must_recompute)
    }

    /// Grants or renews a lease of `duration`. The caller has recorded the request's report, and
    /// has confirmed its leadership since it received the request.
    pub fn grant_lease(
        &mut self,
        id: SessionId,
        duration: Duration,
        now: Duration,
    ) -> Option<Grant> {
        let session = self.sessions.get(&id)?;
        // Under a continuous update stream a replica is never exactly current.
        let min_batch_count = self.due_counts.get_count(self.config.max_lag_behind_majority, now);
        let is_dispensable = || {
            let mut others = self.list_timely_holders(now);
            others.remove(&id.node_id);
            others.len() >= self.get_majority_size(now)
        };
        if session.is_released
            || session.must_recompute
            || session.applied_batch_count < min_batch_count
            || (session.probation.is_active(now) && is_dispensable())
        {
            return None;
        }
        let session = self.sessions.get_mut(&id)?;
        session.probation.record_grant(duration, now);
        session.lease_expires_at = session.lease_expires_at.max(now + duration);
        Some(Grant { duration, required_batch_count: self.decided_batch_count })
    }

    /// Ends a session whose replica has stopped using its lease.
    pub fn release_session(&mut self, id: SessionId, now: Duration) {
        let session = Session { last_seen_at: now, is_released: true, ..Session::default() };
        self.sessions.insert(id, session);
    }

    pub fn holds_lease(&self, id: SessionId, now: Duration) -> bool {
        self.sessions.get(&id).is_some_and(|session| session.holds_lease(now))
    }

    /// Returns the lease holders that are not on probation.
    pub fn list_timely_holders(&self, now: Duration) -> BTreeSet<NodeId> {
        let holders = self.iterate_holders(now);
        let timely = holders.filter(|(_, session)| !session.probation.is_active(now));
        timely.map(|(id, _)| id.node_id).collect()
    }

    pub fn is_on_probation(&self, id: SessionId, now: Duration) -> bool {
        self.sessions.get(&id).is_some_and(|session| session.probation.is_active(now))
    }

    /// Records which sessions are late, and returns the hold requests to send now. The second value
    /// says whether a session is behind, so that the result can change without a new report.
    pub fn plan_holds(&mut self, now: Duration) -> (Vec<HoldRequest>, bool) {
        let due_count = self.update_due_count(now);
        // A batch that only a minority has published also becomes due without a report.
        let awaited_count = due_count.max(self.agreed_counts.get_count(Duration::ZERO, now));
        let ReplicaConfig { hold_delay, max_hold_wait, max_lag_behind_majority, .. } = self.config;
        let batch_count = self.due_counts.get_count(hold_delay, now);
        let min_batch_count = self.due_counts.get_count(max_lag_behind_majority, now);
        let (mut requests, mut is_any_behind) = (Vec::new(), false);
        for (id, session) in &mut self.sessions {
            let holds_lease = session.holds_lease(now);
            let is_lagging = session.applied_batch_count < min_batch_count;
            let is_unresponsive = (session.pending_hold.as_ref())
                .is_some_and(|hold| hold.first_sent_at + max_hold_wait <= now);
            if is_lagging || is_unresponsive {
                session.probation.record_lateness(holds_lease, now);
            }
            // A session on probation gets requests too, to show that it answers them in time.
            let is_present = now < session.last_seen_at + max_lag_behind_majority;
            if !(holds_lease || (session.probation.is_active(now) && is_present && !is_lagging)) {
                continue;
            }
            is_any_behind |= session.applied_batch_count < awaited_count;
            let is_uncovered = session.count_covered_batches() < batch_count;
            match &mut session.pending_hold {
                Some(hold) if hold.last_sent_at + max_hold_wait <= now => hold.last_sent_at = now,
                slot @ None if is_uncovered => {
                    *slot =
                        Some(PendingHold { batch_count, first_sent_at: now, last_sent_at: now });
                }
                _ => continue,
            }
            let pending_count = session.pending_hold.as_ref().map_or(0, |hold| hold.batch_count);
            requests
                .push(HoldRequest { session: *id, batch_count: batch_count.max(pending_count) });
        }
        (requests, is_any_behind)
    }

    fn update_due_count(&mut self, now: Duration) -> u64 {
        let mut counts_by_node = BTreeMap::new();
        for (id, session) in &self.sessions {
            let count: &mut u64 = counts_by_node.entry(id.node_id).or_default();
            *count = session.applied_batch_count.max(*count);
        }
        let mut counts = Vec::from_iter(counts_by_node.into_values());
        counts.sort_unstable_by(|left, right| right.cmp(left));
        let get_count_on = |node_count: usize| counts.get(node_count - 1).copied().unwrap_or(0);
        let (agreed_count, is_suspended) =
            self.decisions.unwrap_or_else(|| (get_count_on(self.get_min_report_count()), false));
        self.agreed_counts.record_count(agreed_count, now);
        let majority_count = get_count_on(self.get_majority_size(now));
        // One stuck node in a bare majority must not block every task for good. Once that majority
        // holds its searches for a finished batch, later batches need not wait again.
        let max_lag = match is_suspended || majority_count < self.decided_batch_count {
            true => Duration::ZERO,
            false => self.config.max_lag_behind_agreement,
        };
        let overdue_count = self.agreed_counts.get_count(max_lag, now);
        let due_count = majority_count.max(overdue_count).max(self.decided_batch_count);
        self.due_counts.record_count(due_count, now);
        due_count
    }

    /// A majority of the voters, or half of the holders if that is more. Otherwise three fast
    /// replicas of a hundred would get the searches of all others.
    fn get_majority_size(&self, now: Duration) -> usize {
        (self.voter_count / 2 + 1).max(self.iterate_holders(now).count().div_ceil(2))
    }

    fn get_min_report_count(&self) -> usize {
        self.voter_count.clamp(1, 2)
    }

    /// Decides to finish `batch` with the returned result, or says why not. Earlier batches are
    /// decided already. If an operator has failed one of its tasks, a batch count does not show
    /// that a replica has applied the right revision, and only a report counts.
    pub fn decide_batch(
        &mut self,
        batch: PendingBatch,
        has_failed_task: bool,
        now: Duration,
    ) -> Result<BatchResult, FinishBlocker> {
        let result = self.find_agreed_result(batch, now)?;
        let is_covered = |session: &Session| match has_failed_task {
            true => session.get_report(batch).is_some(),
            false => session.count_covered_batches() > batch.uid,
        };
        self.check_coverage(is_covered, now)?;
        self.record_finish(batch.uid);
        Ok(result)
    }

    /// Fails while a lease may allow a fresh answer without the batch `uid`.
    pub fn check_holders(&self, uid: BatchUid, now: Duration) -> Result<(), FinishBlocker> {
        self.check_coverage(|session| session.count_covered_batches() > uid, now)
    }

    fn check_coverage(
        &self,
        is_covered: impl Fn(&Session) -> bool,
        now: Duration,
    ) -> Result<(), FinishBlocker> {
        let missing_holders = self.iterate_holders(now).filter(|(_, session)| !is_covered(session));
        let missing_holders = BTreeSet::from_iter(missing_holders.map(|(id, _)| id.node_id));
        if !missing_holders.is_empty() {
            return Err(FinishBlocker::LeaseHolders(missing_holders));
        }
        if !self.have_previous_leases_expired(now) {
            return Err(FinishBlocker::PreviousLeaderLeases);
        }
        Ok(())
    }

    /// Makes every later grant require the batch `uid`.
    pub fn record_finish(&mut self, uid: BatchUid) {
        self.decided_batch_count = self.decided_batch_count.max(uid + 1);
    }

    /// A tie that lasts a lease period is recomputed.
    fn find_agreed_result(
        &mut self,
        batch: PendingBatch,
        now: Duration,
    ) -> Result<BatchResult, FinishBlocker> {
        let mut votes: BTreeMap<NodeId, (Duration, &BatchResult)> = BTreeMap::new();
        // A node that takes a new id keeps its nonce, and must not confirm its own result.
        let mut counted_nonces = BTreeSet::new();
        for (id, session) in &self.sessions {
            if let Some(report) = session.get_report(batch)
                && counted_nonces.insert(id.nonce)
                && votes.get(&id.node_id).is_none_or(|vote| vote.0 < report.0)
            {
                votes.insert(id.node_id, report);
            }
        }
        match find_agreement(votes.values().map(|vote| vote.1), self.get_min_report_count()) {
            Agreement::Agreed(result) => return Ok(result.clone()),
            Agreement::TooFewReports => return Err(FinishBlocker::TooFewReports),
            Agreement::Tie => {}
        }
        if votes.values().all(|vote| vote.0 + self.config.lease_duration < now) {
            for session in self.sessions.values_mut() {
                if session.get_report(batch).is_some() {
                    session.must_recompute = true;
                    session.reports.clear();
                }
            }
        }
        Err(FinishBlocker::Tie)
    }

    fn iterate_holders(&self, now: Duration) -> impl Iterator<Item = (&SessionId, &Session)> {
        self.sessions.iter().filter(move |(_, session)| session.holds_lease(now))
    }
}
