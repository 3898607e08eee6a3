use lockstep_types::{AppliedPosition, Digest};

use super::*;

const FIRST_BATCH: PendingBatch = PendingBatch { uid: 0, revision: 0 };
const NO_NODES: [NodeId; 0] = [];
const LEASE_DURATION: Duration = Duration::from_secs(2);

/// A table for five voters, whose previous leases expire at 2 s, with a clock in milliseconds.
struct Fixture {
    table: LeaseTable,
    now: Duration,
}

fn create_session(node_id: NodeId) -> SessionId {
    SessionId { node_id, nonce: node_id << 32 }
}

fn block_on(node_ids: &[NodeId]) -> Result<u8, FinishBlocker> {
    Err(FinishBlocker::LeaseHolders(node_ids.iter().copied().collect()))
}

impl Fixture {
    fn new(start_ms: u64) -> Self {
        let max_lag_behind_agreement = Duration::from_secs(30);
        let config = ReplicaConfig { max_lag_behind_agreement, ..ReplicaConfig::default() };
        let mut table = LeaseTable::new(config, 0, LEASE_DURATION);
        table.observe_log(0, 5, Duration::ZERO);
        Self { table, now: Duration::from_millis(start_ms) }
    }

    /// At 10 s, nodes 1 to `holder_count` get leases and `report_count` of them publish batch 0.
    fn with_holders(holder_count: u64, report_count: usize) -> Self {
        let mut fixture = Self::new(10_000);
        assert!((1..=holder_count).all(|node_id| fixture.request_lease(node_id)));
        fixture.report_digests(&vec![7; report_count]);
        assert_eq!(fixture.advance_to(10_000), NO_NODES);
        fixture
    }

    /// Returns the nodes that are asked to hold their searches at `time_ms`.
    fn advance_to(&mut self, time_ms: u64) -> Vec<NodeId> {
        self.now = Duration::from_millis(time_ms);
        self.table.plan_holds(self.now).0.iter().map(|request| request.session.node_id).collect()
    }

    fn request_lease(&mut self, node_id: NodeId) -> bool {
        let session = create_session(node_id);
        self.table.record_report(Report { session, ..Report::default() }, self.now);
        self.table.grant_lease(session, LEASE_DURATION, self.now).is_some()
    }

    fn acknowledge_hold(&mut self, node_id: NodeId) {
        let session = create_session(node_id);
        let report = Report { session, held_batch_count: 1, ..Report::default() };
        self.table.record_report(report, self.now);
    }

    fn report_digest(&mut self, session: SessionId, digest_byte: u8) {
        let position =
            AppliedPosition { batch_uid: 0, task_uid: 0, digest: Digest([digest_byte; 32]) };
        let result = BatchResult { position, outcomes: vec![] };
        let batches = vec![BatchReport { revision: 0, result }];
        let report = Report { session, applied_batch_count: 1, batches, ..Report::default() };
        self.table.record_report(report, self.now);
    }

    fn report_digests(&mut self, digest_bytes: &[u8]) {
        for (node_id, digest_byte) in (1..).zip(digest_bytes) {
            self.report_digest(create_session(node_id), *digest_byte);
        }
    }

    fn decide_digest(&mut self) -> Result<u8, FinishBlocker> {
        let result = self.table.decide_batch(FIRST_BATCH, false, self.now);
        result.map(|result| result.position.digest.0[0])
    }
}

#[test]
fn new_leader_waits_for_the_previous_leases() {
    let mut fixture = Fixture::new(1999);
    fixture.report_digests(&[7, 7]);
    assert_eq!(fixture.decide_digest(), Err(FinishBlocker::PreviousLeaderLeases));
    fixture.advance_to(2000);
    assert_eq!(fixture.decide_digest(), Ok(7));
    let grant = fixture.table.grant_lease(create_session(1), LEASE_DURATION, fixture.now);
    assert_eq!(grant, Some(Grant { duration: LEASE_DURATION, required_batch_count: 1 }));
}

#[test]
fn acknowledged_hold_replaces_a_report() {
    let mut fixture = Fixture::with_holders(5, 4);
    assert!(fixture.table.plan_holds(fixture.now).1);
    assert_eq!(fixture.advance_to(10_019), NO_NODES);
    assert_eq!(fixture.advance_to(10_020), [5]);
    assert_eq!((fixture.advance_to(10_021), fixture.decide_digest()), (vec![], block_on(&[5])));
    fixture.acknowledge_hold(5);
    let result = fixture.table.decide_batch(FIRST_BATCH, true, fixture.now);
    assert_eq!(result, Err(FinishBlocker::LeaseHolders([5].into())));
    assert_eq!(fixture.decide_digest(), Ok(7));

    assert_eq!(fixture.advance_to(10_999), NO_NODES);
    assert!(
        fixture.request_lease(5) && !fixture.table.is_on_probation(create_session(5), fixture.now)
    );
    fixture.advance_to(11_000);
    assert!(!fixture.request_lease(5), "node 5 is `max_lag_behind_majority` behind");
    assert!(fixture.table.is_on_probation(create_session(5), fixture.now));
    fixture.report_digest(create_session(5), 7);
    assert!(!fixture.table.plan_holds(fixture.now).1);
}

#[test]
fn unresponsive_holder_blocks_for_the_rest_of_its_lease() {
    let mut fixture = Fixture::with_holders(5, 4);
    assert_eq!(fixture.advance_to(10_020), [5]);
    assert_eq!(fixture.advance_to(10_119), NO_NODES);
    assert_eq!(fixture.table.list_timely_holders(fixture.now).len(), 5);
    assert_eq!(fixture.advance_to(10_120), [5]);
    assert_eq!(fixture.advance_to(10_219), NO_NODES);
    assert!(!fixture.request_lease(5));
    assert_eq!(fixture.table.list_timely_holders(fixture.now), [1, 2, 3, 4].into());
    fixture.advance_to(11_999);
    assert!(fixture.table.holds_lease(create_session(5), fixture.now));
    assert_eq!(fixture.decide_digest(), block_on(&[5]));
    assert_eq!(fixture.advance_to(12_000), NO_NODES);
    assert!(!fixture.table.holds_lease(create_session(5), fixture.now));
    assert_eq!(fixture.decide_digest(), Ok(7));

    assert!((1..=4).all(|node_id| fixture.request_lease(node_id)));
    fixture.report_digest(create_session(5), 7);
    fixture.advance_to(12_499);
    assert!(!fixture.request_lease(5));
    fixture.advance_to(12_500);
    assert!(fixture.request_lease(5));
}

/// Returns whether node 5, whose lease has expired and whose probation runs, is asked to hold its
/// searches at 12.92 s, for a batch that was due at `due_ms`. Its last message came at `seen_ms`.
fn is_asked_during_probation(seen_ms: u64, due_ms: u64) -> bool {
    let mut fixture = Fixture::with_holders(5, 4);
    let report_count = |fixture: &mut Fixture, node_id, applied_batch_count, time_ms| {
        let report =
            Report { session: create_session(node_id), applied_batch_count, ..Report::default() };
        fixture.table.record_report(report, Duration::from_millis(time_ms));
    };
    for time_ms in [10_020, 10_120, 11_000] {
        fixture.advance_to(time_ms);
    }
    report_count(&mut fixture, 5, 1, seen_ms);
    fixture
        .table
        .sessions
        .get_mut(&create_session(5))
        .unwrap()
        .probation
        .record_lateness(false, Duration::from_millis(12_800));
    (1..=4).for_each(|node_id| report_count(&mut fixture, node_id, 2, due_ms));
    fixture.table.update_due_count(Duration::from_millis(due_ms));
    fixture.advance_to(12_920) == [5]
}

#[test]
fn session_on_probation_is_tested_with_holds_while_it_is_present_and_near() {
    assert!(is_asked_during_probation(11_921, 12_900));
    assert!(!is_asked_during_probation(11_920, 12_900));
    assert!(!is_asked_during_probation(12_900, 11_920));
}

#[test]
fn session_without_a_lease_or_a_probation_gets_no_hold() {
    let mut fixture = Fixture::with_holders(3, 3);
    fixture
        .table
        .record_report(Report { session: create_session(5), ..Report::default() }, fixture.now);
    assert_eq!(fixture.advance_to(10_020), NO_NODES);
}

#[test]
fn majority_that_already_holds_its_searches_is_not_waited_for() {
    let mut fixture = Fixture::with_holders(3, 2);
    fixture.acknowledge_hold(3);
    assert_eq!(fixture.decide_digest(), Ok(7));
    for session in [1, 2].map(create_session) {
        let report = Report { session, applied_batch_count: 2, ..Report::default() };
        fixture.table.record_report(report, fixture.now);
    }
    fixture.advance_to(10_100);
    assert_eq!(fixture.advance_to(10_120), [3]);
}

#[test]
fn only_progress_or_a_result_is_news() {
    let (mut fixture, session) = (Fixture::with_holders(1, 1), create_session(1));
    for (applied_batch_count, held_batch_count, expected) in
        [(1, 0, false), (2, 0, true), (2, 3, true), (2, 3, false)]
    {
        let report = Report { session, applied_batch_count, held_batch_count, ..Report::default() };
        assert_eq!(fixture.table.record_report(report, fixture.now), expected);
    }
    let batches = vec![fixture.table.sessions[&session].reports[&0].1.clone()];
    assert!(
        fixture.table.record_report(Report { session, batches, ..Report::default() }, fixture.now)
    );
}

#[test]
fn majority_keeps_its_leases() {
    for (holder_count, keeps_lease) in [(3, true), (4, false)] {
        let mut fixture = Fixture::with_holders(holder_count, holder_count as usize - 1);
        fixture.report_digest(create_session(5), 7);
        for time_ms in [10_000, 10_020, 10_120] {
            fixture.advance_to(time_ms);
        }
        assert_eq!(fixture.request_lease(holder_count), keeps_lease);
    }
}

#[test]
fn holds_wait_for_a_majority_of_the_voters_and_half_of_the_holders() {
    for (holder_count, report_count, hold_count) in [(5, 2, 0), (5, 3, 2), (9, 4, 0), (9, 5, 4)] {
        let mut fixture = Fixture::with_holders(holder_count, report_count);
        assert_eq!(fixture.advance_to(10_020).len(), hold_count);
    }
}

#[test]
fn stuck_majority_is_asked_to_hold_after_the_agreement_timeout() {
    let mut fixture = Fixture::with_holders(3, 2);
    fixture.advance_to(39_999);
    assert!(fixture.request_lease(3));
    assert_eq!(fixture.advance_to(40_000), NO_NODES);
    assert_eq!(fixture.advance_to(40_020), [3]);
}

#[test]
fn released_session_blocks_nothing_and_gets_no_lease() {
    let mut fixture = Fixture::with_holders(3, 2);
    fixture.table.release_session(create_session(3), fixture.now);
    fixture.table.observe_log(0, 5, fixture.now);
    assert!(!fixture.request_lease(3));
    fixture.report_digests(&[7, 7, 6]);
    fixture.report_digest(create_session(4), 6);
    assert_eq!(fixture.decide_digest(), Ok(7));
}

#[test]
fn silent_sessions_and_finished_reports_are_forgotten() {
    let mut fixture = Fixture::with_holders(5, 4);
    fixture.advance_to(10_020);
    fixture.advance_to(10_120);
    let mut count_entries = |finished_batch_count, time_ms| {
        fixture.table.observe_log(finished_batch_count, 5, Duration::from_millis(time_ms));
        let sessions = fixture.table.sessions.values();
        (sessions.len(), sessions.map(|session| session.reports.len()).sum::<usize>())
    };
    assert_eq!(count_entries(0, 19_999), (5, 4));
    assert_eq!(count_entries(1, 19_999), (5, 0));
    assert_eq!(count_entries(1, 20_000), (1, 0), "the late session is kept");
    assert_eq!(count_entries(1, 130_000), (0, 0));
}

#[test]
fn report_from_before_a_restart_does_not_cover_the_new_lease() {
    let mut fixture = Fixture::with_holders(1, 0);
    fixture.report_digest(SessionId { node_id: 1, nonce: 1 }, 7);
    fixture.report_digest(create_session(2), 7);
    assert_eq!(fixture.decide_digest(), block_on(&[1]));
}

#[test]
fn one_node_has_one_vote_across_sessions_and_ids() {
    for alias in [SessionId { node_id: 1, nonce: 1 }, SessionId { node_id: 2, ..create_session(1) }]
    {
        let mut fixture = Fixture::with_holders(0, 1);
        fixture.report_digest(alias, 7);
        assert_eq!(fixture.decide_digest(), Err(FinishBlocker::TooFewReports));
    }
}

#[test]
fn newest_session_of_a_node_has_its_vote() {
    for nonce in [1, u64::MAX] {
        let mut fixture = Fixture::new(10_000);
        fixture.report_digests(&[6, 7]);
        fixture.advance_to(10_001);
        fixture.report_digest(SessionId { node_id: 1, nonce }, 7);
        assert_eq!(fixture.decide_digest(), Ok(7));
    }
}

#[test]
fn lasting_tie_is_recomputed() {
    let mut fixture = Fixture::new(10_000);
    fixture.report_digests(&[6, 6, 7, 7]);
    fixture.advance_to(12_000);
    assert_eq!(fixture.decide_digest(), Err(FinishBlocker::Tie));
    assert!(!fixture.table.must_recompute(create_session(1)));
    fixture.advance_to(12_001);
    assert_eq!(fixture.decide_digest(), Err(FinishBlocker::Tie));
    assert!((1..=4).all(|node_id| fixture.table.must_recompute(create_session(node_id))));
    fixture.report_digests(&[7, 7]);
    assert_eq!(fixture.decide_digest(), Err(FinishBlocker::TooFewReports));
    assert!(!fixture.request_lease(1));
}

#[test]
fn reports_of_an_older_revision_do_not_count() {
    let mut fixture = Fixture::with_holders(0, 2);
    let batch = PendingBatch { uid: 0, revision: 1 };
    let result = fixture.table.decide_batch(batch, true, fixture.now);
    assert_eq!(result, Err(FinishBlocker::TooFewReports));
}
