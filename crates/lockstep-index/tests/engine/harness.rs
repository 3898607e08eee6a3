//! An engine in a temporary directory, and builders for its tasks.

#[path = "shard_oracle.rs"]
pub mod shard_oracle;

// Other test targets include this file by its path.
#[path = "harness/unwatched_disk.rs"]
mod unwatched_disk;

use std::sync::{Arc, Mutex};

use lockstep_index::{Engine, EngineOptions, IndexView};
use lockstep_types::*;
use serde_json::Value;

use self::shard_oracle::ShadowCluster;

pub const INDEX_UID: &str = "parts";

pub fn compute_enqueued_at(task_uid: u64) -> TimestampMicros {
    1000 + task_uid
}

#[derive(Clone, Debug)]
pub struct Task {
    pub operation: IndexOperation,
    pub payload: String,
}

impl Task {
    pub fn new(operation: IndexOperation, payload: impl ToString) -> Self {
        Self { operation, payload: payload.to_string() }
    }

    pub fn write_documents(
        method: WriteMethod,
        format: DocumentFormat,
        payload: impl ToString,
    ) -> Self {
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
        Self::new(operation, payload)
    }

    pub fn replace_documents(payload: impl ToString) -> Self {
        Self::write_documents(WriteMethod::Replace, DocumentFormat::Json, payload)
    }

    pub fn update_documents(payload: impl ToString) -> Self {
        Self::write_documents(WriteMethod::Update, DocumentFormat::Json, payload)
    }

    pub fn delete_documents(ids: impl ToString) -> Self {
        Self::new(
            IndexOperation::DeleteDocumentsById { index_uid: INDEX_UID.to_owned(), version: None },
            ids,
        )
    }

    pub fn update_settings(patch: Value) -> Self {
        let index_uid = INDEX_UID.to_owned();
        Self::new(IndexOperation::UpdateSettings { index_uid, allow_index_creation: true }, patch)
    }

    pub fn create_payload(&self) -> VerifiedPayload {
        let hash = Digest(blake3::hash(self.payload.as_bytes()).into());
        VerifiedPayload { hash, bytes: Arc::new(self.payload.clone()) }
    }
}

pub struct TestEngine {
    pub engine: Engine,
    pub directory: tempfile::TempDir,
    options: EngineOptions,
    shadow: Mutex<Option<ShadowCluster>>,
    /// Added to the time of each task.
    pub clock_offset: TimestampMicros,
    /// That of each batch.
    pub engine_version: u32,
}

impl TestEngine {
    /// An engine that merges only on request.
    pub fn new() -> Self {
        Self::with_options(EngineOptions {
            indexing_thread_count: 2,
            merges_in_background: false,
            ..EngineOptions::default()
        })
    }

    pub fn with_options(options: EngineOptions) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let engine = Engine::open(directory.path(), options.clone()).unwrap();
        assert_eq!(engine.load_committed_state().unwrap(), None);
        let shadow = Mutex::new(ShadowCluster::from_environment(&options));
        Self { engine, directory, options, shadow, clock_offset: 0, engine_version: ENGINE_VERSION }
    }

    /// Replaces this new engine by one that learns of no write to its files.
    pub fn without_write_events(mut self) -> Self {
        assert_eq!(self.get_position(), None);
        let disk = Arc::new(unwatched_disk::UnwatchedDisk);
        drop(self.engine);
        self.engine =
            Engine::open_on_disk(disk, self.directory.path(), self.options.clone()).unwrap();
        self.engine.load_committed_state().unwrap();
        self
    }

    /// Opens the directory again without loading its state.
    pub fn reopen(self) -> Self {
        let Self { engine, directory, options, shadow, clock_offset, engine_version } = self;
        drop(engine);
        Self {
            engine: Engine::open(directory.path(), options.clone()).unwrap(),
            directory,
            options,
            shadow,
            clock_offset,
            engine_version,
        }
    }

    pub fn get_position(&self) -> Option<AppliedPosition> {
        self.engine.get_version().unwrap().position
    }

    pub fn get_applied_count(&self) -> usize {
        self.get_position().map_or(0, |position| position.task_uid as usize + 1)
    }

    pub fn get_index(&self) -> Arc<IndexView> {
        self.engine.get_version().unwrap().indexes[INDEX_UID].clone()
    }

    pub fn run_checked_read<T>(&self, read: impl FnOnce() -> T) -> Result<T, EngineError> {
        self.engine.run_checked_read(&self.engine.get_version().unwrap(), read)
    }

    pub fn prepare_task(&self, task: &Task) {
        self.engine.prepare_task(&task.operation, &task.create_payload()).unwrap();
    }

    pub fn try_apply_batch(&self, tasks: &[Task]) -> Result<BatchResult, EngineError> {
        let batch = self.create_batch(self.get_applied_count() as u64, tasks);
        let result = self.engine.apply_batch(&batch)?;
        let mut shadow = self.shadow.lock().unwrap();
        *shadow = shadow.take().and_then(|shadow| {
            shadow.compare_batch(&batch, &result.outcomes, &*self.engine.get_version()?)
        });
        Ok(result)
    }

    /// `first_uid` is the uid of the batch and of its first task.
    pub fn create_batch(&self, first_uid: u64, tasks: &[Task]) -> BatchInput {
        let inputs = tasks.iter().zip(first_uid..).map(|(task, uid)| TaskInput {
            uid,
            enqueued_at: compute_enqueued_at(uid) + self.clock_offset,
            operation: Some(task.operation.clone()),
            payload: Some(task.create_payload()),
        });
        BatchInput { uid: first_uid, engine_version: self.engine_version, tasks: inputs.collect() }
    }

    pub fn apply_task(&self, task: Task) -> TaskOutcome {
        self.try_apply_batch(&[task]).unwrap().outcomes.remove(0)
    }

    pub fn commit_checkpoint(&self) -> Arc<Checkpoint> {
        let checkpoint = self.engine.create_checkpoint().unwrap().unwrap();
        self.engine.commit_checkpoint(&checkpoint).unwrap();
        checkpoint
    }
}

/// The JSON of the live documents, in tie-break order.
pub fn list_documents(index: &IndexView) -> Vec<String> {
    select_documents(index, |_, _| true)
}

/// The live documents whose segment index and ordinal satisfy `predicate`, in tie-break order.
pub fn select_documents(index: &IndexView, predicate: impl Fn(usize, u32) -> bool) -> Vec<String> {
    let mut documents = std::collections::BTreeMap::new();
    for (segment_index, segment) in index.segments().iter().enumerate() {
        assert!(
            (0..segment.document_count()).map(|ordinal| segment.get_sequence(ordinal)).is_sorted()
        );
        for ordinal in segment.live().iter().filter(|&ordinal| predicate(segment_index, ordinal)) {
            let document = segment.read_document(ordinal, &mut Vec::new()).to_owned();
            assert_eq!(documents.insert(segment.get_sequence(ordinal), document), None);
        }
    }
    documents.into_values().collect()
}
