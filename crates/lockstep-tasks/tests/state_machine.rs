//! Scenarios for the task state machine. After every entry the state is rebuilt from its stored
//! records, so each scenario also covers restarts and snapshots.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_tasks::*;
use lockstep_types::*;

struct Log {
    state: TaskState,
    records: BTreeMap<Vec<u8>, Vec<u8>>,
    position: LogPosition,
}

impl Log {
    fn new() -> Self {
        let mut log = Self {
            state: TaskState::default(),
            records: BTreeMap::new(),
            position: LogPosition { term: 1, index: 0 },
        };
        log.state.apply_membership(log.position, vec![BTreeSet::from([1, 2, 3])]);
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

    fn build_record(&self, sequence: u64) -> RegisterTask {
        RegisterTask {
            original_enqueued_at: None,
            latest_arrival: None,
            changes_version_attribute: false,
            requested_shards: None,
            operation: TaskOperation::Index(IndexOperation::DeleteDocumentsById {
                index_uid: "parts".into(),
                version: None,
            }),
            details_json: None,
            custom_metadata: None,
            payload: Some(PayloadRef {
                id: PayloadId { term: 1, sequence },
                size_bytes: 10,
                hash: Digest::default(),
            }),
            membership_epoch: self.state.membership_epoch(),
            idempotency_key: IdempotencyKey {
                key: u128::from(sequence).to_le_bytes(),
                request_hash: [0; 16],
                is_generated: false,
            },
            timestamp: 1000,
            request_id: None,
            preceding_request_id: None,
            authorizing_key_uid: None,
            authorizing_key: None,
            engine_version: None,
        }
    }

    fn register_record(&mut self, record: RegisterTask) -> Reply {
        self.append(Command::RegisterTask(Box::new(record)))
    }

    fn register_task(&mut self, sequence: u64) -> Reply {
        self.register_record(self.build_record(sequence))
    }

    fn start_batch(&mut self) {
        self.append(Command::StartBatch { timestamp: 0, engine_version: 1 });
    }

    fn finish_batch(&mut self, replay_revision: u64, max_task_history: u64) -> Reply {
        let batch = self.state.get_replay_batch(self.state.next_unfinished_batch_uid()).unwrap();
        let position = AppliedPosition {
            batch_uid: batch.uid,
            task_uid: batch.last_task_uid,
            digest: Digest::default(),
        };
        let outcomes = self.state.get_replay_tasks(batch).map(|_| TaskOutcome::default()).collect();
        self.append(Command::FinishBatch(FinishBatch {
            results: vec![BatchResult { position, outcomes }],
            replay_revision,
            max_task_history,
            timestamp: 0,
        }))
    }

    fn get_statuses(&self) -> Vec<TaskStatus> {
        let page = self.state.list_tasks(
            &TaskFilter::default(),
            PageRequest { from: None, limit: 100, reverse: true },
        );
        page.results.iter().map(|task| task.status).collect()
    }

    fn get_payload_status(&self, sequence: u64) -> PayloadStatus {
        self.state.get_payload_status(PayloadId { term: 1, sequence })
    }

    fn report_checkpoint(
        &mut self,
        id: NodeId,
        checkpoint: Option<BatchUid>,
        pin: Option<BatchUid>,
    ) {
        let members = vec![(id, Some(MemberRetention { checkpoint, pin, last_progress_at: 0 }))];
        self.append(Command::UpdateRetention(UpdateRetention {
            members,
            floor: Some(u64::MAX),
            ..Default::default()
        }));
    }
}

#[test]
fn retry_returns_the_original_task_and_orphans_its_own_payload() {
    let mut log = Log::new();
    let original = log.register_task(0);
    let mut retry = RegisterTask {
        idempotency_key: log.build_record(0).idempotency_key,
        ..log.build_record(1)
    };
    assert_eq!(log.register_record(retry.clone()), original);
    assert_eq!(log.get_payload_status(1), PayloadStatus::Unreferenced);
    retry.idempotency_key.request_hash = [1; 16];
    assert!(
        matches!(log.register_record(retry), Reply::Rejected(error) if error.code == ErrorCode::IdempotencyKeyReused)
    );
    assert_eq!(log.state.last_task_uid(), Some(0));
}

#[test]
fn retry_finds_a_task_from_before_keys_were_scoped() {
    let mut log = Log::new();
    let original = log.register_task(0);
    log.append(Command::RaiseClusterVersion { version: 3 });
    let idempotency_key = log.build_record(0).idempotency_key;
    let retry = RegisterTask { idempotency_key, ..log.build_record(1) };
    assert_eq!(log.register_record(retry), original);

    let idempotency_key = IdempotencyKey { request_hash: [1; 16], ..idempotency_key };
    let mut delete_index = |index_uid: &str| {
        let operation = IndexOperation::DeleteIndex { index_uid: index_uid.into() };
        log.register_record(RegisterTask::new(TaskOperation::Index(operation), idempotency_key))
    };
    assert!(matches!(delete_index("parts"), Reply::Rejected(_)));
    assert!(matches!(delete_index("tires"), Reply::Task(task) if task.uid == 1));
    assert!(matches!(delete_index("tires"), Reply::Task(task) if task.uid == 1));
}

#[test]
fn idempotency_key_expires_only_when_it_is_old_in_both_time_and_task_count() {
    let mut log = Log::new();
    let key = log.build_record(0).idempotency_key;
    log.register_task(0);
    for sequence in 1..=100_001 {
        assert!(sequence % 1000 != 1 || log.state.find_idempotent_task(&key).unwrap().is_some());
        let record = RegisterTask { timestamp: 25 * 3_600_000_000, ..log.build_record(sequence) };
        log.state.apply(log.position, Command::RegisterTask(Box::new(record)));
    }
    assert_eq!(log.state.find_idempotent_task(&key), Ok(None));
}

#[test]
fn registration_is_fenced_by_closed_id_membership_and_term() {
    let mut log = Log::new();
    log.append(Command::UpdateRetention(UpdateRetention {
        closed_payloads: vec![PayloadId { term: 1, sequence: 0 }],
        ..Default::default()
    }));
    assert_eq!(log.register_task(0), Reply::PayloadFenced);
    let record = log.build_record(1);
    log.append(Command::PrepareMembership { voters: Some(BTreeSet::from([3, 4, 5])) });
    assert_eq!(log.register_record(record), Reply::PayloadFenced);
    assert_eq!(log.get_payload_status(3), PayloadStatus::Pending);
    log.position.term = 2;
    assert_eq!(log.register_task(2), Reply::PayloadFenced);
    assert_eq!(log.get_payload_status(3), PayloadStatus::Unreferenced);
    assert_eq!(log.state.last_task_uid(), None);
}

#[test]
fn floor_waits_for_pins_and_for_majorities_of_both_voter_sets() {
    let mut log = Log::new();
    log.register_task(0);
    log.start_batch();
    log.finish_batch(0, 0);
    assert_eq!((log.state.get_task(0), log.state.get_batch(0)), (None, None));
    log.report_checkpoint(3, None, Some(0));
    log.report_checkpoint(1, Some(0), Some(1));
    log.report_checkpoint(2, Some(0), Some(1));
    assert_eq!(log.state.retained_payload_bytes(), 10);
    log.append(Command::PrepareMembership { voters: Some(BTreeSet::from([2, 4, 5])) });
    log.report_checkpoint(3, None, None);
    assert_eq!(log.state.retained_payload_bytes(), 10);
    log.report_checkpoint(4, Some(0), Some(1));
    assert_eq!(log.state.retained_payload_bytes(), 0);
    assert_eq!(
        log.register_record(RegisterTask {
            payload: log.build_record(0).payload,
            ..log.build_record(1)
        }),
        Reply::PayloadFenced
    );
}

#[test]
fn cancelation_skips_batched_tasks_and_timestamps_increase() {
    let mut log = Log::new();
    log.register_task(0);
    log.start_batch();
    log.register_task(1);
    log.register_record(RegisterTask {
        operation: TaskOperation::CancelTasks(Box::default()),
        payload: None,
        ..log.build_record(2)
    });
    log.start_batch();
    log.finish_batch(0, 100);
    log.finish_batch(0, 100);
    assert_eq!(
        log.get_statuses(),
        [TaskStatus::Succeeded, TaskStatus::Canceled, TaskStatus::Succeeded]
    );
    assert_eq!(log.state.get_replay_tasks_from(1).next().unwrap().operation, None);
    let task = log.state.get_task(1).unwrap();
    assert!(Some(task.enqueued_at) < task.started_at && task.started_at < task.finished_at);
    let filter =
        TaskFilter { statuses: Some([TaskStatus::Succeeded].into()), ..Default::default() };
    let page = log.state.list_tasks(&filter, PageRequest { from: None, limit: 1, reverse: false });
    assert_eq!((page.results[0].uid, page.total, page.next), (2, 2, Some(0)));
}

#[test]
fn fail_task_invalidates_earlier_results_and_is_refused_after_finish() {
    let mut log = Log::new();
    log.register_task(0);
    log.register_task(1);
    log.start_batch();
    assert_eq!(log.append(Command::FailTask { task_uid: 0 }), Reply::Applied);
    assert!(matches!(log.finish_batch(0, 100), Reply::Rejected(_)));
    assert_eq!(log.finish_batch(1, 100), Reply::Applied);
    assert_eq!(log.get_statuses(), [TaskStatus::Failed, TaskStatus::Succeeded]);
    assert!(matches!(log.append(Command::FailTask { task_uid: 1 }), Reply::Rejected(_)));
}

#[test]
fn recovery_fails_tasks_without_payload_and_skips_uids() {
    use TaskStatus::*;
    let mut log = Log::new();
    for sequence in 0..3 {
        log.register_task(sequence);
        log.start_batch();
        log.finish_batch(0, 100);
    }
    log.register_task(3);

    log.state.reset_retention(Some(0));
    log.state.fail_tasks_without_payload(&[1].into());
    log.state.skip_task_uids(500, 0, 1);
    log.state.skip_task_uids(1000, 0, 1);
    assert_eq!(log.get_statuses(), [Succeeded, Processing, Processing, Processing]);
    assert_eq!((log.state.last_task_uid(), log.state.retained_payload_bytes()), (Some(3), 20));
    for _ in 0..3 {
        assert_eq!(log.finish_batch(0, 100), Reply::Applied);
    }
    assert_eq!(log.get_statuses(), [Succeeded, Failed, Succeeded, Succeeded]);
    assert!(matches!(log.register_task(4), Reply::Task(TaskSummary { uid: 1000, .. })));
    assert_eq!(log.state.skipped_task_uids(), std::slice::from_ref(&(4..1000)));
}

#[test]
fn deletion_removes_a_processing_task_once_it_finishes_and_keeps_an_enqueued_one() {
    let mut log = Log::new();
    log.register_task(0);
    log.start_batch();
    log.register_task(1);
    let operation = TaskOperation::DeleteTasks(Box::default());
    log.register_record(RegisterTask { operation, payload: None, ..log.build_record(2) });
    assert_eq!(log.get_statuses()[0], TaskStatus::Processing);

    log.finish_batch(0, 100);
    assert_eq!(log.get_statuses(), [TaskStatus::Enqueued; 2]);
    assert_eq!(log.state.get_batch(0), None);
    assert!(log.state.get_replay_batch(0).is_some());
}

#[test]
fn recreated_uid_authorizes_no_entry_of_the_deleted_key_from_version_3() {
    for version in [2, 3] {
        let mut log = Log::new();
        log.append(Command::RaiseClusterVersion { version });
        let build_command =
            |request_id, change, key: Option<&ApiKeyIdentity>| Command::UpdateApiKey {
                request_id,
                timestamp: 0,
                change,
                authorizing_key_uid: key.map(|key| key.uid.clone()),
                authorizing_key: key.cloned(),
            };
        let creation =
            ApiKeyChange::Create(ApiKey { uid: "key".into(), ..ApiKey::default() }.into());
        let deletion = ApiKeyChange::Delete { uid: "key".into() };
        let Reply::ApiKey(key) = log.append(build_command(1, creation.clone(), None)) else {
            panic!("expected the created key");
        };
        let key = ApiKeyIdentity { uid: key.uid, created_at: key.created_at };
        let register_task = |log: &mut Log, sequence| {
            log.register_record(RegisterTask {
                authorizing_key_uid: Some(key.uid.clone()),
                authorizing_key: Some(key.clone()),
                ..log.build_record(sequence)
            })
        };
        assert!(matches!(register_task(&mut log, 0), Reply::Task(_)));
        log.append(build_command(2, deletion.clone(), None));
        log.append(build_command(3, creation, None));
        for reply in
            [register_task(&mut log, 1), log.append(build_command(4, deletion, Some(&key)))]
        {
            assert_eq!(matches!(reply, Reply::Rejected(_)), version == 3, "{reply:?}");
        }
    }
}

#[test]
fn recent_tasks_include_every_later_arrival_or_are_unknown() {
    let arrival_micros = [10, 40, 20, 30, 60, 50];
    let build_time = |micros| LeaderTime { term: 1, micros };
    let mut log = Log::new();
    for (sequence, micros) in (0..).zip(arrival_micros) {
        let latest_arrival =
            Some(ArrivalBound { leader_time: build_time(micros), local_time: None });
        log.register_record(RegisterTask { latest_arrival, ..log.build_record(sequence) });
        log.start_batch();
        log.finish_batch(0, 100);
    }
    assert_eq!(log.state.max_arrival_time(), build_time(60));
    for truncated_count in 0..=6u64 {
        log.state.reset_retention(truncated_count.checked_sub(1));
        for micros in (0..70).step_by(5) {
            let first_uid = arrival_micros.iter().position(|it| *it > micros).unwrap_or(6) as u64;
            let expected =
                (first_uid >= truncated_count).then(|| Vec::from_iter((first_uid..6).rev()));
            let tasks = log.state.list_recent_tasks(6, |time, _| time > Some(build_time(micros)));
            assert_eq!(tasks.map(|tasks| Vec::from_iter(tasks.iter().map(|it| it.uid))), expected);
        }
    }
}
