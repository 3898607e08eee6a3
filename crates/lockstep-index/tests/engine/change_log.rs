//! The change log: its agreement with the model, its retention and its checksums.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_index::{Change, ChangeKind, ChangePosition, EngineOptions, Version};
use lockstep_types::{EngineError, IndexEngine, IndexOperation};
use serde_json::{Value, json};

use crate::harness::shard_oracle::read_changes;
use crate::harness::{Task, TestEngine};
use crate::model::{Model, get_id};

/// Asserts that `changes` name exactly the documents in which the two models differ.
pub fn assert_changes_equal_difference(changes: &[Change], task: &Task, models: [&Model; 2]) {
    let [old, new] = models.map(|model| {
        let documents = model.indexes.iter().flat_map(|(uid, index)| {
            index.documents.iter().map(move |it| ((&**uid, get_id(&it["id"])), it.to_string()))
        });
        BTreeMap::from_iter(documents)
    });
    let (mut reset_uids, mut actual) = (BTreeSet::new(), Vec::new());
    for Change(_, index_uid, kind) in changes {
        match kind {
            ChangeKind::Reset => _ = reset_uids.insert(&**index_uid),
            ChangeKind::Updated(id) => actual.push(((&**index_uid, id.to_string()), true)),
            ChangeKind::Deleted(id) => actual.push(((&**index_uid, id.to_string()), false)),
        }
    }
    actual.sort();
    let keys = BTreeSet::from_iter(old.keys().chain(new.keys()));
    let differs = |key: &&(&str, String)| old.get(key) != new.get(key);
    let keys = keys.into_iter().filter(differs).filter(|key| !reset_uids.contains(key.0));
    let expected = Vec::from_iter(keys.map(|key| (key.clone(), new.contains_key(key))));
    assert_eq!(actual, expected, "{:?} {}", task.operation, task.payload.trim());
    assert!(reset_uids.is_empty() || !IndexOperation::changes_documents(&task.operation));
}

fn create_engine(change_log_bytes: u64) -> TestEngine {
    TestEngine::with_options(EngineOptions { change_log_bytes, ..EngineOptions::default() })
}

/// The ids share no long prefix.
fn generate_documents(numbers: std::ops::Range<u64>) -> Value {
    numbers
        .map(|it| json!({"id": format!("{:x}", it.wrapping_mul(0x9e37_79b9_7f4a_7c15))}))
        .collect()
}

fn count_changes(version: &Version, first_task_uid: u64) -> Option<usize> {
    let range = ChangePosition::from_task(first_task_uid)..ChangePosition::from_task(u64::MAX);
    version.changes.read_page(range, usize::MAX, |_| true).map(|page| page.changes.len())
}

#[test]
fn log_keeps_at_least_its_budget_and_refuses_older_positions() {
    let engine = create_engine(300_000);
    engine.apply_task(Task::replace_documents(generate_documents(0..30_000)));
    for uid in 1..=40 {
        let first_number = 30_000 + uid * 1000;
        engine.apply_task(Task::replace_documents(generate_documents(
            first_number..first_number + 1000,
        )));
        let version = engine.engine.get_version().unwrap();
        let stats = version.changes.get_stats();
        assert!(uid > 10 || count_changes(&version, 0) == Some(30_000 + uid as usize * 1000));
        assert!(
            stats.byte_count >= 300_000 && (uid < 20 || stats.byte_count < 300_000 + (128 << 10))
        );
    }
    engine.commit_checkpoint();
    let engine = engine.reopen();
    engine.engine.load_committed_state().unwrap();
    let version = engine.engine.get_version().unwrap();
    let first_uid = version.changes.get_stats().first_task_uid;
    assert_eq!(count_changes(&version, first_uid), Some((41 - first_uid as usize) * 1000));
    assert_eq!(count_changes(&version, first_uid - 1), None);
    assert_eq!(read_changes(&[version], first_uid, 777).len(), (41 - first_uid as usize) * 1000);
}

#[test]
fn changes_expire_a_day_after_their_task() {
    let mut engine = create_engine(u64::MAX);
    for hour in (0..=30).step_by(2) {
        engine.clock_offset = hour * 3_599_000_000;
        engine.apply_task(Task::replace_documents(generate_documents(hour..hour + 1)));
    }
    let version = engine.engine.get_version().unwrap();
    assert_eq!((count_changes(&version, 2), count_changes(&version, 3)), (None, Some(13)));
}

#[test]
fn every_damaged_byte_of_the_log_fails_a_read() {
    let engine = create_engine(u64::MAX);
    engine.apply_task(Task::replace_documents(json!([{"id": "recalled"}, {"id": "replacement"}])));
    engine.commit_checkpoint();
    let version = engine.engine.get_version().unwrap();
    let paths = std::fs::read_dir(engine.directory.path()).unwrap().map(|it| it.unwrap().path());
    let [path] =
        &Vec::from_iter(paths.filter(|it| it.extension().is_some_and(|it| it == "index")))[..]
    else {
        panic!("the checkpoint has one pack");
    };
    // The log is the last section of the pack.
    let (bytes, file) =
        (std::fs::read(path).unwrap(), std::fs::File::options().write(true).open(path).unwrap());
    let log_bytes = version.changes.get_stats().byte_count as usize;
    for (offset, &byte) in bytes.iter().enumerate().rev().take(log_bytes) {
        let write_byte = |byte| std::os::unix::fs::FileExt::write_at(&file, &[byte], offset as u64);
        write_byte(byte ^ 1).unwrap();
        let result = lockstep_index::catch_failures(|| Ok(count_changes(&version, 0)));
        assert!(matches!(result, Err(EngineError::Corrupt(_))), "offset {offset}: {result:?}");
        write_byte(byte).unwrap();
    }
    assert_eq!(count_changes(&version, 0), Some(2));
}
