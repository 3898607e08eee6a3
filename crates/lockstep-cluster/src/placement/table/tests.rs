use std::collections::BTreeSet;

use lockstep_tasks::{
    Command, DecideBatch, IdempotencyKey, LogPosition, MemberRecord, RegisterTask, SHARDS_VERSION,
    SplitRequest, TaskOperation,
};
use lockstep_types::{
    AppliedPosition, BatchDecision, BatchResult, Digest, IndexOperation, Placement,
};

use super::*;

const NO_REPORTS: Action = Action::Suspend(1, MISSING_REPORTS_CAUSE);

/// Node 0 is shard 0. Nodes 1 to 3 are shard 1, which has the undecided batch 1.
struct Fixture {
    state: TaskState,
    table: DecisionTable,
    now: Duration,
    /// What each running node sends at every tick.
    reports: BTreeMap<NodeId, (u64, ShardWork)>,
}

fn start_batch(state: &mut TaskState, operation: TaskOperation) {
    let key = [state.next_task_uid() as u8; 16];
    let key = IdempotencyKey { key, request_hash: key, is_generated: true };
    let record = RegisterTask::new(operation, key);
    state.apply(LogPosition::default(), Command::RegisterTask(record.into()));
    let command = Command::StartBatch { timestamp: 0, engine_version: SHARDS_VERSION };
    state.apply(LogPosition::default(), command);
}

fn create_report(digest_byte: u8) -> ShardReport {
    ShardReport { shard_digest: Digest([digest_byte; 32]), content: Vec::new() }
}

impl Fixture {
    fn new() -> Self {
        let (mut state, position) = (TaskState::default(), LogPosition::default());
        state.apply_membership(position, vec![BTreeSet::from([0])]);
        state.set_member_records(BTreeMap::from_iter((0..4).map(|id| {
            (
                id,
                MemberRecord {
                    name: id.to_string(),
                    is_voting: id == 0,
                    requested_shard: Some(0),
                    assignment: None,
                },
            )
        })));
        state.apply(position, Command::RaiseClusterVersion { version: SHARDS_VERSION });
        let members = ["1", "2", "3"].map(String::from).into();
        let request = SplitRequest { members, ..SplitRequest::default() };
        start_batch(&mut state, TaskOperation::SplitShard(request.into()));
        let applied = AppliedPosition { batch_uid: 0, task_uid: 0, digest: Digest::default() };
        let decision = BatchDecision {
            result: BatchResult { position: applied, outcomes: vec![Default::default()] },
            shard_digests: BTreeMap::new(),
            placements: BTreeMap::from([("parts".into(), Some(Placement::from_shard(1)))]),
            shard_bytes: BTreeMap::new(),
            metadata_changes: Vec::new(),
        };
        let entry = DecideBatch { revision: 0, decision, timestamp: 0 };
        state.apply(position, Command::DecideBatch(entry.into()));
        let operation = IndexOperation::DeleteAllDocuments { index_uid: "parts".into() };
        start_batch(&mut state, TaskOperation::Index(operation));
        let table = DecisionTable::new(ReplicaConfig::default(), 1, Duration::ZERO);
        let reports = (0..4).map(|id| (id, (1, ShardWork::default()))).collect();
        Self { state, table, now: Duration::ZERO, reports }
    }

    fn get_batch(&self) -> BatchRevision {
        BatchRevision::from_undecided_batch(&self.state).unwrap()
    }

    /// `None` is a running computation.
    fn set_computation(&mut self, node_id: NodeId, digest_byte: Option<u8>) {
        let report = digest_byte.map(create_report);
        let computation = Computation { batch: self.get_batch(), shard: 1, report };
        self.reports.get_mut(&node_id).unwrap().1.set_computation(Some(computation));
    }

    /// Returns the first action before `end_seconds`, with its time in seconds.
    fn run_until(&mut self, end_seconds: u64) -> Option<(u64, Action)> {
        while self.now < Duration::from_secs(end_seconds) {
            for (&node_id, (applied_batch_count, work)) in self.reports.clone().iter() {
                let (applied_batch_count, work) = (*applied_batch_count, work.clone());
                let report = MemberReport { node_id, session_nonce: 0, applied_batch_count, work };
                self.table.record_report(&node_id.to_string(), report, self.now);
            }
            if let Some(action) = self.table.plan_action(&self.state, self.now) {
                return Some((self.now.as_secs(), action));
            }
            self.now += CHECK_INTERVAL;
        }
        None
    }

    fn build_combination(&self, digest_byte: u8) -> Action {
        Action::Combine(self.get_batch(), BTreeMap::from([(1, create_report(digest_byte))]))
    }
}

#[test]
fn batch_may_take_any_time_while_two_members_compute_it() {
    let mut fixture = Fixture::new();
    (1..3).for_each(|node_id| fixture.set_computation(node_id, None));
    assert_eq!(fixture.run_until(600), None);
    fixture.set_computation(1, Some(7));
    assert_eq!(fixture.run_until(1200), None);
    fixture.set_computation(2, Some(7));
    assert_eq!(fixture.run_until(1201), Some((1200, fixture.build_combination(7))));
}

#[test]
fn member_stops_counting_once_it_fails_falls_silent_or_is_far_slower_than_the_first() {
    let changes: [(fn(&mut Fixture), _); _] = [
        (|fixture| _ = fixture.reports.get_mut(&2).unwrap().1.set_computation(None), 10),
        (|fixture| drop(fixture.reports.remove(&2)), 14),
        (|fixture| fixture.set_computation(1, Some(7)), 49),
    ];
    for (change, expected_seconds) in changes {
        let mut fixture = Fixture::new();
        (1..3).for_each(|node_id| fixture.set_computation(node_id, None));
        assert_eq!(fixture.run_until(10), None);
        change(&mut fixture);
        assert_eq!(fixture.run_until(100), Some((expected_seconds, NO_REPORTS)));
    }
}

#[test]
fn report_counts_only_for_its_revision_and_from_a_member_of_its_shard() {
    let mut fixture = Fixture::new();
    [0, 1, 2].into_iter().for_each(|node_id| fixture.set_computation(node_id, Some(7)));
    fixture.reports.get_mut(&2).unwrap().1.computation.as_mut().unwrap().batch.revision += 1;
    assert_eq!(fixture.run_until(1), None);
    fixture.set_computation(3, Some(7));
    assert_eq!(fixture.run_until(2), Some((1, fixture.build_combination(7))));
}

#[test]
fn third_report_breaks_a_tie_and_a_lasting_tie_is_recomputed() {
    for has_third_member in [true, false] {
        let mut fixture = Fixture::new();
        fixture.set_computation(1, Some(7));
        fixture.set_computation(2, Some(8));
        if has_third_member {
            fixture.set_computation(3, None);
        }
        assert_eq!(fixture.run_until(3), None);
        assert_eq!(["1", "2"].map(|it| fixture.table.must_recompute(it)), [!has_third_member; 2]);
        fixture.set_computation(3, Some(8));
        let expected =
            if has_third_member { (3, fixture.build_combination(8)) } else { (5, NO_REPORTS) };
        assert_eq!(fixture.run_until(10), Some(expected));
    }
}

#[test]
fn shard_resumes_once_two_members_have_published_the_batches_before_its_suspension() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.run_until(10), Some((5, NO_REPORTS)));
    fixture.state.apply(LogPosition::default(), Command::SuspendShard { shard: 1, timestamp: 0 });
    [0, 1].iter().for_each(|id| fixture.reports.get_mut(id).unwrap().0 = 2);
    assert_eq!(fixture.run_until(20), None);
    fixture.reports.get_mut(&3).unwrap().0 = 2;
    assert_eq!(fixture.run_until(30), Some((20, Action::Resume(1))));
}
