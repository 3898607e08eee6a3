//! Scenarios for batches of a sharded cluster. After every entry the state is rebuilt from its stored
//! records, so each scenario also covers restarts and snapshots.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_tasks::*;
use lockstep_types::*;

struct Log {
    state: TaskState,
    records: BTreeMap<Vec<u8>, Vec<u8>>,
    position: LogPosition,
}

fn build_write(index_uid: &str) -> IndexOperation {
    IndexOperation::DeleteAllDocuments { index_uid: index_uid.into() }
}

fn build_record(operation: TaskOperation, key: u64, request_id: u64) -> RegisterTask {
    let key = u128::from(key).to_le_bytes();
    let key = IdempotencyKey { key, request_hash: [0; 16], is_generated: false };
    RegisterTask { request_id: Some(request_id.into()), ..RegisterTask::new(operation, key) }
}

fn get_error_code(reply: Reply) -> Option<ErrorCode> {
    if let Reply::Rejected(error) = reply { Some(error.code) } else { None }
}

impl Log {
    /// Has one voter, and two other members that splits can take.
    fn new() -> Self {
        let position = LogPosition { term: 1, index: 0 };
        let mut log = Self { state: TaskState::default(), records: BTreeMap::new(), position };
        log.state.apply_membership(position, vec![BTreeSet::from([0])]);
        log.state.set_member_records(BTreeMap::from_iter((0..3).map(|id| {
            let (name, is_voting) = (format!("n{id}"), id == 0);
            (id, MemberRecord { name, is_voting, requested_shard: Some(0), assignment: None })
        })));
        log.append(Command::RaiseClusterVersion { version: SHARDS_VERSION });
        log
    }

    /// Has three shards. The indexes `a`, `b` and `c` are in shards 0, 1 and 2, and `p` is in 1 and 2.
    fn with_shards() -> Self {
        let mut log = Self::new();
        for target in [1, 2] {
            log.register_split(target);
            log.decide_batch();
        }
        for (index_uid, shards) in [("a", &[0][..]), ("b", &[1]), ("c", &[2]), ("p", &[1, 2])] {
            let operation =
                IndexOperation::CreateIndex { index_uid: index_uid.into(), primary_key: None };
            let mut record = log.build_unique_record(TaskOperation::Index(operation));
            record.requested_shards = Placement::from_shards(&shards.iter().copied().collect());
            log.register_record(record);
            log.decide_batch();
        }
        log
    }

    fn append(&mut self, command: Command) -> Reply {
        self.position.index += 1;
        let command = encoding::decode_tagged(&encoding::encode_tagged(&command)).unwrap();
        let reply = self.state.apply(self.position, command);
        for change in self.state.take_changes() {
            match change.value {
                Some(value) => self.records.insert(change.key, value),
                None => self.records.remove(&change.key),
            };
        }
        self.state = TaskState::from_records(&self.records).unwrap();
        reply
    }

    fn build_unique_record(&self, operation: TaskOperation) -> RegisterTask {
        build_record(operation, 1000 + self.position.index, 1000 + self.position.index)
    }

    /// Appends `StartBatch` behind the record, as the leader does.
    fn register_record(&mut self, record: RegisterTask) -> Reply {
        let reply = self.append(Command::RegisterTask(record.into()));
        self.append(Command::StartBatch { timestamp: 0, engine_version: SHARDS_VERSION });
        reply
    }

    fn register_task(&mut self, operation: TaskOperation) -> TaskSummary {
        match self.register_record(self.build_unique_record(operation)) {
            Reply::Task(task) => task,
            reply => panic!("expected a task, got {reply:?}"),
        }
    }

    fn register_operations(&mut self, operations: &[IndexOperation]) -> Vec<TaskUid> {
        let operations = operations.iter().cloned().map(TaskOperation::Index);
        operations.map(|operation| self.register_task(operation).uid).collect()
    }

    fn register_split(&mut self, target: ShardId) -> TaskSummary {
        let members = BTreeSet::from([format!("n{target}")]);
        let request = SplitRequest { target: Some(target), members, ..Default::default() };
        self.register_task(TaskOperation::SplitShard(request.into()))
    }

    fn build_result(&self, batch: &ReplayBatch) -> BatchResult {
        let (batch_uid, task_uid) = (batch.uid, batch.last_task_uid);
        BatchResult {
            position: AppliedPosition {
                batch_uid,
                task_uid,
                digest: Digest([batch_uid as u8; 32]),
            },
            outcomes: self.state.get_replay_tasks(batch).map(|_| Default::default()).collect(),
        }
    }

    /// The decision creates every index that the batch names.
    fn build_decision(&self) -> DecideBatch {
        let (batch, sharded) = self.state.get_undecided_batch().unwrap();
        let placements = sharded.placements.clone().into_iter();
        let decision = BatchDecision {
            result: self.build_result(batch),
            shard_digests: BTreeMap::new(),
            placements: placements.map(|(uid, placement)| (uid, Some(placement))).collect(),
            shard_bytes: BTreeMap::new(),
            metadata_changes: Vec::new(),
        };
        DecideBatch { revision: sharded.revision, decision, timestamp: 0 }
    }

    fn decide_batch(&mut self) {
        assert_eq!(self.append(Command::DecideBatch(self.build_decision().into())), Reply::Applied);
    }

    fn finish_batches(&mut self) -> Reply {
        let uids = self.state.next_unfinished_batch_uid()..self.state.count_decided_batches();
        let results = uids.map(|uid| self.state.get_replay_batch(uid).unwrap()).map(|batch| {
            batch.get_decision().map_or_else(|| self.build_result(batch), |it| it.result.clone())
        });
        self.append(Command::FinishBatch(FinishBatch {
            results: results.collect(),
            replay_revision: self.state.replay_revision(),
            max_task_history: 100,
            timestamp: 0,
        }))
    }

    fn suspend_shard(&mut self, shard: ShardId) {
        self.append(Command::SuspendShard { shard, timestamp: 0 });
    }

    /// Returns the shards of each task of the undecided batch.
    fn list_task_shards(&self) -> Vec<Vec<ShardId>> {
        let tasks = self.state.get_replay_tasks(self.state.get_undecided_batch().unwrap().0);
        tasks.map(|task| task.shards.iter().flatten().copied().collect()).collect()
    }

    fn get_decision_code(&self, uid: TaskUid) -> Option<Result<(), ErrorCode>> {
        self.state.get_task_decision(uid).map(|result| result.map_err(|error| error.code))
    }
}

#[test]
fn first_split_starts_alone_once_every_earlier_batch_is_finished() {
    let mut log = Log::new();
    assert!(!log.register_task(TaskOperation::Index(build_write("a"))).needs_decision);
    assert!(log.register_split(1).needs_decision);
    assert!(log.register_task(TaskOperation::Index(build_write("a"))).needs_decision);
    assert_eq!(log.state.last_started_batch_uid(), Some(0));
    log.finish_batches();
    assert_eq!(log.list_task_shards(), [[0, 1]]);
    let context = log.state.get_shard_context(log.state.get_replay_batch(1).unwrap(), 1).unwrap();
    assert_eq!(context.split.map(|split| split.target), Some(1));
    assert!(!log.state.is_sharded());
    log.decide_batch();
    assert!(log.state.is_sharded());
    assert_eq!([1, 2].map(|uid| log.get_decision_code(uid)), [Some(Ok(())), None]);
}

#[test]
fn aborted_first_split_leaves_an_unsharded_cluster() {
    for shard in [0, 1] {
        let mut log = Log::new();
        log.register_split(1);
        log.register_operations(&[build_write("a")]);
        log.suspend_shard(shard);
        assert!(!log.state.uses_decisions() && !log.state.is_shard_suspended(shard));
        assert!(!log.register_task(TaskOperation::Index(build_write("a"))).needs_decision);
        let expected = [Some(Err(ErrorCode::ShardUnavailable)), Some(Ok(()))];
        assert_eq!([0, 1].map(|uid| log.get_decision_code(uid)), expected);
        assert_eq!(log.finish_batches(), Reply::Applied);
        let statuses = [0, 1].map(|uid| log.state.get_task(uid).unwrap().status);
        assert_eq!(statuses, [TaskStatus::Failed, TaskStatus::Succeeded]);
    }
}

#[test]
fn task_that_may_move_an_index_is_alone_in_its_batch() {
    let mut log = Log::with_shards();
    let new_index_uid = Some("renamed".into());
    log.register_operations(&[
        build_write("a"),
        build_write("b"),
        build_write("p"),
        build_write("c"),
        IndexOperation::UpdateIndex { index_uid: "c".into(), primary_key: None, new_index_uid },
        build_write("a"),
    ]);
    let expected: [&[&[ShardId]]; _] = [&[&[0]], &[&[1], &[1, 2], &[2]], &[&[2]], &[&[0]]];
    for (task_shards, is_complete) in expected.into_iter().zip([true, false, false, true]) {
        assert_eq!(log.list_task_shards(), task_shards);
        assert_eq!(log.state.get_undecided_batch().unwrap().0.has_taken_every_task(), is_complete);
        log.decide_batch();
    }
    assert!(log.state.get_undecided_batch().is_none());
}

#[test]
fn new_indexes_go_to_the_least_loaded_working_shards() {
    let mut log = Log::with_shards();
    log.register_operations(&["a", "d", "e", "d", "f"].map(build_write));
    let mut entry = log.build_decision();
    entry.decision.shard_bytes.insert(1, 5 << 30);
    log.append(Command::DecideBatch(entry.into()));
    assert_eq!(log.list_task_shards(), [[0], [0], [0], [2]]);
    log.decide_batch();
    log.suspend_shard(2);
    log.append(Command::SetDefaultPartitions { count: 2 });
    log.register_operations(&[build_write("g")]);
    assert_eq!(log.list_task_shards(), [[0, 1]]);
    log.append(Command::SetDefaultPartitions { count: 5 });
    let record = log.build_unique_record(TaskOperation::Index(build_write("h")));
    assert_eq!(get_error_code(log.register_record(record)), Some(ErrorCode::ShardUnavailable));
}

#[test]
fn queued_write_reserves_the_placement_of_its_missing_index() {
    let mut log = Log::with_shards();
    let mut queue_write = |request_id, index_uid: &str| {
        log.append(Command::QueueWrite(Box::new(QueuedWrite {
            request_id,
            index_uids: vec![index_uid.into()],
            task_type: TaskType::DocumentAdditionOrUpdate,
            payload_bytes: 0,
            custom_metadata: None,
            submitter: String::new(),
            queued_at: 0,
            first_unchecked_uid: None,
            earliest_arrival: None,
            latest_arrival: None,
        })));
        log.state.get_expected_placement(index_uid)?.get_only_shard()
    };
    let writes = [(1, "d"), (2, "e"), (3, "f"), (4, "g"), (5, "f"), (6, "b")];
    assert_eq!(writes.map(|(id, uid)| queue_write(id, uid).unwrap()), [0, 0, 1, 2, 1, 1]);
    log.register_operations(&["a", "g", "h"].map(build_write));
    log.decide_batch();
    assert_eq!(log.list_task_shards(), [[2], [0]]);
    log.decide_batch();
    log.append(Command::CloseWrites { request_ids: vec![1, 3] });
    let is_placed = |log: &Log, uid| log.state.get_expected_placement(uid).is_some();
    assert_eq!(["d", "e", "f"].map(|uid| is_placed(&log, uid)), [false, true, true]);
    log.suspend_shard(1);
    assert_eq!(["e", "f"].map(|uid| is_placed(&log, uid)), [true, false]);
}

#[test]
fn abort_voids_the_revised_facts_and_the_earlier_decision() {
    let mut log = Log::with_shards();
    let uids = log.register_operations(&["a", "a", "p", "b", "c", "a"].map(build_write));
    log.decide_batch();
    let batch_uid = log.state.count_decided_batches();
    for (revision, task_uid) in [(0, uids[3]), (1, uids[2]), (1, uids[4])] {
        let facts = TaskFacts(Vec::new());
        log.append(Command::ReviseTask(ReviseTask { batch_uid, revision, task_uid, facts }));
    }
    let list_revised_uids = |log: &Log| {
        Vec::from_iter(log.state.get_undecided_batch().unwrap().1.revised_tasks.keys().copied())
    };
    assert_eq!(list_revised_uids(&log), [uids[2]]);
    let outdated_entry = log.build_decision();
    log.suspend_shard(2);
    log.append(Command::DecideBatch(outdated_entry.into()));
    assert!(list_revised_uids(&log).is_empty());
    assert_eq!(log.list_task_shards(), [&[0][..], &[], &[1], &[], &[0]]);
    log.decide_batch();
    log.suspend_shard(0);
    log.finish_batches();
    for (uid, is_aborted) in uids.into_iter().zip([false, false, true, false, true, false]) {
        let expected = is_aborted.then_some(ErrorCode::ShardUnavailable);
        assert_eq!(log.get_decision_code(uid).unwrap().err(), expected);
        assert_eq!(log.state.get_task(uid).unwrap().error.map(|error| error.code), expected);
    }
}

#[test]
fn batches_that_involve_no_shard_are_decided_without_a_report() {
    let mut log = Log::with_shards();
    let digest = Digest([log.state.count_decided_batches() as u8 - 1; 32]);
    let deletion = IndexOperation::DeleteIndex { index_uid: "b".into() };
    log.register_operations(&[build_write("b"), deletion, build_write("p")]);
    log.register_task(TaskOperation::CancelTasks(Box::new(TaskFilter {
        uids: Some(BTreeSet::new()),
        ..TaskFilter::default()
    })));
    log.suspend_shard(1);
    assert!(log.state.get_undecided_batch().is_none() && !log.state.has_unbatched_tasks());
    assert_eq!(log.finish_batches(), Reply::Applied);
    let position = log.state.last_finished_position().unwrap();
    assert_eq!((Some(position.task_uid), position.digest), (log.state.last_task_uid(), digest));
    assert!(log.state.get_placement("b").is_some());
}

#[test]
fn refused_request_stays_closed_and_only_a_clients_key_is_released() {
    let mut log = Log::with_shards();
    let register = |log: &mut Log, key, request_id, is_generated| {
        let mut record = build_record(TaskOperation::Index(build_write("b")), key, request_id);
        record.idempotency_key.is_generated = is_generated;
        match log.register_record(record) {
            Reply::Task(task) => Ok(task.uid),
            reply => Err(get_error_code(reply).unwrap()),
        }
    };
    let decided_uid = register(&mut log, 1, 1, false);
    log.decide_batch();
    let aborted_uids = [register(&mut log, 2, 2, false), register(&mut log, 3, 3, true)];
    log.suspend_shard(1);
    assert_eq!(register(&mut log, 1, 4, false), decided_uid);
    assert_eq!(register(&mut log, 2, 5, false), Err(ErrorCode::ShardUnavailable));
    log.append(Command::ResumeShard { shard: 1 });
    for request_id in [2, 5] {
        assert_eq!(register(&mut log, 2, request_id, false), Err(ErrorCode::NoQuorum));
    }
    assert_eq!(register(&mut log, 3, 3, true), aborted_uids[1]);
    let new_uid = register(&mut log, 2, 6, false);
    assert!(new_uid.unwrap() > aborted_uids[1].unwrap());
    // The two records of key 2 move into one compressed chunk.
    for key in 10..300 {
        assert_eq!(register(&mut log, 2, 7, false), new_uid);
        register(&mut log, key, key, false).unwrap();
    }
}

#[test]
fn operator_fails_only_an_undecided_task() {
    let mut log = Log::with_shards();
    let uids = log.register_operations(&["a", "b", "c"].map(build_write));
    log.decide_batch();
    let mut fail_task = |task_uid| get_error_code(log.append(Command::FailTask { task_uid }));
    assert_eq!([uids[0], uids[1]].map(&mut fail_task), [Some(ErrorCode::BadRequest), None]);
    assert_eq!(log.list_task_shards(), [&[][..], &[2]]);
    assert_eq!(log.build_decision().revision, 1);
    let results = vec![log.build_decision().decision.result];
    log.finish_batches();
    let entry = FinishBatch { results, replay_revision: 1, max_task_history: 100, timestamp: 0 };
    assert_eq!(get_error_code(log.append(Command::FinishBatch(entry))), Some(ErrorCode::Internal));
}
