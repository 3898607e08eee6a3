//! Single properties of sharded batches that generated tasks do not reach.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use lockstep_index::limits::{MAX_PARTITIONED_FIELD_COUNT, MAX_SHARDED_FIELD_NAME_BYTES};
use lockstep_index::{EngineOptions, LocalShards};
use lockstep_types::*;
use serde_json::{Value, json};

use crate::harness::shard_oracle::assert_equal_state;
use crate::harness::{INDEX_UID, Task, TestEngine};

/// Shards, and an unsharded engine that gets the same batches.
struct Cluster {
    shards: LocalShards,
    reference: TestEngine,
    _directory: tempfile::TempDir,
}

impl Cluster {
    fn new(shard_count: u32, merges_in_background: bool) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let options =
            EngineOptions { indexing_thread_count: 2, merges_in_background, ..Default::default() };
        let shards = match shard_count {
            1 => LocalShards::create_unsharded(directory.path(), options),
            _ => LocalShards::create(directory.path(), options, shard_count),
        };
        Self { shards: shards.unwrap(), reference: TestEngine::new(), _directory: directory }
    }

    fn create_batch(&self, tasks: &[Task]) -> BatchInput {
        let position = self.shards.list_versions()[0].position;
        self.reference.create_batch(position.map_or(0, |position| position.task_uid + 1), tasks)
    }

    fn create_empty_batch(&self) -> BatchInput {
        let mut batch = self.create_batch(&[]);
        let uid = batch.uid;
        batch.tasks.push(TaskInput { uid, enqueued_at: 0, operation: None, payload: None });
        batch
    }

    fn assert_equal_batch(&mut self, tasks: &[Task]) -> BatchDecision {
        let batch = self.create_batch(tasks);
        let decision = self.shards.apply_batch(&batch).unwrap();
        let expected = self.reference.engine.apply_batch(&batch).unwrap();
        assert_eq!(decision.result.outcomes, expected.outcomes);
        assert_equal_state(&self.shards, &self.reference.engine.get_version().unwrap());
        decision
    }

    /// Applies `task` to the shards only.
    fn find_error_code(&mut self, task: Task) -> Option<ErrorCode> {
        let decision = self.shards.apply_batch(&self.create_batch(&[task])).unwrap();
        decision.result.outcomes[0].error.as_ref().map(|error| error.code)
    }

    fn halve_index(&mut self) -> BatchDecision {
        self.shards.split_shard(&self.create_empty_batch(), create_halving()).unwrap()
    }

    fn apply_unsharded(&self, task: Task) {
        let batch = self.create_batch(&[task]);
        let result = self.shards.engines[0].apply_batch(&batch).unwrap();
        assert_eq!(result.outcomes[0].error, None);
        self.reference.engine.apply_batch(&batch).unwrap();
    }
}

fn create_halving() -> ShardSplit {
    let halved_indexes = BTreeSet::from([INDEX_UID.to_owned()]);
    ShardSplit { source: 0, target: 1, halved_indexes, ..Default::default() }
}

fn create_documents(ids: std::ops::Range<u32>) -> Value {
    ids.map(|id| json!({ "id": id, "name": "brake disc", "price": id })).collect()
}

/// One document for each of `numbers`, each with a field of its own.
fn create_fields(numbers: std::ops::Range<usize>, name_bytes: usize) -> Task {
    let documents = numbers.map(|id| json!({ "id": id, format!("{id:0name_bytes$}"): 1 }));
    Task::replace_documents(Value::from_iter(documents))
}

#[test]
fn a_filter_is_charged_for_the_documents_that_its_batch_adds_to_other_partitions() {
    let cluster = &mut Cluster::new(3, false);
    cluster
        .assert_equal_batch(&[Task::update_settings(json!({ "filterableAttributes": ["name"] }))]);
    let filter = Vec::from_iter((0..2000).map(|number| format!("name CONTAINS x{number}")));
    let operation =
        IndexOperation::DeleteDocumentsByFilter { index_uid: INDEX_UID.to_owned(), version: None };
    let deletion = Task::new(operation, json!(filter.join(" AND ")));
    let documents = (0..4000).map(|id| json!({ "id": id, "text": "a ".repeat(500) }));
    let write = Task::replace_documents(Value::from_iter(documents));
    let decision = cluster.assert_equal_batch(&[deletion.clone(), write, deletion]);
    let codes = decision.result.outcomes.iter().map(|it| it.error.as_ref().map(|error| error.code));
    assert_eq!(Vec::from_iter(codes), [None, None, Some(ErrorCode::InvalidDocumentFilter)]);
}

#[test]
fn ordinary_batches_need_no_revision_and_have_small_decisions() {
    let cluster = &mut Cluster::new(4, false);
    let settings = Task::update_settings(json!({ "filterableAttributes": ["price"] }));
    cluster.assert_equal_batch(&[settings, Task::replace_documents(create_documents(0..100))]);
    let operation =
        IndexOperation::DeleteDocumentsByFilter { index_uid: INDEX_UID.to_owned(), version: None };
    cluster.assert_equal_batch(&[
        Task::update_documents(create_documents(100..101)),
        Task::delete_documents("[3]"),
        Task::new(operation, json!("price = 7 AND price != 8")),
        Task::update_documents(create_documents(101..102)),
    ]);
    assert_eq!(cluster.shards.revision_count, 0);
    for (price, max_bytes) in [(11, 0), (1100, 16)] {
        let update = Task::update_documents(json!([{ "id": 10, "price": price }]));
        assert!(cluster.assert_equal_batch(&[update]).metadata_changes.len() <= max_bytes);
    }
}

#[test]
fn the_field_limit_of_a_partitioned_index_counts_all_partitions() {
    let cluster = &mut Cluster::new(3, false);
    cluster.assert_equal_batch(&[create_fields(1..MAX_PARTITIONED_FIELD_COUNT, 8)]);
    let code = cluster.find_error_code(create_fields(0..1, 8));
    assert_eq!(code, Some(ErrorCode::DocumentFieldsLimitReached));
    assert_equal_state(&cluster.shards, &cluster.reference.engine.get_version().unwrap());
}

#[test]
fn an_index_with_too_many_fields_stays_writable_after_it_is_halved() {
    let cluster = &mut Cluster::new(1, false);
    cluster.apply_unsharded(create_fields(1..MAX_PARTITIONED_FIELD_COUNT + 10, 8));
    cluster.halve_index();
    cluster.assert_equal_batch(&[Task::delete_documents("[1]"), create_fields(2..20, 8)]);
    let code = cluster.find_error_code(create_fields(0..1, 8));
    assert_eq!(code, Some(ErrorCode::DocumentFieldsLimitReached));
}

#[test]
fn the_names_of_fields_are_limited_in_whole_and_in_partitioned_indexes() {
    for shards in [BTreeSet::from([1]), BTreeSet::from([0, 1])] {
        let cluster = &mut Cluster::new(2, false);
        cluster.shards.default_placement = Placement::from_shards(&shards).unwrap();
        let count = MAX_SHARDED_FIELD_NAME_BYTES / 1000;
        let decision = cluster.assert_equal_batch(&[create_fields(0..count, 1000)]);
        assert_eq!(decision.result.outcomes[0].error, None);
        let code = cluster.find_error_code(create_fields(count..count + 1, 1000));
        assert_eq!(code, Some(ErrorCode::DocumentFieldsLimitReached));
        assert_equal_state(&cluster.shards, &cluster.reference.engine.get_version().unwrap());
    }
}

#[test]
fn halving_an_index_of_cluster_version_2_reads_the_kind_of_its_versions_in_all_documents() {
    let cluster = &mut Cluster::new(1, false);
    cluster.reference.engine_version = 2;
    cluster.apply_unsharded(Task::replace_documents(create_documents(0..1000)));
    cluster.apply_unsharded(Task::replace_documents(json!([{ "id": 1000, "revision": 5 }])));
    cluster.apply_unsharded(Task::update_settings(json!({ "versionAttribute": "revision" })));
    cluster.reference.engine_version = ENGINE_VERSION;
    cluster.halve_index();
    let row = json!([{ "id": 1, "revision": "1970-01-01T00:00:00Z" }]);
    let tasks = [Task::update_documents(row), Task::update_documents(create_documents(0..9))];
    assert!(cluster.assert_equal_batch(&tasks).result.outcomes[0].error.is_some());
}

#[test]
fn a_partitioned_index_refuses_restored_versions() {
    let cluster = &mut Cluster::new(2, false);
    cluster.assert_equal_batch(&[Task::update_settings(json!({ "versionAttribute": "revision" }))]);
    let payload = cluster.reference.get_index().export_versions(1).next().unwrap();
    let operation = IndexOperation::RestoreVersions { index_uid: INDEX_UID.to_owned() };
    let task = Task::new(operation, String::from_utf8(payload).unwrap());
    assert_eq!(cluster.find_error_code(task), Some(ErrorCode::FeatureNotSupported));
}

#[test]
fn an_engine_refuses_the_batch_of_another_shard_or_placement() {
    let cluster = &mut Cluster::new(2, false);
    cluster.assert_equal_batch(&[Task::replace_documents(create_documents(0..9))]);
    let batch = cluster.create_batch(&[Task::delete_documents("[1]")]);
    let (engine, context) = (&cluster.shards.engines[0], cluster.shards.create_context(&batch));
    let placements = BTreeMap::from([(INDEX_UID.to_owned(), Placement::from_shard(0))]);
    for context in
        [ShardContext { shard: 1, ..context.clone() }, ShardContext { placements, ..context }]
    {
        let result = engine.compute_shard_batch(&batch, &context);
        assert!(matches!(result, Err(EngineError::Corrupt(_))), "{result:?}");
    }
    assert!(matches!(engine.stage_batch(&batch), Err(EngineError::Corrupt(_))));
}

#[test]
fn a_batch_without_an_operation_keeps_the_digest() {
    let cluster = &mut Cluster::new(2, false);
    let old = cluster.assert_equal_batch(&[Task::replace_documents(create_documents(0..9))]);
    let batch = cluster.create_empty_batch();
    let position =
        AppliedPosition { batch_uid: batch.uid, task_uid: batch.uid, ..old.result.position };
    let decision = BatchDecision {
        result: BatchResult { position, outcomes: vec![TaskOutcome::default()] },
        shard_digests: BTreeMap::new(),
        placements: BTreeMap::new(),
        shard_bytes: BTreeMap::new(),
        metadata_changes: Vec::new(),
    };
    cluster.shards.publish_decision(&batch, &ShardContext::default(), &decision).unwrap();
    assert_eq!(cluster.shards.list_versions()[1].position, Some(position));
}

#[test]
fn only_a_sharded_engine_keeps_replaced_versions() {
    let cluster = &mut Cluster::new(2, false);
    for id in 0..3 {
        cluster.assert_equal_batch(&[Task::replace_documents(create_documents(id..id + 1))]);
    }
    let engine = &cluster.shards.engines[1];
    for uid in 0..3 {
        let version = engine.get_version_at(uid).unwrap();
        assert_eq!(version.indexes[INDEX_UID].get_global_totals().document_count, uid + 1);
    }
    assert_eq!(engine.get_version_at(3).err(), Some(Some(0..=2)));
    assert_eq!(cluster.reference.engine.get_version_at(1).err(), Some(Some(2..=2)));
}

#[test]
fn merges_wait_for_the_decision_on_a_computed_batch_and_run_between_batches() {
    let cluster = &mut Cluster::new(2, true);
    let (start, mut id, mut merge_count) = (Instant::now(), 0, 0);
    while merge_count < 10 {
        assert!(start.elapsed() < Duration::from_secs(120), "the batches starve the merges");
        let batch = cluster.create_batch(&[Task::replace_documents(create_documents(id..id + 20))]);
        let mut context = cluster.shards.create_context(&batch);
        let decision = cluster.shards.decide_batch(&batch, &mut context).unwrap();
        let base = cluster.shards.list_versions().remove(0);
        std::thread::sleep(Duration::from_millis(10));
        assert!(Arc::ptr_eq(&base, &cluster.shards.list_versions()[0]));
        cluster.shards.publish_decision(&batch, &context, &decision).unwrap();
        let segment_count = base.indexes.get(INDEX_UID).map_or(0, |index| index.segments().len());
        merge_count = id as usize / 20 - segment_count;
        id += 20;
    }
}

#[test]
fn an_extracted_index_continues_like_an_unsharded_one() {
    let cluster = &mut Cluster::new(2, false);
    cluster.shards.default_placement = Placement::from_shard(1);
    cluster.assert_equal_batch(&[Task::replace_documents(create_documents(0..9))]);
    let batch = cluster.create_batch(&[Task::delete_documents("[1]")]);
    assert!(!cluster.shards.engines[0].extract_whole_index(INDEX_UID));
    let engine = &cluster.shards.engines[1];
    assert!(engine.extract_whole_index(INDEX_UID));
    assert_eq!(engine.get_version().unwrap().position, cluster.reference.get_position());
    let expected = cluster.reference.engine.apply_batch(&batch).unwrap();
    assert_eq!(engine.apply_batch(&batch).unwrap(), expected);
}

#[test]
fn a_prepared_halving_follows_later_patches_deletions_and_rewrites() {
    let decisions = [false, true].map(|prepares| {
        let cluster = &mut Cluster::new(1, false);
        cluster.apply_unsharded(Task::update_settings(json!({ "searchableAttributes": ["name"] })));
        cluster.apply_unsharded(Task::replace_documents(create_documents(0..200)));
        if prepares {
            cluster.shards.engines[0].prepare_split(&create_halving(), 0).unwrap();
        }
        let patches = (0..20).map(|id| json!({ "id": id, "price": 123_456, "stock": 1 }));
        cluster.apply_unsharded(Task::update_documents(Value::from_iter(patches)));
        let rewrites = (15..30).map(|id| json!({ "id": id, "name": "valve" }));
        cluster.apply_unsharded(Task::update_documents(Value::from_iter(rewrites)));
        cluster.apply_unsharded(Task::delete_documents(json!([1, 2, 3, 4, 40, 41, 42, 43])));
        cluster.halve_index()
    });
    assert_eq!(decisions[0], decisions[1]);
}

#[test]
fn a_new_version_attribute_takes_its_kind_from_the_oldest_document_of_all_partitions() {
    for oldest_id in 0..8 {
        let cluster = &mut Cluster::new(3, false);
        let times = (10..30).map(|id| json!({ "id": id, "revision": "1970-01-01T00:00:00Z" }));
        cluster.assert_equal_batch(&[
            Task::replace_documents(json!([{ "id": oldest_id, "revision": 1 }])),
            Task::replace_documents(Value::from_iter(times)),
            Task::update_settings(json!({ "versionAttribute": "revision" })),
        ]);
    }
}

#[test]
fn many_tasks_that_each_fail_on_one_partition_need_one_revision() {
    let cluster = &mut Cluster::new(3, false);
    cluster.assert_equal_batch(&[Task::replace_documents(create_documents(0..100))]);
    let create_update = |id: u32| {
        Task::update_documents(json!([{ "id": id, (["price", "Price"][id as usize % 2]): 1 }]))
    };
    let decision = cluster.assert_equal_batch(&Vec::from_iter((0..100).map(create_update)));
    assert_eq!(decision.result.outcomes.iter().filter(|it| it.error.is_some()).count(), 50);
    assert_eq!(cluster.shards.revision_count, 1);
}
