//! Replays a log that format version 1 wrote, from stores that it wrote at several positions. The
//! log has every kind of command and operation, and ends with one unfinished batch and three
//! unbatched tasks. The fixture is never regenerated.

use lockstep_tasks::*;
use serde::Deserialize;
use serde_json::{Value, json};

type Records = Vec<(Vec<u8>, Vec<u8>)>;

#[derive(Deserialize)]
struct Fixture {
    commands: Vec<Vec<u8>>,
    /// Each store with the count of commands that it includes.
    stores: Vec<(usize, Records)>,
    /// Each task's operation as JSON, and the bytes of its request hash.
    requests: Vec<(String, Vec<u8>)>,
    /// What version 1 answered at the end of the log.
    expected_json: String,
}

const PAGE: PageRequest = PageRequest { from: None, limit: 100, reverse: true };

fn load_fixture() -> Fixture {
    postcard::from_bytes(include_bytes!("fixtures/format-1.bin")).unwrap()
}

fn replay_log(fixture: &Fixture, (command_count, records): &(usize, Records)) -> TaskState {
    let records = records.iter().rev().map(|(key, value)| (&key[..], &value[..]));
    let mut state = migration::load_task_state(records).unwrap();
    for (index, bytes) in (1..).zip(&fixture.commands).skip(*command_count) {
        let command = postcard::from_bytes::<migration::CommandV1>(bytes).unwrap();
        state.apply(LogPosition { term: 1, index }, command.into());
    }
    state
}

/// Like `assert_eq`, but `actual` may have fields that version 1 lacked.
fn assert_contains(actual: &Value, expected: &Value, path: &str) {
    match (actual, expected) {
        (Value::Object(actual), Value::Object(expected)) => {
            expected.iter().for_each(|(name, value)| {
                assert_contains(&actual[name], value, &format!("{path}.{name}"));
            })
        }
        (Value::Array(actual), Value::Array(expected)) if actual.len() == expected.len() => {
            actual
                .iter()
                .zip(expected)
                .for_each(|(left, right)| assert_contains(left, right, path));
        }
        _ => assert_eq!(actual, expected, "{path}"),
    }
}

fn build_key(uid: u8) -> IdempotencyKey {
    IdempotencyKey {
        key: [uid; 16],
        request_hash: [255 - uid; 16],
        is_generated: uid.is_multiple_of(3),
    }
}

#[test]
fn every_store_reaches_the_state_that_version_1_reached() {
    let fixture = load_fixture();
    assert!(fixture.stores.len() > 3);
    for store in &fixture.stores {
        let state = replay_log(&fixture, store);
        let batches = state.list_batches(&TaskFilter::default(), PAGE).into_page();
        assert_eq!(batches.total, batches.results.len() as u64);
        let actual = json!({
            "tasks": state.list_tasks(&TaskFilter::default(), PAGE).results,
            "batches": Vec::from_iter(batches.results.iter().map(|b| (b.uid, b.started_at, b.finished_at))),
            "keys": Vec::from_iter(state.api_keys()),
            "retention": state.retention(),
            "payloads": Vec::from_iter(state.retained_payloads()),
            "replayBatches": Vec::from_iter((0..10).filter_map(|uid| state.get_replay_batch(uid))),
            "replayTasks": Vec::from_iter(state.get_replay_tasks_from(0)),
            "voters": state.get_required_voter_sets(),
            "originals": Vec::from_iter((0..16).map(|uid| state.find_idempotent_task(&build_key(uid)).unwrap())),
        });
        let expected = serde_json::from_str(&fixture.expected_json).unwrap();
        assert_contains(&actual, &expected, &format!("store {}", store.0));
    }
}

#[test]
fn unbatched_tasks_of_version_1_get_their_own_batch_and_engine_version() {
    let fixture = load_fixture();
    for store in &fixture.stores {
        let mut state = replay_log(&fixture, store);
        let position = LogPosition { term: 2, index: 100 };
        let record = RegisterTask::new(TaskOperation::CancelTasks(Box::default()), build_key(16));
        state.apply(position, Command::RegisterTask(record.into()));
        let batches = [(); 2].map(|()| {
            state.apply(position, Command::StartBatch { timestamp: 0, engine_version: 2 });
            let batch = state.get_replay_batch(state.last_started_batch_uid().unwrap()).unwrap();
            (batch.first_task_uid..=batch.last_task_uid, batch.engine_version)
        });
        assert_eq!(batches, [(13..=15, 1), (16..=16, 2)]);
    }
}

#[test]
fn request_hashes_cover_the_same_bytes_as_in_version_1() {
    for (uid, (operation_json, expected)) in (0u8..).zip(load_fixture().requests) {
        let operation = serde_json::from_str(&operation_json).unwrap();
        let custom_metadata = (uid % 2 == 0).then(|| format!("write {uid}"));
        let payload_hash = Some(lockstep_types::Digest([200 + uid; 32]));
        let actual = migration::encode_request(&operation, &custom_metadata, payload_hash);
        assert_eq!(actual, Some(expected), "{operation_json}");
    }
}
