//! An in-process engine that applies one task per batch.

use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex};

use lockstep_index::{Engine, EngineOptions, LocalShards, Version};
use lockstep_types::*;
use serde_json::Value;
use tempfile::TempDir;

/// Returns the shards of each cluster that a test's engine has. `LOCKSTEP_TEST_PARTITIONS=1,2,5` gives
/// their sizes. Shard 0 coordinates, so it is not the only one of a cluster.
fn list_cluster_shards() -> Vec<Range<ShardId>> {
    let sizes = std::env::var("LOCKSTEP_TEST_PARTITIONS").unwrap_or_else(|_| "2".into());
    let sizes = sizes.split_terminator(',').map(|size| size.parse().unwrap());
    sizes.map(|size| if size == 1 { 1..2 } else { 0..size }).collect()
}

/// Creates a cluster below `directory`, which partitions new indexes over `shards`.
pub fn create_cluster(
    directory: &Path,
    shards: Range<ShardId>,
    options: &EngineOptions,
) -> Mutex<LocalShards> {
    let directory = directory.join(format!("cluster-{}", shards.len()));
    let options = EngineOptions { indexing_thread_count: 1, ..options.clone() };
    let mut cluster = LocalShards::create(&directory, options, shards.end).unwrap();
    cluster.default_placement = Placement::from_shards(&shards.collect()).unwrap();
    Mutex::new(cluster)
}

pub struct TestEngine {
    pub engine: Engine,
    /// They get the same tasks as `engine`.
    pub clusters: Vec<Mutex<LocalShards>>,
    /// That of the next batches.
    pub engine_version: u32,
    _temporary_directory: TempDir,
}

impl TestEngine {
    /// Opens the engine in `directory`, or in a temporary directory. In a test, the latter has
    /// clusters.
    pub fn open(directory: Option<&Path>) -> Self {
        Self::with_options(directory, EngineOptions::default())
    }

    pub fn with_options(directory: Option<&Path>, options: EngineOptions) -> Self {
        let temporary_directory = tempfile::tempdir().unwrap();
        let layouts =
            list_cluster_shards().into_iter().filter(|_| cfg!(test) && directory.is_none());
        let create_cluster = |shards| create_cluster(temporary_directory.path(), shards, &options);
        let clusters = layouts.map(create_cluster).collect();
        let engine =
            Engine::open(directory.unwrap_or(&temporary_directory.path().join("node")), options)
                .unwrap();
        engine.load_committed_state().unwrap();
        Self {
            engine,
            clusters,
            engine_version: ENGINE_VERSION,
            _temporary_directory: temporary_directory,
        }
    }

    pub fn get_version(&self) -> Arc<Version> {
        self.engine.get_version().unwrap()
    }

    /// Panics if the task fails.
    pub fn apply_task(&self, operation: IndexOperation, payload: impl Into<Vec<u8>>) {
        let payload = payload.into();
        let uid = self.get_version().position.map_or(0, |position| position.task_uid + 1);
        let payload = VerifiedPayload {
            hash: Digest(blake3::hash(&payload).into()),
            bytes: Arc::new(payload),
        };
        let task =
            TaskInput { uid, enqueued_at: uid, operation: Some(operation), payload: Some(payload) };
        let batch = BatchInput { uid, engine_version: self.engine_version, tasks: vec![task] };
        assert_eq!(self.engine.apply_batch(&batch).unwrap().outcomes[0].error, None);
        for cluster in &self.clusters {
            let decision = cluster.lock().unwrap().apply_batch(&batch).unwrap();
            assert_eq!(decision.result.outcomes[0].error, None);
        }
    }

    pub fn update_settings(&self, index_uid: &str, settings: &Value) {
        let operation = IndexOperation::UpdateSettings {
            index_uid: index_uid.into(),
            allow_index_creation: true,
        };
        self.apply_task(operation, settings.to_string());
    }

    /// `documents` is a JSON array of objects with the primary key `id`.
    pub fn write_documents(
        &self,
        index_uid: &str,
        method: WriteMethod,
        documents: impl Into<Vec<u8>>,
    ) {
        let operation = IndexOperation::WriteDocuments {
            index_uid: index_uid.into(),
            method,
            format: DocumentFormat::Json,
            primary_key: Some("id".into()),
            skip_creation: method == WriteMethod::Update,
            allow_index_creation: true,
            full_feed: None,
            version: None,
        };
        self.apply_task(operation, documents);
    }

    /// `ids` is a JSON array.
    pub fn delete_documents(&self, index_uid: &str, ids: impl Into<Vec<u8>>) {
        self.apply_task(
            IndexOperation::DeleteDocumentsById { index_uid: index_uid.into(), version: None },
            ids,
        );
    }
}
