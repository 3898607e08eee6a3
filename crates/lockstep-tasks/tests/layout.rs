//! Members, splits and the retention of each shard. After every entry the state is rebuilt from its
//! stored records, so each test also covers restarts and snapshots.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_tasks::*;
use lockstep_types::*;

const VOTER_COUNT: NodeId = 3;

#[derive(Default)]
struct Log {
    state: TaskState,
    records: BTreeMap<Vec<u8>, Vec<u8>>,
    log_index: u64,
    members: BTreeMap<NodeId, MemberRecord>,
}

fn format_name(id: NodeId) -> String {
    format!("n{id}")
}

fn build_split(source: ShardId, ids: impl IntoIterator<Item = NodeId>) -> SplitRequest {
    let members = ids.into_iter().map(format_name).collect();
    SplitRequest { source, members, ..Default::default() }
}

impl Log {
    fn new() -> Self {
        let mut log = Self::default();
        log.state.apply_membership(log.get_position(), vec![(0..VOTER_COUNT).collect()]);
        log.add_members(0..VOTER_COUNT, 0);
        log.append(Command::RaiseClusterVersion { version: SHARDS_VERSION });
        log
    }

    fn get_position(&self) -> LogPosition {
        LogPosition { term: 1, index: self.log_index }
    }

    fn set_member(&mut self, id: NodeId, name: String, requested_shard: Option<ShardId>) {
        self.members.insert(
            id,
            MemberRecord { name, is_voting: id < VOTER_COUNT, requested_shard, assignment: None },
        );
        self.state.set_member_records(self.members.clone());
    }

    fn add_members(&mut self, ids: impl IntoIterator<Item = NodeId>, shard: ShardId) {
        ids.into_iter().for_each(|id| self.set_member(id, format_name(id), Some(shard)));
    }

    /// Like `cluster remove`.
    fn remove_member(&mut self, id: NodeId) {
        let name = self.members[&id].name.clone();
        if self.members.values().filter(|member| member.name == name).count() == 1 {
            self.append(Command::ForbidRejoin { name });
        }
        self.members.remove(&id);
        self.state.set_member_records(self.members.clone());
    }

    fn append(&mut self, command: Command) -> Reply {
        self.log_index += 1;
        let command = encoding::decode_tagged(&encoding::encode_tagged(&command)).unwrap();
        let reply = self.state.apply(self.get_position(), command);
        for change in self.state.take_changes() {
            match change.value {
                Some(value) => self.records.insert(change.key, value),
                None => self.records.remove(&change.key),
            };
        }
        let rebuilt = TaskState::from_records(&self.records).unwrap();
        assert!(rebuilt.retained_payloads().eq(self.state.retained_payloads()));
        assert_eq!(rebuilt.retained_payload_bytes(), self.state.retained_payload_bytes());
        self.state = rebuilt;
        reply
    }

    /// Each task with an index operation gets a payload.
    fn register_task(&mut self, operation: TaskOperation) -> Result<TaskUid, ApiError> {
        let key = u128::from(self.log_index).to_le_bytes();
        let id = PayloadId { term: 1, sequence: self.log_index };
        let record = RegisterTask {
            payload: matches!(operation, TaskOperation::Index(_)).then_some(PayloadRef {
                id,
                size_bytes: 10,
                hash: Digest::default(),
            }),
            membership_epoch: self.state.membership_epoch(),
            ..RegisterTask::new(
                operation,
                IdempotencyKey { key, request_hash: key, is_generated: true },
            )
        };
        let reply = self.append(Command::RegisterTask(record.into()));
        self.append(Command::StartBatch { timestamp: 0, engine_version: SHARDS_VERSION });
        match reply {
            Reply::Task(task) => Ok(task.uid),
            Reply::Rejected(error) => Err(error),
            reply => panic!("expected a task or an error, got {reply:?}"),
        }
    }

    fn register_split(&mut self, request: SplitRequest) -> Result<TaskUid, ApiError> {
        self.register_task(TaskOperation::SplitShard(request.into()))
    }

    fn register_write(&mut self, index_uid: &str) -> Result<TaskUid, ApiError> {
        let operation =
            IndexOperation::DeleteDocumentsById { index_uid: index_uid.into(), version: None };
        self.register_task(TaskOperation::Index(operation))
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
    fn decide_batch(&mut self) {
        let Some((batch, sharded)) = self.state.get_undecided_batch() else { return };
        let placements = sharded.placements.clone().into_iter();
        let decision = BatchDecision {
            result: self.build_result(batch),
            shard_digests: BTreeMap::new(),
            placements: placements.map(|(uid, placement)| (uid, Some(placement))).collect(),
            shard_bytes: BTreeMap::new(),
            metadata_changes: Vec::new(),
        };
        let entry = DecideBatch { revision: sharded.revision, decision, timestamp: 0 };
        assert_eq!(self.append(Command::DecideBatch(entry.into())), Reply::Applied);
    }

    fn finish_batches(&mut self) {
        let uids = self.state.next_unfinished_batch_uid()..self.state.count_decided_batches();
        let results = uids.map(|uid| self.state.get_replay_batch(uid).unwrap()).map(|batch| {
            batch.get_decision().map_or_else(|| self.build_result(batch), |it| it.result.clone())
        });
        let (results, replay_revision) = (results.collect(), 0);
        let entry = FinishBatch { results, replay_revision, max_task_history: 1000, timestamp: 0 };
        assert_eq!(self.append(Command::FinishBatch(entry)), Reply::Applied);
    }

    fn complete_batches(&mut self) {
        while self.state.count_unfinished_batches() > 0 {
            self.decide_batch();
            self.finish_batches();
        }
    }

    fn run_split(&mut self, request: SplitRequest) {
        self.register_split(request).unwrap();
        self.complete_batches();
    }

    /// Records that `ids` have checkpointed every finished batch, and asks for the highest floors.
    fn record_checkpoints(&mut self, ids: impl IntoIterator<Item = NodeId>) {
        let checkpoint = self.state.last_finished_position().map(|position| position.batch_uid);
        let record = MemberRetention { checkpoint, ..Default::default() };
        let members = ids.into_iter().map(|id| (id, Some(record))).collect();
        let update = UpdateRetention { members, floor: Some(BatchUid::MAX), ..Default::default() };
        self.append(Command::UpdateRetention(update));
    }

    fn list_node_shards(&self, ids: impl IntoIterator<Item = NodeId>) -> Vec<Option<ShardId>> {
        ids.into_iter().map(|id| self.state.get_node_shard(id)).collect()
    }
}

#[test]
fn member_keeps_the_shard_of_its_admission() {
    let mut log = Log::new();
    log.add_members(3..6, 7);
    assert_eq!(log.list_node_shards([3, 99]), [Some(0); 2]);
    log.run_split(build_split(0, 3..6));
    assert_eq!(log.list_node_shards([0, 3, 99]), [Some(0), Some(7), None]);

    // A restart with other flags, and a new id of the same name.
    log.set_member(3, format_name(3), Some(0));
    log.set_member(14, format_name(4), Some(0));
    log.remove_member(4);
    // A removed name is a new member.
    log.remove_member(5);
    log.set_member(15, format_name(5), Some(0));
    log.add_members([16], 7);
    log.set_member(17, format_name(17), None);
    assert_eq!(
        log.list_node_shards([3, 14, 15, 16, 17]),
        [Some(7), Some(7), Some(0), Some(7), None]
    );
    assert!(!log.state.may_vote(3) && !log.state.may_vote(17) && log.state.may_vote(15));
}

#[test]
fn split_takes_every_member_that_waits_for_its_shard() {
    let mut log = Log::new();
    log.add_members(3..7, 1);
    log.register_split(build_split(0, 3..6)).unwrap();
    log.add_members([7], 1);
    assert!(!log.state.may_vote(7));
    log.complete_batches();
    assert_eq!(log.state.list_shard_node_ids(1), (3..8).collect());
    assert!(log.state.list_awaited_shards().is_empty());
}

#[test]
fn member_replays_earlier_batches_as_its_ancestors() {
    let mut log = Log::new();
    log.add_members(3..9, 0);
    log.add_members([9], 1);
    log.register_write("a").unwrap();
    log.run_split(build_split(0, 3..9));
    log.register_write("a").unwrap();
    log.complete_batches();
    log.register_split(build_split(2, 6..9)).unwrap();
    let list_lineage =
        |log: &Log, id| Vec::from_iter((0..4).map(|uid| log.state.get_batch_shard(id, uid)));
    for _ in 0..2 {
        // The first split skips id 1, which a member waits for.
        assert_eq!(list_lineage(&log, 3), [0, 2, 2, 2].map(Some));
        assert_eq!(list_lineage(&log, 6), [0, 2, 2, 3].map(Some));
        assert_eq!(list_lineage(&log, 99), [Some(0), None, None, None]);
        assert_eq!([2, 3].map(|uid| log.state.count_batch_members(2, uid)), [6, 3]);
        log.complete_batches();
    }
}

#[test]
fn invalid_split_is_rejected_with_its_cause() {
    let mut log = Log::new();
    log.add_members(3..11, 0);
    log.run_split(build_split(0, 3..8));
    let task_count = log.state.next_task_uid();
    for (request, expected) in [
        (build_split(5, 8..11), "no shard 5"),
        (SplitRequest { target: Some(1), ..build_split(0, 8..11) }, "shard 1 exists"),
        (build_split(0, 7..10), "`n7` is in shard 1"),
        (build_split(0, 9..12), "no member named `n11`"),
        (build_split(0, [2, 8, 9]), "`n2` votes"),
        (build_split(0, 8..10), "needs 3 members, and has 2"),
        (build_split(0, []), "needs 3 members, and has 0"),
        (build_split(1, 3..6), "would keep 2"),
    ] {
        let error = log.register_split(request).unwrap_err();
        assert!(error.code == ErrorCode::BadRequest && error.message.contains(expected), "{error}");
    }
    assert_eq!((log.state.next_task_uid(), log.state.get_pending_split()), (task_count, None));
}

#[test]
fn split_counts_a_spare_and_its_lost_member_as_one() {
    let mut log = Log::new();
    log.add_members(3..8, 0);
    log.run_split(build_split(0, 3..8));
    let assignment = Some(Assignment { position: format_name(3), shard: 1, log_index: 1 });
    log.members
        .insert(20, MemberRecord { name: format_name(20), assignment, ..Default::default() });
    log.state.set_member_records(log.members.clone());
    // The entries of the previous cluster version replay to their original results.
    log.state.check_split(&build_split(1, 5..8)).unwrap();
    log.append(Command::RaiseClusterVersion { version: 5 });
    for (ids, expected) in [([5, 6, 7], "would keep 2"), ([3, 20, 4], "needs 3 members, and has 2")]
    {
        let error = log.register_split(build_split(1, ids)).unwrap_err();
        assert!(error.code == ErrorCode::BadRequest && error.message.contains(expected), "{error}");
    }
    log.add_members([8], 1);
    let error = log.register_split(build_split(1, [20, 7, 8])).unwrap_err();
    assert!(error.message.contains("yet: a spare is replacing `n3`"), "{error}");
    log.register_split(build_split(1, 6..9)).unwrap();
}

#[test]
fn member_that_a_repair_has_removed_keeps_its_shard_after_a_recovery() {
    let mut log = Log::new();
    log.add_members(3..7, 0);
    log.run_split(build_split(0, 3..7));
    log.members.remove(&3);
    log.state.set_member_records(log.members.clone());
    log.state.reset_retention(None);
    log.members.retain(|id, _| *id == 0);
    log.add_members([3, 4], 0);
    assert_eq!(log.list_node_shards([3, 4]), [Some(1); 2]);
}

#[test]
fn split_needs_checkpoints_of_both_halves_and_holds_their_floor() {
    let mut log = Log::new();
    log.register_write("a").unwrap();
    log.complete_batches();
    log.record_checkpoints(0..3);
    log.add_members(3..6, 0);
    log.record_checkpoints([3]);
    let error = log.register_split(build_split(0, 3..6)).unwrap_err();
    assert_eq!(error.code, ErrorCode::ReplicaUnavailable);
    assert!(error.message.contains("`n4`, `n5` must first copy"), "{error}");

    log.record_checkpoints([4]);
    log.register_write("a").unwrap();
    log.register_split(build_split(0, 3..6)).unwrap();
    log.finish_batches();
    log.record_checkpoints(0..3);
    assert_eq!(log.state.get_shard_floor(0), Some(0));
    log.complete_batches();
    log.record_checkpoints(0..3);
    assert_eq!([0, 1].map(|shard| log.state.get_shard_floor(shard)), [Some(2), Some(0)]);
    assert_eq!(log.state.retained_payloads().len(), 1, "the new shard must replay batch 1");
    log.record_checkpoints(3..5);
    assert_eq!((log.state.retained_payloads().len(), log.state.count_retained_tasks()), (0, 0));
}

#[test]
fn absent_shard_retains_only_its_own_payloads_and_every_record() {
    let mut log = Log::new();
    log.add_members(3..6, 1);
    log.run_split(build_split(0, 3..6));
    log.record_checkpoints(0..6);
    for index_uid in ["a", "b"].into_iter().chain(["a"; 20]) {
        log.register_write(index_uid).unwrap();
        log.complete_batches();
        log.record_checkpoints(0..4);
    }
    assert!(log.state.get_placement("b").unwrap().contains(1));
    let retained_uids = log.state.list_retained_payloads(0).map(|(task, _)| task.uid);
    assert_eq!((Vec::from_iter(retained_uids), log.state.count_retained_tasks()), (vec![2], 22));
    let last_batch = log.state.get_replay_batch(22).unwrap();
    assert_eq!(log.state.retention().floor_log_index, Some(last_batch.log_index));

    // A backup's pin begins above every floor, and holds each.
    log.append(Command::UpdateBackups(UpdateBackups {
        pin: Some((1, Some(0))),
        covered_until: None,
    }));
    log.register_write("a").unwrap();
    log.complete_batches();
    log.record_checkpoints(0..6);
    assert_eq!([0, 1].map(|shard| log.state.get_shard_floor(shard)), [Some(22); 2]);
}

/// Tracks which shards need each payload by explicit sets, where the state machine follows origins.
#[derive(Default)]
struct RetentionModel {
    /// The batch of each decided task with a payload, and the shards that must replay it.
    holders: BTreeMap<TaskUid, (BatchUid, BTreeSet<ShardId>)>,
    floors: BTreeMap<ShardId, Option<BatchUid>>,
    checkpoints: BTreeMap<NodeId, Option<BatchUid>>,
    batch_count: u64,
}

impl RetentionModel {
    fn record_decisions(&mut self, state: &TaskState) {
        for uid in self.batch_count..state.count_decided_batches() {
            for task in state.get_replay_tasks(state.get_replay_batch(uid).unwrap()) {
                let shards = match (&task.operation, &task.shards) {
                    (None, _) => BTreeSet::new(),
                    (Some(IndexOperation::DeleteDocumentsById { .. }), Some(shards)) => {
                        shards.clone()
                    }
                    _ => self.floors.keys().copied().collect(),
                };
                self.holders.extend(task.payload.map(|_| (task.uid, (uid, shards))));
                let Some(split) = &task.split else { continue };
                self.floors.insert(split.target, self.floors[&split.source]);
                for (_, shards) in self.holders.values_mut() {
                    shards.extend(shards.contains(&split.source).then_some(split.target));
                }
            }
        }
        self.batch_count = state.count_decided_batches();
    }

    fn list_member_sets(&self, state: &TaskState, shard: ShardId) -> Vec<Vec<NodeId>> {
        let split = state.get_pending_split().filter(|split| split.source == shard);
        let is_moved = |id: &NodeId| split.is_some_and(|it| it.members.contains(&format_name(*id)));
        let ids = state.list_shard_node_ids(shard).into_iter();
        let (moved_ids, mut kept_ids): (Vec<_>, Vec<_>) = ids.partition(is_moved);
        kept_ids.retain(|id| shard != 0 || *id < VOTER_COUNT);
        [kept_ids, moved_ids].into_iter().filter(|ids| !ids.is_empty()).collect()
    }

    fn has_majority(&self, ids: &[NodeId], floor: Option<BatchUid>) -> bool {
        let holds_floor = |id: &&NodeId| self.checkpoints.get(id).copied().flatten() >= floor;
        ids.iter().filter(holds_floor).count() > ids.len() / 2
    }

    fn advance_floors(&mut self, state: &TaskState) {
        for shard in Vec::from_iter(self.floors.keys().copied()) {
            let sets = self.list_member_sets(state, shard);
            let mut uids = (0..state.next_unfinished_batch_uid()).rev();
            let floor = uids.find(|uid| sets.iter().all(|ids| self.has_majority(ids, Some(*uid))));
            self.floors.insert(shard, floor.max(self.floors[&shard]));
        }
    }

    fn check_state(&self, state: &TaskState) {
        let floors = state.list_shards().map(|shard| (shard, state.get_shard_floor(shard)));
        assert_eq!(BTreeMap::from_iter(floors), self.floors);
        let lowest_floor = self.floors.values().min().copied().flatten();
        assert_eq!(state.retention().floor.map(|floor| floor.batch_uid), lowest_floor);
        let retained_uids =
            BTreeSet::from_iter(state.list_retained_payloads(0).map(|(task, _)| task.uid));
        for (uid, (batch_uid, shards)) in &self.holders {
            let is_below = |shard| self.floors[shard] < Some(*batch_uid);
            let is_retained = shards.iter().any(is_below) || self.floors.keys().all(is_below);
            assert_eq!(retained_uids.contains(uid), is_retained, "payload of task {uid}");
        }
    }
}

#[test]
fn floors_and_payloads_equal_those_of_a_model() {
    let (mut split_count, mut partial_release_count) = (0, 0);
    for seed in 0..60_u64 {
        let mut bytes = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
        let mut sample = |bound: usize| {
            let mut number = [0; 8];
            bytes.fill(&mut number);
            u64::from_le_bytes(number) % bound as u64
        };
        let mut log = Log::new();
        let mut model = RetentionModel { floors: [(0, None)].into(), ..Default::default() };
        for _ in 0..250 {
            let shard = sample(model.floors.len()) as ShardId;
            let index_uid = format!("index-{}", sample(6));
            match sample(20) {
                0..4 => _ = log.register_write(&index_uid),
                4 => {
                    let operation =
                        IndexOperation::UpdateSettings { index_uid, allow_index_creation: true };
                    _ = log.register_task(TaskOperation::Index(operation));
                }
                5..9 => log.decide_batch(),
                9..11 => log.finish_batches(),
                11 if log.members.len() < 20 => {
                    log.add_members([log.members.len() as NodeId], shard)
                }
                12 | 13 => {
                    let ids = log.state.list_shard_node_ids(shard).into_iter().rev().take(3);
                    if log.register_split(build_split(shard, ids)).is_ok() {
                        let sets = model.list_member_sets(&log.state, shard);
                        assert!(
                            sets.iter().all(|ids| model.has_majority(ids, model.floors[&shard]))
                        );
                    }
                }
                14 => _ = log.append(Command::SetDefaultPartitions { count: 1 + sample(2) as u32 }),
                15 if sample(3) == 0 => {
                    _ = log.append(Command::SuspendShard { shard, timestamp: 0 })
                }
                15 => _ = log.append(Command::ResumeShard { shard }),
                _ => {
                    let ids =
                        Vec::from_iter(log.members.keys().copied().filter(|_| sample(3) == 0));
                    let checkpoint = log.state.last_finished_position().map(|it| it.batch_uid);
                    model.checkpoints.extend(ids.iter().map(|id| (*id, checkpoint)));
                    log.record_checkpoints(ids);
                    model.advance_floors(&log.state);
                }
            }
            model.record_decisions(&log.state);
            model.check_state(&log.state);
            let payload_count =
                log.state.get_replay_tasks_from(0).flat_map(|it| it.payload).count();
            partial_release_count += u32::from(log.state.retained_payloads().len() < payload_count);
        }
        split_count += model.floors.len() - 1;
    }
    assert!(
        split_count > 60 && partial_release_count > 1000,
        "{split_count}, {partial_release_count}"
    );
}
