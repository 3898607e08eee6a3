//! Compares the shards of a cluster with an unsharded engine that has applied the same tasks.

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_index::{Change, ChangePosition, EngineOptions, IndexView, LocalShards, Version};
use lockstep_types::{
    ApiError, BatchInput, ENGINE_VERSION, ErrorCode, IndexOperation, TaskInput, TaskOutcome,
};
use serde_json::Value;

/// The JSON of the live documents of all `views`, by sequence.
fn collect_documents(views: &[&IndexView]) -> BTreeMap<u64, String> {
    let mut documents = BTreeMap::new();
    for segment in views.iter().flat_map(|index| index.segments()) {
        for ordinal in segment.live().iter() {
            let document = segment.read_document(ordinal, &mut Vec::new()).to_owned();
            assert_eq!(documents.insert(segment.get_sequence(ordinal), document), None);
        }
    }
    documents
}

/// The floors, stamps and histories of all `views`, and the versions of the index, which are equal.
fn collect_versions(views: &[&IndexView]) -> BTreeMap<(String, String), Value> {
    let mut entries = BTreeMap::new();
    for &index in views {
        let suspended = index.create_suspended_versions_view();
        for payload in suspended.as_ref().unwrap_or(index).export_versions(u64::MAX) {
            let tables: BTreeMap<
                String,
                Option<BTreeMap<String, Box<serde_json::value::RawValue>>>,
            > = serde_json::from_slice(&payload).unwrap();
            for (table, rows) in tables {
                for (key, value) in rows.unwrap_or_default() {
                    let value = Value::from(value.get());
                    let old = entries.insert((table.clone(), key), value.clone());
                    assert!(old.is_none_or(|old| table == "index" && old == value), "{table}");
                }
            }
        }
    }
    entries
}

/// Reads the changes from the task `first_uid` on, in pages that combine all `versions`.
pub fn read_changes(versions: &[Arc<Version>], first_uid: u64, page_length: usize) -> Vec<Change> {
    let (mut start, mut changes) = (ChangePosition::from_task(first_uid), Vec::new());
    let end = ChangePosition::from_task(versions[0].position.map_or(0, |it| it.task_uid + 1));
    while start < end {
        let read_page = |version: &Arc<Version>| {
            version.changes.read_page(start..end, page_length, |_| true).unwrap()
        };
        let mut page = read_page(&versions[0]);
        versions[1..].iter().for_each(|version| page.merge_page(read_page(version), page_length));
        assert!(page.changes.len() <= page_length && page.end > start);
        start = page.end;
        changes.extend(page.changes);
    }
    changes
}

pub fn assert_equal_state(shards: &LocalShards, expected: &Version) {
    let versions = shards.list_versions();
    let first_uid = expected.position.map_or(0, |position| position.task_uid.saturating_sub(8));
    let expected_changes = read_changes(&[Arc::new(expected.clone())], first_uid, 1000);
    assert_eq!(read_changes(&versions, first_uid, 37), expected_changes);
    for (shard, version) in (0..).zip(&versions) {
        assert_eq!(version.position, versions[0].position);
        assert!(version.indexes.keys().eq(expected.indexes.keys()));
        for (uid, index) in &version.indexes {
            let expected = &expected.indexes[uid];
            assert_eq!(index.get_placement(), versions[0].indexes[uid].get_placement());
            assert_eq!(index.settings(), expected.settings());
            assert_eq!(
                (index.primary_key(), index.created_at(), index.updated_at()),
                (expected.primary_key(), expected.created_at(), expected.updated_at())
            );
            assert_eq!(index.get_global_totals(), expected.get_global_totals());
            assert_eq!(index.field_distribution(), expected.field_distribution());
            for document in collect_documents(&[index]).values() {
                let id =
                    lockstep_index::extract_document_id(document, index.primary_key().unwrap());
                let id = lockstep_index::unescape_string(id.unwrap());
                assert_eq!(index.find_document_shard(&id).unwrap_or(0), shard, "{document}");
            }
        }
    }
    for (uid, expected) in &expected.indexes {
        let partitions = shards.list_partitions(uid);
        let partitions = Vec::from_iter(partitions.iter().map(AsRef::as_ref));
        let is_replicated = partitions[0].get_placement().is_some_and(|it| it.is_replicated());
        for partitions in partitions.chunks(if is_replicated { 1 } else { usize::MAX }) {
            assert_eq!(collect_documents(partitions), collect_documents(&[expected]));
            assert_eq!(collect_versions(partitions), collect_versions(&[expected]));
        }
    }
}

/// Splits `tasks` so that each change of the list of indexes is alone in its batch.
pub fn split_into_batches(tasks: &[TaskInput]) -> impl Iterator<Item = BatchInput> {
    let is_alone =
        |task: &TaskInput| task.operation.as_ref().is_some_and(IndexOperation::changes_index_list);
    tasks.chunk_by(move |left, right| !is_alone(left) && !is_alone(right)).map(|tasks| BatchInput {
        uid: tasks[0].uid,
        engine_version: ENGINE_VERSION,
        tasks: tasks.to_vec(),
    })
}

/// Repeats the batches of a test on partitions. `LOCKSTEP_TEST_PARTITION_COUNT` adds one to every
/// test engine.
pub struct ShadowCluster {
    shards: LocalShards,
    next_task_uid: u64,
    _directory: tempfile::TempDir,
}

impl ShadowCluster {
    pub fn from_environment(options: &EngineOptions) -> Option<Self> {
        let partition_count = std::env::var("LOCKSTEP_TEST_PARTITION_COUNT").ok()?.parse().unwrap();
        let directory = tempfile::tempdir().unwrap();
        let shards =
            LocalShards::create(directory.path(), options.clone(), partition_count).unwrap();
        Some(Self { shards, next_task_uid: 0, _directory: directory })
    }

    /// Returns `None` if `batch` exceeds the limits of partitions, or the test has changed the state otherwise.
    pub fn compare_batch(
        mut self,
        batch: &BatchInput,
        expected_outcomes: &[TaskOutcome],
        expected: &Version,
    ) -> Option<Self> {
        let restores_versions = |task: &TaskInput| {
            matches!(task.operation, Some(IndexOperation::RestoreVersions { .. }))
        };
        if batch.engine_version != ENGINE_VERSION
            || batch.tasks[0].uid != self.next_task_uid
            || batch.tasks.iter().any(restores_versions)
        {
            return None;
        }
        let batches = split_into_batches(&batch.tasks);
        let outcomes = batches.flat_map(|it| self.shards.apply_batch(&it).unwrap().result.outcomes);
        let outcomes = Vec::from_iter(outcomes);
        let is_field_limit = |error: &ApiError| error.code == ErrorCode::DocumentFieldsLimitReached;
        if outcomes.iter().filter_map(|outcome| outcome.error.as_ref()).any(is_field_limit) {
            return None;
        }
        assert_eq!(outcomes, expected_outcomes);
        assert_equal_state(&self.shards, expected);
        self.next_task_uid += batch.tasks.len() as u64;
        Some(self)
    }
}
