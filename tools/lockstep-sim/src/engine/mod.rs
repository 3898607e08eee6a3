//! A model of the index engine on the simulated disk.
//!
//! Its state is one [`Record`] for each applied task, so the loss, repetition or reordering of a
//! task, or a wrong payload or timestamp, changes both the state and its digest. Records are
//! stored in content-addressed files, which makes snapshot transfers incremental.

mod controls;
mod faults;
mod files;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::{Arc, Weak};

pub use faults::{IndexFault, PreparationFault, ReadFault};
pub use files::find_durable_checkpoint;
use files::{
    FALLBACK_PATH, MANIFEST_PATH, decode_manifest, encode_manifest, get_download_path,
    get_file_path,
};
use lockstep_runtime::{Disk, OpenMode, PageErrorCounter};
use lockstep_types::{
    ApiError, AppliedPosition, BatchDecision, BatchInput, BatchResult, BatchUid, Checkpoint,
    Digest, EngineError, ErrorCode, IndexEngine, IndexFile, IndexOperation, PrefixStatus,
    ShardContext, ShardId, ShardReport, TaskOutcome, UploadPrefix, Verdict, VerifiedPayload,
    WriteSet,
};
use parking_lot::Mutex;

use crate::config::INDEX_DIRECTORY;
use crate::environment::SimulatedDisk;
use crate::model_data::{
    INVALID_INDEX, PANICKING_INDEX, Record, VALID_INDEX, compute_hash, encode_value,
    parse_document_id,
};
use crate::shard_model::{ShardState, combine_reports};

const RECORDS_PER_FILE: usize = 16;

/// A published index state. The index of a record is its task uid.
#[derive(Clone, Default)]
pub struct Version {
    pub position: Option<AppliedPosition>,
    pub records: Vec<Record>,
    /// `None` before the first split.
    pub shard_state: Option<ShardState>,
}

impl Version {
    fn get_shard_state(&self) -> ShardState {
        let create_state = || ShardState::from_unsharded(self.position, VALID_INDEX);
        self.shard_state.clone().unwrap_or_else(create_state)
    }
}

pub struct ModelEngine {
    disk: SimulatedDisk,
    state: Mutex<EngineState>,
}

#[derive(Default)]
struct EngineState {
    version: Option<Arc<Version>>,
    staged_versions: VecDeque<Arc<Version>>,
    max_published_task_count: u64,
    committed: Option<Arc<Checkpoint>>,
    fallback: Option<Arc<Checkpoint>>,
    live_checkpoints: Vec<Weak<Checkpoint>>,
    transfer_target: Vec<IndexFile>,
    has_installed_snapshot: bool,
    /// The intact checkpoint that `withdraw_state` has deleted, until the checker has seen it.
    deleted_checkpoint: Option<AppliedPosition>,
    /// Runs once, when a checkpoint is installed and the replica has yet to learn of it.
    installation_hook: Option<Box<dyn FnOnce() + Send>>,
    /// Replaces the content of the next record, as a memory error would.
    wrong_content: Option<Digest>,
    read_fault: Option<ReadFault>,
    index_fault: Option<IndexFault>,
    panic_count: u64,
    load_count: u64,
    preparation_fault: Option<PreparationFault>,
    /// Makes every batch fail with a local error.
    is_stalled: bool,
    are_large_merges_deferred: bool,
    /// The payload hashes of the preparations that were not discarded.
    preparations: BTreeSet<Digest>,
    /// The number of published tasks at the start of each preparation.
    preparation_task_counts: Vec<usize>,
    /// The least result of `estimate_task_bytes`.
    min_task_bytes: u64,
    /// By upload id, the sizes of the prepared prefixes that were not discarded.
    prefix_sizes: BTreeMap<u128, usize>,
}

impl ModelEngine {
    pub fn new(disk: SimulatedDisk) -> Self {
        disk.create_directory(Path::new(INDEX_DIRECTORY)).expect("directories need no space");
        Self { disk, state: Mutex::default() }
    }

    pub fn get_version(&self) -> Option<Arc<Version>> {
        self.state.lock().version.clone()
    }

    fn unload_state(&self) {
        let state = &mut *self.state.lock();
        (state.version, state.committed) = (None, None);
        state.staged_versions.clear();
    }

    fn get_newest_version(&self) -> Option<Arc<Version>> {
        let state = self.state.lock();
        state.staged_versions.back().or(state.version.as_ref()).cloned()
    }

    fn reset_version(&self, version: Version) {
        self.state.lock().staged_versions.clear();
        self.publish_version(Arc::new(version));
    }

    fn publish_version(&self, version: Arc<Version>) {
        let state = &mut *self.state.lock();
        state.max_published_task_count =
            state.max_published_task_count.max(version.records.len() as u64);
        state.version = Some(version);
    }

    fn read_records(&self, file: IndexFile) -> Result<Vec<Record>, EngineError> {
        if self.has_index_fault(IndexFault::UnreadableFiles) {
            return Err(io::Error::other("the file is unreadable").into());
        }
        match self.disk.read_file(&get_file_path(file)) {
            Ok(content) if compute_hash(&content) == file.hash => {
                Ok(postcard::from_bytes(&content).expect("the hash matches"))
            }
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Err(EngineError::Corrupt(format!("file {} is missing or corrupt", file.hash))),
        }
    }

    fn read_version(&self, checkpoint: &Checkpoint) -> Result<Version, EngineError> {
        let files = checkpoint.files.iter().map(|file| self.read_records(*file));
        let records = files.collect::<Result<Vec<_>, _>>()?.concat();
        let shard_state = postcard::from_bytes(&checkpoint.manifest).ok();
        Ok(Version { position: Some(checkpoint.position), records, shard_state })
    }

    /// Returns the version to which `batch` applies, unless a fault prevents that.
    fn begin_batch(&self, batch: &BatchInput) -> Result<Arc<Version>, EngineError> {
        if self.state.lock().is_stalled {
            return Err(io::Error::other("the engine is stalled").into());
        }
        if self.has_index_fault(IndexFault::CorruptBatches) {
            return Err(EngineError::Corrupt("model".into()));
        }
        if self.has_index_fault(IndexFault::PanickingBatches) {
            self.state.lock().panic_count += 1;
            return Err(EngineError::Bug("model".into()));
        }
        let version = self.get_newest_version().expect("I3: a batch is applied without a version");
        let expected_uid = version.position.map_or(0, |position| position.batch_uid + 1);
        assert_eq!(batch.uid, expected_uid, "I3: a batch is applied out of order");
        let task_uids = batch.tasks.iter().map(|task| task.uid);
        let expected_uids = (version.records.len() as u64..).take(batch.tasks.len());
        assert!(task_uids.eq(expected_uids), "I3: a task is applied out of order");
        Ok(version)
    }

    fn take_wrong_content(&self) -> Option<Digest> {
        self.state.lock().wrong_content.take()
    }

    fn get_size(&self, path: &Path) -> io::Result<u64> {
        self.disk.open_file(path, OpenMode::Read)?.get_size()
    }

    fn track_checkpoint(&self, checkpoint: Checkpoint) -> Arc<Checkpoint> {
        let checkpoint = Arc::new(checkpoint);
        self.state.lock().live_checkpoints.push(Arc::downgrade(&checkpoint));
        checkpoint
    }

    fn delete_unreferenced_files(&self) -> Result<(), EngineError> {
        let mut state = self.state.lock();
        state.live_checkpoints.retain(|checkpoint| checkpoint.strong_count() > 0);
        let live = state.live_checkpoints.iter().filter_map(Weak::upgrade);
        let live = live.chain(state.fallback.clone());
        let files = live.flat_map(|live| live.files.clone()).chain(state.transfer_target.clone());
        let referenced: BTreeSet<_> = files.map(get_file_path).collect();
        for name in self.disk.list_directory(Path::new(INDEX_DIRECTORY))? {
            let path = Path::new(INDEX_DIRECTORY).join(name);
            let is_manifest = [MANIFEST_PATH, FALLBACK_PATH].map(Path::new).contains(&&*path);
            if !is_manifest && !referenced.contains(&path.with_extension("")) {
                self.disk.remove_file(&path)?;
            }
        }
        Ok(())
    }
}

impl IndexEngine for ModelEngine {
    fn load_committed_state(&self) -> Result<Option<AppliedPosition>, EngineError> {
        self.unload_state();
        self.state.lock().load_count += 1;
        if self.has_index_fault(IndexFault::NewerFormat) {
            return Err(EngineError::Unsupported("the checkpoint has a newer format".into()));
        }
        let fallback = self.disk.read_file(Path::new(FALLBACK_PATH)).unwrap_or_default();
        self.state.lock().fallback = decode_manifest(&fallback).ok().map(Arc::new);
        let manifest = match self.disk.read_file(Path::new(MANIFEST_PATH)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.reset_version(Version::default());
                return Ok(None);
            }
            result => result?,
        };
        // The previous process may have crashed between renaming the manifest and syncing that.
        // Like the real engine, it loads its checkpoint while fsync fails.
        let result = self.disk.sync_directory(Path::new(INDEX_DIRECTORY));
        if self.disk.lock_image().get_durable_content(MANIFEST_PATH) != Some(&manifest[..]) {
            result?;
        }
        let checkpoint = self.track_checkpoint(decode_manifest(&manifest)?);
        self.state.lock().committed = Some(checkpoint.clone());
        self.reset_version(self.read_version(&checkpoint)?);
        Ok(Some(checkpoint.position))
    }

    fn prepare_task(
        &self,
        _: &IndexOperation,
        payload: &VerifiedPayload,
    ) -> Result<(), EngineError> {
        let mut state = self.state.lock();
        match state.preparation_fault {
            Some(PreparationFault::DiskFull) => {
                return Err(io::Error::from(ErrorKind::StorageFull).into());
            }
            Some(PreparationFault::Bug) => return Err(EngineError::Bug("model".into())),
            Some(PreparationFault::UnreadablePage) => {
                return Ok(PageErrorCounter::default().check_count(1)?);
            }
            None => state.preparations.insert(payload.hash),
        };
        let task_count = state.version.as_ref().map_or(0, |version| version.records.len());
        state.preparation_task_counts.push(task_count);
        Ok(())
    }

    fn estimate_task_bytes(&self, _: &IndexOperation, payload: &VerifiedPayload) -> u64 {
        self.state.lock().min_task_bytes.max((*payload.bytes).as_ref().len() as u64)
    }

    fn read_write_set(
        &self,
        _: &IndexOperation,
        payload: &VerifiedPayload,
    ) -> Result<Option<WriteSet>, EngineError> {
        let document_id = parse_document_id((*payload.bytes).as_ref());
        Ok(document_id.map(|id| WriteSet::new("id".into(), vec![(id, None)])))
    }

    fn get_write_set_rules(&self, _: &IndexOperation) -> Option<lockstep_types::WriteSetRules> {
        Some(crate::model_data::create_write_set_rules())
    }

    fn has_primary_key(&self, _: &str) -> bool {
        self.get_version().is_some()
    }

    fn prepare_prefix(&self, prefix: &UploadPrefix) -> Result<PrefixStatus, EngineError> {
        let size_bytes = (*prefix.bytes).as_ref().len();
        if matches!(self.state.lock().preparation_fault, Some(PreparationFault::Bug)) {
            return Err(EngineError::Bug("model".into()));
        }
        let sizes = &mut self.state.lock().prefix_sizes;
        if sizes.keys().any(|id| *id != prefix.upload_id) {
            return Ok(PrefixStatus::Busy);
        }
        let previous_bytes = sizes.insert(prefix.upload_id, size_bytes);
        assert_eq!(previous_bytes.unwrap_or(0), prefix.previous_bytes);
        Ok(PrefixStatus::Extended)
    }

    fn discard_prefix(&self, upload_id: u128) {
        self.state.lock().prefix_sizes.remove(&upload_id);
    }

    fn discard_preparation(&self, payload_hash: Digest) {
        self.state.lock().preparations.remove(&payload_hash);
    }

    fn stage_batch(&self, batch: &BatchInput) -> Result<BatchResult, EngineError> {
        let Version { position, mut records, shard_state } =
            Version::clone(&*self.begin_batch(batch)?);
        assert!(shard_state.is_none(), "batch {} follows a split, and has no decision", batch.uid);
        let mut digest = position.map(|position| position.digest).unwrap_or_default();
        let mut outcomes = Vec::new();
        for task in &batch.tasks {
            let mut record = Record { enqueued_at: task.enqueued_at, content: None };
            let mut outcome = TaskOutcome::default();
            match (task.operation.as_ref().and_then(IndexOperation::index_uid), &task.payload) {
                (Some(PANICKING_INDEX), _) => return Err(EngineError::Bug("model".into())),
                (Some(INVALID_INDEX), _) => {
                    outcome.error = Some(ApiError::new(ErrorCode::MissingDocumentId, "model"));
                }
                (Some(_), Some(payload)) => {
                    record.content = Some(compute_hash((*payload.bytes).as_ref()));
                }
                _ => {}
            }
            record.content = self.take_wrong_content().or(record.content);
            digest = record.extend_digest(digest);
            records.push(record);
            outcomes.push(outcome);
        }
        let task_uid = records.len() as u64 - 1;
        let position = AppliedPosition { batch_uid: batch.uid, task_uid, digest };
        let version = Arc::new(Version { position: Some(position), records, shard_state: None });
        self.state.lock().staged_versions.push_back(version);
        Ok(BatchResult { position, outcomes })
    }

    fn compute_shard_batch(
        &self,
        batch: &BatchInput,
        context: &ShardContext,
    ) -> Result<ShardReport, EngineError> {
        if self.has_index_fault(IndexFault::FailingReports) {
            return Err(io::Error::from(ErrorKind::StorageFull).into());
        }
        let state = self.begin_batch(batch)?.get_shard_state();
        state.compute_report(batch, context, || self.take_wrong_content())
    }

    fn combine_reports(
        &self,
        reports: &BTreeMap<ShardId, ShardReport>,
    ) -> Result<Verdict, EngineError> {
        Ok(combine_reports(reports))
    }

    fn stage_decided_batch(
        &self,
        batch: &BatchInput,
        context: &ShardContext,
        decision: &BatchDecision,
    ) -> Result<BatchResult, EngineError> {
        let previous = self.begin_batch(batch)?;
        let mut state = previous.get_shard_state();
        let (records, result) =
            state.apply_decision(batch, context, decision, || self.take_wrong_content())?;
        self.state.lock().staged_versions.push_back(Arc::new(Version {
            position: Some(result.position),
            records: [&previous.records[..], &records].concat(),
            shard_state: Some(state),
        }));
        Ok(result)
    }

    fn publish_batches(&self, last_uid: BatchUid) {
        let is_included = |version: &mut Arc<Version>| {
            version.position.is_some_and(|at| at.batch_uid <= last_uid)
        };
        let take_next = || self.state.lock().staged_versions.pop_front_if(is_included);
        std::iter::from_fn(take_next).for_each(|version| self.publish_version(version));
    }

    fn create_checkpoint(&self) -> Result<Option<Arc<Checkpoint>>, EngineError> {
        let version = self.get_newest_version().unwrap_or_default();
        let Some(position) = version.position else { return Ok(None) };
        let mut files = Vec::new();
        for content in version.records.chunks(RECORDS_PER_FILE).map(encode_value) {
            let file = IndexFile { hash: compute_hash(&content), size_bytes: content.len() as u64 };
            if self.read_records(file).is_err() {
                self.disk.write_file_atomically(&get_file_path(file), &content)?;
            }
            files.push(file);
        }
        self.disk.sync_directory(Path::new(INDEX_DIRECTORY))?;
        let manifest = version.shard_state.as_ref().map(encode_value).unwrap_or_default();
        let shard = version.shard_state.as_ref().map_or(0, |state| state.shard);
        Ok(Some(self.track_checkpoint(Checkpoint { position, files, manifest, shard })))
    }

    fn commit_checkpoint(&self, checkpoint: &Arc<Checkpoint>) -> Result<(), EngineError> {
        self.disk.write_file_atomically(Path::new(MANIFEST_PATH), &encode_manifest(checkpoint))?;
        self.state.lock().committed = Some(checkpoint.clone());
        self.delete_unreferenced_files()
    }

    fn get_committed_checkpoint(&self) -> Option<Arc<Checkpoint>> {
        self.state.lock().committed.clone()
    }

    fn set_fallback_checkpoint(
        &self,
        checkpoint: Option<Arc<Checkpoint>>,
    ) -> Result<(), EngineError> {
        let path = Path::new(FALLBACK_PATH);
        match checkpoint.as_deref().map(encode_manifest) {
            Some(manifest) => self.disk.write_file_atomically(path, &manifest)?,
            None => self.disk.remove_file_if_present(path)?,
        }
        self.disk.sync_directory(Path::new(INDEX_DIRECTORY))?;
        self.state.lock().fallback = checkpoint;
        self.delete_unreferenced_files()
    }

    fn get_fallback_checkpoint(&self) -> Option<Arc<Checkpoint>> {
        self.state.lock().fallback.clone()
    }

    fn read_file_range(
        &self,
        file: IndexFile,
        offset: u64,
        length: usize,
    ) -> Result<Vec<u8>, EngineError> {
        if self.has_index_fault(IndexFault::UnreadableFiles) {
            return Err(io::Error::other("the file is unreadable").into());
        }
        let content = self.disk.read_file(&get_file_path(file))?;
        Ok(content.into_iter().skip(offset as usize).take(length).collect())
    }

    fn set_transfer_target(
        &self,
        checkpoint: &Checkpoint,
    ) -> Result<Vec<(IndexFile, u64)>, EngineError> {
        self.state.lock().transfer_target = checkpoint.files.clone();
        self.delete_unreferenced_files()?;
        let missing = checkpoint.files.iter().filter(|file| self.read_records(**file).is_err());
        let get_stored_bytes = |file| self.get_size(&get_download_path(file)).unwrap_or(0);
        // A download of the full size was interrupted before its verification, and starts again.
        Ok(missing.map(|file| (*file, get_stored_bytes(*file) % file.size_bytes)).collect())
    }

    fn append_to_download(
        &self,
        file: IndexFile,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), EngineError> {
        let path = get_download_path(file);
        let download = self.disk.open_file(&path, OpenMode::OpenOrCreate)?;
        if offset != download.get_size()? % file.size_bytes {
            return Err(io::Error::new(ErrorKind::InvalidInput, "wrong download offset").into());
        }
        download.set_size(offset)?;
        download.write_all_at(offset, bytes)?;
        if download.get_size()? < file.size_bytes {
            return Ok(());
        }
        if compute_hash(&self.disk.read_file(&path)?) != file.hash {
            self.disk.remove_file(&path)?;
            return Err(EngineError::Corrupt(format!("download {} has another hash", file.hash)));
        }
        download.sync_data()?;
        self.disk.rename_file(&path, &get_file_path(file))?;
        self.state.lock().index_fault.take_if(|fault| *fault == IndexFault::UnreadableFiles);
        Ok(self.disk.sync_directory(Path::new(INDEX_DIRECTORY))?)
    }

    fn install_checkpoint(&self, checkpoint: &Checkpoint) -> Result<(), EngineError> {
        let version = self.read_version(checkpoint)?;
        self.disk.sync_directory(Path::new(INDEX_DIRECTORY))?;
        self.commit_checkpoint(&self.track_checkpoint(checkpoint.clone()))?;
        self.reset_version(version);
        self.state.lock().transfer_target.clear();
        self.state.lock().has_installed_snapshot = true;
        self.state.lock().index_fault.take_if(|fault| *fault == IndexFault::WrongPostings);
        let hook = self.state.lock().installation_hook.take();
        if let Some(hook) = hook {
            hook();
        }
        Ok(())
    }

    fn withdraw_state(&self) -> Result<(), EngineError> {
        let position = find_durable_checkpoint(&self.disk.lock_image());
        self.disk.remove_file_if_present(Path::new(MANIFEST_PATH))?;
        self.state.lock().deleted_checkpoint = position;
        self.disk.sync_directory(Path::new(INDEX_DIRECTORY))?;
        self.unload_state();
        self.state.lock().live_checkpoints.clear();
        self.delete_unreferenced_files()
    }

    fn discard_copies(&self) -> Result<(), EngineError> {
        self.state.lock().transfer_target.clear();
        self.set_fallback_checkpoint(None)
    }

    fn verify_files(&self) -> Result<(), EngineError> {
        if let Some(checkpoint) = self.get_committed_checkpoint() {
            decode_manifest(&self.disk.read_file(Path::new(MANIFEST_PATH))?)?;
            self.read_version(&checkpoint)?;
        }
        Ok(())
    }

    fn scrub_state(&self) -> Result<Option<AppliedPosition>, EngineError> {
        self.verify_files()?;
        if self.has_index_fault(IndexFault::WrongDocuments) {
            return Err(EngineError::Corrupt("model".into()));
        }
        let mut position = self.get_version().and_then(|version| version.position);
        if let Some(position) =
            position.as_mut().filter(|_| self.has_index_fault(IndexFault::WrongScrubDigest))
        {
            position.digest = Digest::default();
        }
        Ok(position)
    }

    fn set_large_merges_deferred(&self, deferred: bool) {
        self.state.lock().are_large_merges_deferred = deferred;
    }
}
