//! The leader's record of leases and batch reports, and its decisions to grant and to finish
//! (I13, I15). A table lives for one term. It does no I/O; times are boot-clock readings.
//!
//! Leases and reports belong to a *session*: one replica between two moments at which its
//! published version may have gone backward (a restart or a restore). A delayed report can
//! therefore never vouch for a version that the replica no longer publishes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_types::{BatchResult, BatchUid, NodeId};
use serde::{Deserialize, Serialize};

use crate::replica::{BatchReport, PendingBatch, ReplicaConfig};

/// A session is forgotten after this many lease periods without a message.
const SESSION_TIMEOUT_LEASE_PERIODS: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct SessionId {
    pub node_id: NodeId,
    pub nonce: u64,
}

/// Why a batch cannot be finished yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum FinishBlocker {
    TooFewReports,
    /// No result has both enough reports and a strict plurality.
    Tie,
    PreviousLeaderLeases,
    LeaseHolders(BTreeSet<NodeId>),
}

#[derive(Default)]
struct Session {
    last_seen_at: Duration,
    lease_expires_at: Duration,
    /// The time of the previous lease request, and the number of decided or overdue batches then.
    previous_request: Option<(Duration, u64)>,
    must_recompute: bool,
    released: bool,
    reports: BTreeMap<BatchUid, (Duration, BatchReport)>,
}

impl Session {
    /// Returns the arrival time and the result of this session's report on `batch`.
    fn get_report(&self, batch: PendingBatch) -> Option<(Duration, &BatchResult)> {
        let (received_at, report) = self.reports.get(&batch.uid)?;
        (report.revision == batch.revision).then_some((*received_at, &report.result))
    }
}

pub(super) struct LeaseTable {
    config: ReplicaConfig,
    /// Leases of earlier leaders may be valid until this time.
    previous_leases_expire_at: Duration,
    /// The number of batches that this or an earlier leader has decided to finish.
    decided_batch_count: u64,
    /// The batch that lease holders have delayed for longer than the allowed lag.
    overdue_batch: Option<BatchUid>,
    sessions: BTreeMap<SessionId, Session>,
}

impl LeaseTable {
    pub fn new(config: ReplicaConfig, elected_at: Duration) -> Self {
        Self {
            previous_leases_expire_at: elected_at + config.lease_duration,
            config,
            decided_batch_count: 0,
            overdue_batch: None,
            sessions: BTreeMap::new(),
        }
    }

    /// Records that the log holds `finished_batch_count` finished batches.
    pub fn observe_finished_batches(&mut self, finished_batch_count: u64, now: Duration) {
        self.decided_batch_count = self.decided_batch_count.max(finished_batch_count);
        let timeout = self.config.lease_duration * SESSION_TIMEOUT_LEASE_PERIODS;
        self.sessions.retain(|_, session| {
            session.reports = session.reports.split_off(&finished_batch_count);
            now < session.last_seen_at + timeout
        });
    }

    pub fn record_reports(&mut self, id: SessionId, reports: Vec<BatchReport>, now: Duration) {
        let session = self.sessions.entry(id).or_default();
        session.last_seen_at = now;
        if !session.must_recompute && !session.released {
            for report in reports {
                session.reports.entry(report.result.position.batch_uid).or_insert((now, report));
            }
        }
    }

    /// Whether the session took part in a tie, and must replay from its last verified checkpoint.
    pub fn must_recompute(&self, id: SessionId) -> bool {
        self.sessions.get(&id).is_some_and(|session| session.must_recompute)
    }

    /// Grants or renews a lease, and returns the number of batches that make it usable. The
    /// caller has confirmed its leadership since it received the request.
    ///
    /// A session qualifies once it has applied the batches that were decided at its previous
    /// request: under a continuous update stream it is never exactly current.
    pub fn grant_lease(
        &mut self,
        id: SessionId,
        applied_batch_count: u64,
        now: Duration,
    ) -> Option<u64> {
        let decided_count = self.decided_batch_count;
        // An overdue batch is about to be decided. A lease without it would delay the next one too.
        let due_count = self.overdue_batch.map_or(decided_count, |uid| uid + 1);
        let session = self.sessions.entry(id).or_default();
        session.last_seen_at = now;
        let previous_count = match session.previous_request.replace((now, due_count)) {
            Some((time, count)) if now < time + self.config.lease_duration => count,
            _ => decided_count,
        };
        let required_count = self.overdue_batch.map_or(previous_count, |uid| uid + 1);
        if session.released || session.must_recompute || applied_batch_count < required_count {
            return None;
        }
        session.lease_expires_at = now + self.config.lease_duration;
        Some(decided_count)
    }

    /// Ends a session whose replica has stopped using its lease.
    pub fn release_session(&mut self, id: SessionId, now: Duration) {
        self.sessions
            .insert(id, Session { last_seen_at: now, released: true, ..Session::default() });
    }

    pub fn holds_lease(&self, id: SessionId, now: Duration) -> bool {
        self.iterate_holders(now).any(|(holder_id, _)| *holder_id == id)
    }

    pub fn list_lease_holders(&self, now: Duration) -> BTreeSet<NodeId> {
        self.iterate_holders(now).map(|(id, _)| id.node_id).collect()
    }

    /// Decides to finish `batch` with the returned result, or says why not. Earlier batches are
    /// decided already.
    pub fn decide_batch(
        &mut self,
        batch: PendingBatch,
        voter_count: usize,
        now: Duration,
    ) -> Result<BatchResult, FinishBlocker> {
        self.overdue_batch = None;
        let (result, report_times) = self.find_agreed_result(batch, voter_count.min(2), now)?;
        let missing_holders: BTreeSet<NodeId> = self
            .iterate_holders(now)
            .filter(|(_, session)| session.get_report(batch).is_none())
            .map(|(id, _)| id.node_id)
            .collect();
        if !missing_holders.is_empty() {
            let is_older = |report_count: usize, max_lag: Duration| {
                report_times.get(report_count - 1).is_some_and(|time| *time + max_lag < now)
            };
            let is_overdue = is_older(voter_count / 2 + 1, self.config.max_lag_behind_majority)
                || is_older(voter_count.clamp(1, 2), self.config.max_lag_behind_agreement);
            self.overdue_batch = is_overdue.then_some(batch.uid);
            return Err(FinishBlocker::LeaseHolders(missing_holders));
        }
        if now < self.previous_leases_expire_at {
            return Err(FinishBlocker::PreviousLeaderLeases);
        }
        self.decided_batch_count = self.decided_batch_count.max(batch.uid + 1);
        Ok(result)
    }

    /// Returns the result with a strict plurality of at least `min_report_count` nodes, and the
    /// ascending arrival times of its reports. A tie that lasts a lease period is recomputed.
    fn find_agreed_result(
        &mut self,
        batch: PendingBatch,
        min_report_count: usize,
        now: Duration,
    ) -> Result<(BatchResult, Vec<Duration>), FinishBlocker> {
        let mut votes: BTreeMap<NodeId, (Duration, &BatchResult)> = BTreeMap::new();
        // A node that takes a new id (I12) keeps its nonce, and must not confirm its own result.
        let mut counted_nonces = BTreeSet::new();
        for (id, session) in &self.sessions {
            if let Some(report) = session.get_report(batch)
                && counted_nonces.insert(id.nonce)
                && votes.get(&id.node_id).is_none_or(|vote| vote.0 < report.0)
            {
                votes.insert(id.node_id, report);
            }
        }
        let mut groups: Vec<(&BatchResult, Vec<Duration>)> = Vec::new();
        for (received_at, result) in votes.values().copied() {
            match groups.iter_mut().find(|group| group.0 == result) {
                Some(group) => group.1.push(received_at),
                None => groups.push((result, vec![received_at])),
            }
        }
        groups.sort_by_key(|group| group.1.len());
        let (result, mut report_times) = groups.pop().ok_or(FinishBlocker::TooFewReports)?;
        let runner_up_count = groups.last().map_or(0, |group| group.1.len());
        if report_times.len() >= min_report_count && report_times.len() > runner_up_count {
            report_times.sort();
            return Ok((result.clone(), report_times));
        }
        if runner_up_count == 0 {
            return Err(FinishBlocker::TooFewReports);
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
        self.sessions.iter().filter(move |(_, session)| now < session.lease_expires_at)
    }
}

#[cfg(test)]
mod tests {
    use lockstep_types::{AppliedPosition, Digest};

    use super::*;

    const FIRST_BATCH: PendingBatch = PendingBatch { uid: 0, revision: 0 };

    fn to_time(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    fn create_table() -> LeaseTable {
        LeaseTable::new(ReplicaConfig::default(), Duration::ZERO)
    }

    fn create_session(node_id: NodeId) -> SessionId {
        SessionId { node_id, nonce: node_id << 32 }
    }

    fn report_digest(table: &mut LeaseTable, id: SessionId, digest_byte: u8, seconds: u64) {
        let position =
            AppliedPosition { batch_uid: 0, task_uid: 0, digest: Digest([digest_byte; 32]) };
        let report =
            BatchReport { revision: 0, result: BatchResult { position, outcomes: vec![] } };
        table.record_reports(id, vec![report], to_time(seconds));
    }

    fn report_digests(table: &mut LeaseTable, digest_bytes: &[u8], seconds: u64) {
        for (node_id, digest_byte) in (1..).zip(digest_bytes) {
            report_digest(table, create_session(node_id), *digest_byte, seconds);
        }
    }

    fn decide_digest(table: &mut LeaseTable, seconds: u64) -> Result<u8, FinishBlocker> {
        let result = table.decide_batch(FIRST_BATCH, 5, to_time(seconds));
        result.map(|result| result.position.digest.0[0])
    }

    #[test]
    fn new_leader_waits_one_lease_period() {
        let mut table = create_table();
        report_digests(&mut table, &[7, 7], 0);
        assert_eq!(decide_digest(&mut table, 1), Err(FinishBlocker::PreviousLeaderLeases));
        assert_eq!(decide_digest(&mut table, 2), Ok(7));
        assert_eq!(table.grant_lease(create_session(1), 1, to_time(2)), Some(1));
    }

    #[test]
    fn lagging_holder_blocks_until_its_renewal_is_refused() {
        let mut table = create_table();
        let lagging = create_session(5);
        let blocked = Err(FinishBlocker::LeaseHolders([5].into()));
        report_digests(&mut table, &[7, 7, 7], 10);
        for seconds in 10..=13 {
            assert_eq!(table.grant_lease(lagging, 0, to_time(seconds)), Some(0));
            assert_eq!(decide_digest(&mut table, seconds), blocked);
        }
        assert_eq!(table.grant_lease(lagging, 0, to_time(14)), None);
        assert_eq!(decide_digest(&mut table, 14), blocked);
        assert_eq!(decide_digest(&mut table, 15), Ok(7));
        assert_eq!(table.grant_lease(lagging, 0, to_time(15)), None);
    }

    #[test]
    fn report_from_before_a_restart_does_not_cover_the_new_lease() {
        let mut table = create_table();
        let restarted = SessionId { node_id: 1, nonce: 1 };
        assert_eq!(table.grant_lease(restarted, 0, to_time(10)), Some(0));
        report_digests(&mut table, &[7, 7], 10);
        assert_eq!(decide_digest(&mut table, 10), Err(FinishBlocker::LeaseHolders([1].into())));
    }

    #[test]
    fn one_node_has_one_vote() {
        let mut table = create_table();
        report_digest(&mut table, create_session(1), 7, 10);
        report_digest(&mut table, SessionId { node_id: 1, nonce: 1 }, 7, 11);
        assert_eq!(decide_digest(&mut table, 11), Err(FinishBlocker::TooFewReports));
    }

    #[test]
    fn session_has_one_vote_across_an_id_change() {
        let mut table = create_table();
        report_digest(&mut table, create_session(1), 7, 10);
        report_digest(&mut table, SessionId { node_id: 2, ..create_session(1) }, 7, 11);
        assert_eq!(decide_digest(&mut table, 11), Err(FinishBlocker::TooFewReports));
    }

    #[test]
    fn plurality_wins_and_a_lasting_tie_is_recomputed() {
        let mut table = create_table();
        report_digests(&mut table, &[6, 7, 7], 10);
        assert_eq!(decide_digest(&mut table, 10), Ok(7));

        let mut table = create_table();
        report_digests(&mut table, &[6, 6, 7, 7], 10);
        assert_eq!(decide_digest(&mut table, 11), Err(FinishBlocker::Tie));
        assert!(!table.must_recompute(create_session(1)));
        assert_eq!(decide_digest(&mut table, 13), Err(FinishBlocker::Tie));
        assert!((1..=4).all(|node_id| table.must_recompute(create_session(node_id))));
    }

    #[test]
    fn reports_of_an_older_revision_do_not_count() {
        let mut table = create_table();
        report_digests(&mut table, &[7, 7], 10);
        let result = table.decide_batch(PendingBatch { uid: 0, revision: 1 }, 5, to_time(10));
        assert_eq!(result, Err(FinishBlocker::TooFewReports));
    }
}
