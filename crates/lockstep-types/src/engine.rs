//! The interface through which the cluster drives the index state.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    BatchDecision, BatchUid, Digest, IndexOperation, ShardContext, ShardId, ShardReport,
    TaskOutcome, TaskUid, TimestampMicros, Verdict,
};

/// Immutable bytes: a memory map or a heap buffer.
pub type SharedBytes = Arc<dyn AsRef<[u8]> + Send + Sync>;

/// Payload content that was verified against `hash`.
#[derive(Clone)]
pub struct VerifiedPayload {
    pub hash: Digest,
    pub bytes: SharedBytes,
}

#[derive(Clone)]
pub struct TaskInput {
    pub uid: TaskUid,
    /// The source of an index's `createdAt` and `updatedAt`.
    pub enqueued_at: TimestampMicros,
    /// `None` for a task that changes no index. Its outcome is `TaskOutcome::default()`.
    pub operation: Option<IndexOperation>,
    pub payload: Option<VerifiedPayload>,
}

#[derive(Clone)]
pub struct BatchInput {
    pub uid: BatchUid,
    pub engine_version: u32,
    /// At least one task, with consecutive uids.
    pub tasks: Vec<TaskInput>,
}

/// Identifies the index state after one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppliedPosition {
    pub batch_uid: BatchUid,
    pub task_uid: TaskUid,
    pub digest: Digest,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchResult {
    pub position: AppliedPosition,
    /// One outcome for each task of the batch, in order.
    pub outcomes: Vec<TaskOutcome>,
}

/// An immutable index file, identified by the BLAKE3 hash of its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IndexFile {
    pub hash: Digest,
    pub size_bytes: u64,
}

/// The complete index state at a batch boundary, as a set of fsynced files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub position: AppliedPosition,
    pub files: Vec<IndexFile>,
    /// Engine-defined description of how `files` form indexes.
    pub manifest: Vec<u8>,
    /// The shard whose documents it has. The digest is equal on all shards, and so does not tell.
    #[serde(default, skip_serializing_if = "is_first_shard")]
    pub shard: ShardId,
}

fn is_first_shard(shard: &ShardId) -> bool {
    *shard == 0
}

/// A node-local failure. Never a task outcome: the replica retries or restores.
#[derive(Debug, thiserror::Error)]
pub enum EngineError {
    #[error("index I/O failed: {0}")]
    Io(#[from] io::Error),
    /// A checksum or digest does not match.
    #[error("index state is corrupt: {0}")]
    Corrupt(String),
    /// Intact data or a batch of a newer release.
    #[error("{0}")]
    Unsupported(String),
    /// A panic or a broken invariant.
    #[error("the index engine has a bug: {0}")]
    Bug(String),
}

/// A replica prepares one payload of this size at a time, and one settings change that reindexes this
/// much JSON, which bounds its memory.
pub const MIN_BULK_INPUT_BYTES: u64 = 32 << 20;

/// The index state of one replica. Methods block and may be called from several threads, except
/// that `apply_batch`, `install_checkpoint` and `withdraw_state` never overlap each other.
///
/// A file stays on disk while a published version, the committed or the fallback checkpoint, the
/// transfer target or a live `Arc<Checkpoint>` returned by this trait refers to it.
pub trait IndexEngine: Send + Sync + 'static {
    /// Verifies and publishes the committed checkpoint, or the empty state if none was committed.
    /// Discards later batches. After an error no version is published, and every file remains, for
    /// a retry or a transfer.
    fn load_committed_state(&self) -> Result<Option<AppliedPosition>, EngineError>;

    /// Caches the expensive work of a task that is about to be registered. Changes no state.
    fn prepare_task(
        &self,
        operation: &IndexOperation,
        payload: &VerifiedPayload,
    ) -> Result<(), EngineError>;

    /// Like `prepare_task`, for a task that gives its index `placement` if it creates it.
    fn prepare_placed_task(
        &self,
        operation: &IndexOperation,
        payload: &VerifiedPayload,
        _placement: Option<&crate::Placement>,
    ) -> Result<(), EngineError> {
        self.prepare_task(operation, payload)
    }

    /// Caches work on an upload that is still arriving, for the `prepare_task` of a payload that begins
    /// with the same bytes. Changes no state. The calls for one upload do not overlap.
    fn prepare_prefix(
        &self,
        _prefix: &crate::UploadPrefix,
    ) -> Result<crate::PrefixStatus, EngineError> {
        Ok(crate::PrefixStatus::Ended)
    }

    /// Releases the work of `prepare_prefix`, unless a preparation has taken it.
    fn discard_prefix(&self, _upload_id: u128) {}

    /// Finds the documents that `shard` drops when `split` halves indexes, so that its batch need
    /// not. Changes no state. A repeated call reads only the documents that have changed since.
    fn prepare_split(
        &self,
        _split: &crate::ShardSplit,
        _shard: ShardId,
    ) -> Result<(), EngineError> {
        Ok(())
    }

    /// Estimates how many bytes of JSON applying a payload reads and writes. Does no I/O, but parses
    /// the payload of a settings change.
    fn estimate_task_bytes(&self, _operation: &IndexOperation, payload: &VerifiedPayload) -> u64 {
        (*payload.bytes).as_ref().len() as u64
    }

    /// Returns the ids and versions in a payload, under the primary key and the settings of the
    /// published version. `None` if they are unknown or the task would fail.
    fn read_write_set(
        &self,
        _operation: &IndexOperation,
        _payload: &VerifiedPayload,
    ) -> Result<Option<crate::WriteSet>, EngineError> {
        Ok(None)
    }

    /// Returns what `read_write_set` takes from the published version, or `None` if it would return
    /// `None` for every payload.
    fn get_write_set_rules(&self, _operation: &IndexOperation) -> Option<crate::WriteSetRules> {
        None
    }

    /// Whether the index has a primary key in the version that `read_write_set` uses.
    fn has_primary_key(&self, _index_uid: &str) -> bool {
        false
    }

    /// Releases the preparation of a payload that will not be applied.
    fn discard_preparation(&self, payload_hash: Digest);

    /// Applies the next batch and publishes its version, without fsync. An error changes nothing.
    fn apply_batch(&self, batch: &BatchInput) -> Result<BatchResult, EngineError> {
        self.stage_batch(batch).inspect(|_| self.publish_batches(batch.uid))
    }

    /// Like `apply_batch`, but searches keep their version until `publish_batches`. Every other
    /// method works on the staged version.
    fn stage_batch(&self, batch: &BatchInput) -> Result<BatchResult, EngineError>;

    /// Computes this shard's part of the next batch, and caches the work. Changes no state.
    fn compute_shard_batch(
        &self,
        _batch: &BatchInput,
        _context: &ShardContext,
    ) -> Result<ShardReport, EngineError> {
        Err(EngineError::Unsupported("this engine has no shards".to_owned()))
    }

    /// Combines the reports of all shards that a batch involves. It is a pure function, so that
    /// the leader can decide whatever the state of its own replica.
    fn combine_reports(
        &self,
        _reports: &BTreeMap<ShardId, ShardReport>,
    ) -> Result<Verdict, EngineError> {
        Err(EngineError::Unsupported("this engine has no shards".to_owned()))
    }

    /// Like `stage_batch`, on a node of any shard. A task has no payload of documents or ids
    /// unless it involves this shard. The digest of the result covers this shard's own state.
    fn stage_decided_batch(
        &self,
        _batch: &BatchInput,
        _context: &ShardContext,
        _decision: &BatchDecision,
    ) -> Result<BatchResult, EngineError> {
        Err(EngineError::Unsupported("this engine has no shards".to_owned()))
    }

    /// Publishes the state at `position`, where the shards have `shard_digests`. `decisions` are those
    /// of all later batches, which have changed only documents of other shards. Returns `false` and
    /// changes nothing unless the result has the digest of `position`.
    fn revert_foreign_batches(
        &self,
        _decisions: &[&BatchDecision],
        _position: AppliedPosition,
        _shard_digests: &BTreeMap<ShardId, Digest>,
    ) -> Result<bool, EngineError> {
        Err(EngineError::Unsupported("this engine has no shards".to_owned()))
    }

    /// Publishes the staged batches up to `last_uid`. Does not block.
    fn publish_batches(&self, last_uid: BatchUid);

    /// Tells a sharded engine that the log has finished `batch_uid`, so that no search needs the
    /// versions before it for more than a few seconds. Does not block.
    fn set_finished_batch(&self, _batch_uid: BatchUid) {}

    /// Writes and fsyncs the files of the published version without blocking `apply_batch`.
    /// Returns `None` before the first batch. A restart ignores it until `commit_checkpoint`.
    fn create_checkpoint(&self) -> Result<Option<Arc<Checkpoint>>, EngineError>;

    /// Atomically and durably makes `checkpoint` the state that a restart loads. The caller first
    /// compares its digest with the logged digest.
    fn commit_checkpoint(&self, checkpoint: &Arc<Checkpoint>) -> Result<(), EngineError>;

    fn get_committed_checkpoint(&self) -> Option<Arc<Checkpoint>>;

    /// Durably replaces or drops the fallback: a committed checkpoint whose files outlive later
    /// commits and restarts, so that `install_checkpoint` can return to it.
    fn set_fallback_checkpoint(
        &self,
        checkpoint: Option<Arc<Checkpoint>>,
    ) -> Result<(), EngineError>;

    /// `load_committed_state` reads that of an earlier process.
    fn get_fallback_checkpoint(&self) -> Option<Arc<Checkpoint>>;

    /// Reads part of a complete local file. Fails with `io::ErrorKind::NotFound` if it is absent.
    fn read_file_range(
        &self,
        file: IndexFile,
        offset: u64,
        length: usize,
    ) -> Result<Vec<u8>, EngineError>;

    /// Makes `checkpoint` the transfer target and deletes downloads that it does not name. Returns
    /// each file that is absent, damaged or unreadable, with the byte count downloaded so far, even
    /// before a crash. A damaged file stays until its verified download replaces it.
    fn set_transfer_target(
        &self,
        checkpoint: &Checkpoint,
    ) -> Result<Vec<(IndexFile, u64)>, EngineError>;

    /// Appends to a download; `offset` must equal its stored byte count. The last append verifies
    /// and fsyncs the file. On a hash mismatch it deletes the download and returns `Corrupt`.
    fn append_to_download(
        &self,
        file: IndexFile,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), EngineError>;

    /// Commits and publishes a checkpoint whose files are all complete.
    fn install_checkpoint(&self, checkpoint: &Checkpoint) -> Result<(), EngineError>;

    /// Durably drops the committed checkpoint and unpublishes the current version. Deletes every
    /// file that neither the transfer target nor the fallback checkpoint names.
    fn withdraw_state(&self) -> Result<(), EngineError>;

    /// Drops the transfer target and the fallback checkpoint. Their files, the partial downloads and
    /// those of a withdrawn state are deleted once nothing reads them.
    fn discard_copies(&self) -> Result<(), EngineError>;

    /// Compares every file of the published version and the committed checkpoint with its checksum.
    /// No error deletes a file or unpublishes the version.
    fn verify_files(&self) -> Result<(), EngineError>;

    /// Like `verify_files`, and also recomputes the state digest from the stored documents.
    fn scrub_state(&self) -> Result<Option<AppliedPosition>, EngineError>;

    /// Waits, for a bounded time, while a running merge lags far behind the applied batches. A
    /// replay calls it before each batch, because it creates segments faster than they merge.
    fn wait_for_merge_backlog(&self) {}

    /// Postpones large merges, so that a transfer from this replica converges.
    fn set_large_merges_deferred(&self, deferred: bool);
}
