//! An index engine for fuzz targets.

use std::sync::Arc;

use lockstep_index::{Engine, EngineOptions, MergePolicy};
use lockstep_types::*;

pub const INDEX_UID: &str = "parts";

pub struct FuzzEngine {
    pub engine: Engine,
    _directory: tempfile::TempDir,
}

impl Default for FuzzEngine {
    fn default() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let options = EngineOptions {
            indexing_thread_count: 1,
            merges_in_background: false,
            merge_policy: MergePolicy { tail_document_count: 1, ..MergePolicy::default() },
            ..EngineOptions::default()
        };
        let engine = Engine::open(directory.path(), options).unwrap();
        engine.load_committed_state().unwrap();
        Self { engine, _directory: directory }
    }
}

impl FuzzEngine {
    /// Panics on a node-local error, which input must never cause.
    pub fn apply_task(&self, operation: IndexOperation, payload: &[u8]) -> TaskOutcome {
        let position = self.engine.get_version().unwrap().position;
        let uid = position.map_or(0, |position| position.task_uid + 1);
        let payload =
            VerifiedPayload { hash: Digest::default(), bytes: Arc::new(payload.to_vec()) };
        let task =
            TaskInput { uid, enqueued_at: 0, operation: Some(operation), payload: Some(payload) };
        let batch = BatchInput { uid, engine_version: ENGINE_VERSION, tasks: vec![task] };
        self.engine.apply_batch(&batch).unwrap().outcomes.remove(0)
    }

    pub fn update_settings(&self, patch: &[u8]) -> TaskOutcome {
        let index_uid = INDEX_UID.to_owned();
        self.apply_task(
            IndexOperation::UpdateSettings { index_uid, allow_index_creation: true },
            patch,
        )
    }

    pub fn write_documents(
        &self,
        method: WriteMethod,
        format: DocumentFormat,
        payload: &[u8],
    ) -> TaskOutcome {
        let operation = IndexOperation::WriteDocuments {
            index_uid: INDEX_UID.to_owned(),
            method,
            format,
            primary_key: None,
            skip_creation: false,
            allow_index_creation: true,
            full_feed: None,
            version: None,
        };
        self.apply_task(operation, payload)
    }
}
