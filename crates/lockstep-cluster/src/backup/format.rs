//! The records that a node sends and a backup directory holds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use lockstep_runtime::ClusterId;
use lockstep_tasks::{
    ApiKey, FIRST_SHARD, LogPosition, RecoveredBatch, ReplayTask, ShardedBatch, Task, TaskState,
    TaskStatus, TaskSummary, Webhook,
};
use lockstep_types::encoding::{decode_tagged, encode_tagged};
use lockstep_types::versions::BACKUP;
use lockstep_types::{
    ApiError, AppliedPosition, BatchUid, Checkpoint, Digest, DocumentFormat, ErrorCode, IndexFile,
    IndexOperation, PayloadRef, ShardId, TaskOutcome, TaskUid, TimestampMicros, VerifiedPayload,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::shard_checkpoints::ShardCheckpoints;
use super::{BackupDirectory, BackupError};
use crate::consensus::{Member, decode_task_state};

/// Names files that a node holds open. Any node forwards requests for them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupLocation {
    pub node_name: String,
    pub id: u64,
}

/// Names the files of one generation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupManifest {
    pub location: BackupLocation,
    /// That of the first shard. `None` if it has taken no checkpoint yet.
    pub checkpoint: Option<Arc<Checkpoint>>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub other_checkpoints: BTreeMap<ShardId, Option<Arc<Checkpoint>>>,
    pub task_state: IndexFile,
    pub task_store_version: u32,
    pub payloads: Vec<PayloadRef>,
    pub started_at: TimestampMicros,
    /// Whether no leader confirmed that the backup has every task acknowledged before it began.
    pub is_stale: bool,
}

impl BackupManifest {
    pub fn list_checkpoints(&self) -> ShardCheckpoints {
        let first = (FIRST_SHARD, self.checkpoint.clone());
        ShardCheckpoints(self.other_checkpoints.clone().into_iter().chain([first]).collect())
    }

    pub fn list_files(&self) -> BTreeSet<IndexFile> {
        let checkpoints = self.other_checkpoints.values().chain([&self.checkpoint]).flatten();
        let index_files = checkpoints.flat_map(|checkpoint| &checkpoint.files).copied();
        index_files.chain(self.payloads.iter().map(to_file)).chain([self.task_state]).collect()
    }
}

/// A manifest, and what its task state says about it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    pub manifest: BackupManifest,
    pub cluster_id: Option<ClusterId>,
    pub log_position: LogPosition,
    pub last_task_uid: Option<TaskUid>,
    /// The timestamp of that task, if it is known.
    #[serde(default)]
    pub last_enqueued_at: Option<TimestampMicros>,
    /// Taken between two periodic generations, after a gap or a restored index. It does not count
    /// toward the number to keep, so it never shortens the history.
    #[serde(default)]
    pub is_additional: bool,
}

impl Generation {
    /// Verifies and decodes `task_state`, the content of the manifest's file.
    pub fn new(
        manifest: BackupManifest,
        task_state: &[u8],
    ) -> Result<(Self, TaskState), BackupError> {
        if compute_hash(task_state) != manifest.task_state.hash {
            return Err(BackupError::Corrupt(format!("the file {}", manifest.task_state.hash)));
        }
        let (cluster_id, log_position, state) =
            decode_task_state(task_state, manifest.task_store_version).map_err(|error| {
                BackupError::Unusable(format!("cannot decode the task state: {error}"))
            })?;
        let last_task_uid = state.last_task_uid();
        let last_enqueued_at = last_task_uid.and_then(|uid| find_enqueued_at(&state, uid));
        Ok((
            Self {
                manifest,
                cluster_id,
                log_position,
                last_task_uid,
                last_enqueued_at,
                is_additional: false,
            },
            state,
        ))
    }

    /// The first batch and the first task that a checkpoint lacks.
    pub fn get_replay_start(&self) -> (BatchUid, TaskUid) {
        let position = self.manifest.list_checkpoints().get_lowest_position();
        position.map_or((0, 0), |position| (position.batch_uid + 1, position.task_uid + 1))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApiKeys {
    pub revision: u64,
    pub keys: Vec<ApiKey>,
    /// The last timestamp of the task state that had them. Release 0.2.0 omits it.
    #[serde(default)]
    pub last_timestamp: Option<TimestampMicros>,
}

impl ApiKeys {
    pub fn from_state(state: &TaskState) -> Self {
        Self {
            revision: state.api_key_revision(),
            keys: state.api_keys().cloned().collect(),
            last_timestamp: Some(state.last_timestamp()),
        }
    }

    /// Returns the uid and `updated_at` of each key, which every release stores.
    pub(super) fn list_versions(&self) -> impl Iterator<Item = (&str, TimestampMicros)> {
        self.keys.iter().map(|key| (key.uid.as_str(), key.updated_at))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivedTask {
    pub replay: ReplayTask,
    /// `None` if the task was deleted from the history.
    pub record: Option<Task>,
    /// Without a `record`, the response to a retry with the client's idempotency key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub summary: Option<TaskSummary>,
    /// The content of a small payload. A large one is a file.
    pub inline_payload: Option<Bytes>,
}

impl ArchivedTask {
    pub fn has_failed(&self) -> bool {
        let status = self.record.as_ref().map(|record| record.status);
        self.replay.has_failed || status == Some(TaskStatus::Failed)
    }

    /// `directory` holds the payload if it is a file.
    pub fn read_payload(
        &self,
        directory: &BackupDirectory,
    ) -> Result<Option<VerifiedPayload>, BackupError> {
        let Some(payload) = &self.replay.payload else { return Ok(None) };
        let bytes = match &self.inline_payload {
            // The checksum of the enclosing record covers it.
            Some(bytes) => Arc::new(bytes.clone()),
            None => directory.read_file(to_file(payload))?,
        };
        Ok(Some(VerifiedPayload { hash: payload.hash, bytes }))
    }

    pub fn get_payload_file(&self) -> Option<IndexFile> {
        self.replay.payload.as_ref().filter(|_| self.inline_payload.is_none()).map(to_file)
    }
}

/// A finished batch, so no task of it can still be canceled or failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivedBatch {
    pub uid: BatchUid,
    pub engine_version: u32,
    pub digest: Digest,
    pub tasks: Vec<ArchivedTask>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sharded: Option<Box<ShardedBatch>>,
}

impl ArchivedBatch {
    /// Returns `None` for a batch without a task.
    pub(super) fn to_recovered_batch(&self) -> Option<RecoveredBatch> {
        let last = self.tasks.last()?;
        let outcomes = self.tasks.iter().map(|task| {
            let record = task.record.as_ref();
            let error = record.and_then(|record| record.error.as_deref().cloned());
            let unlisted_error = || ApiError::new(ErrorCode::Internal, "The task has failed.");
            TaskOutcome {
                details_json: record.and_then(|it| it.details_json.as_deref()).map(Into::into),
                error: error.or_else(|| task.has_failed().then(unlisted_error)),
            }
        });
        let split_record = last.record.as_ref().filter(|_| last.replay.split.is_some());
        let moved_members = split_record.and_then(|record| {
            let mut details: serde_json::Value =
                serde_json::from_str(record.details_json.as_ref()?).ok()?;
            serde_json::from_value(details["members"].take()).ok()
        });
        Some(RecoveredBatch {
            position: AppliedPosition {
                batch_uid: self.uid,
                task_uid: last.replay.uid,
                digest: self.digest,
            },
            engine_version: self.engine_version,
            sharded: self.sharded.clone(),
            outcomes: outcomes.collect(),
            moved_members: moved_members.unwrap_or_default(),
        })
    }

    /// The oldest `ENGINE_VERSION` of a client that keeps all that a restore needs. A client decodes
    /// and encodes each batch, which drops the fields that it does not know.
    pub fn get_min_client_version(&self) -> u32 {
        let needs_version_3 = |ArchivedTask { replay, record, summary, .. }: &ArchivedTask| {
            replay.deleted_task_uids.is_some()
                || summary.is_some()
                || (replay.has_failed && record.is_none())
                || matches!(
                    replay.operation,
                    Some(IndexOperation::WriteDocuments {
                        format: DocumentFormat::StoredNdjson,
                        ..
                    })
                )
        };
        let needs_version_4 = |task: &ArchivedTask| {
            matches!(
                task.replay.operation,
                Some(IndexOperation::WriteDocuments {
                    format: DocumentFormat::StrictCsv { .. },
                    ..
                })
            )
        };
        let uses_shards = |task: &ArchivedTask| task.replay.unavailable_shard.is_some();
        if self.sharded.is_some()
            || self.tasks.iter().any(|it| needs_version_4(it) || uses_shards(it))
        {
            return 4;
        }
        if self.engine_version >= 3 && self.tasks.iter().any(needs_version_3) { 3 } else { 2 }
    }
}

/// The members when the log was applied up to `log_position`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberList {
    pub log_position: LogPosition,
    pub members: Vec<Member>,
}

/// The definitions of the webhooks when the log was applied up to `log_position`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WebhookList {
    pub log_position: LogPosition,
    /// Without their delivery positions, since a restored cluster sends only its own tasks.
    pub webhooks: Vec<Webhook>,
}

impl WebhookList {
    pub fn from_state(state: &TaskState, log_position: LogPosition) -> Self {
        let webhooks = state.webhooks().map(|it| Webhook { next_task_uid: 0, ..it.clone() });
        Self { log_position, webhooks: webhooks.collect() }
    }
}

/// The request header with the `ENGINE_VERSION` of an archive's client. Release 0.2.0 sends none.
pub const CLIENT_VERSION_HEADER: &str = "lockstep-client-version";

/// The request header with the first unfinished task that a page should have. Release 0.4.0 ignores it,
/// and would refuse a query parameter.
pub const UNFINISHED_TASK_HEADER: &str = "lockstep-unfinished-task";

/// A node's answer to a request for the batches from some uid on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ArchivePage {
    pub cluster_id: Option<ClusterId>,
    /// Consecutive. They begin later than requested if the cluster has released some.
    pub batches: Vec<ArchivedBatch>,
    /// Consecutive acknowledged tasks after `batches`, from the requested one on, if the first
    /// unfinished task is slow. Each has its engine version.
    #[serde(default)]
    pub unfinished_tasks: Vec<ArchivedTask>,
    /// The number of unfinished tasks without an operation before the requested one. It grows when one
    /// is canceled or failed.
    #[serde(default)]
    pub omitted_no_op_count: Option<u64>,
    /// The digest of the batch before the requested one, if the node still knows it.
    pub previous_digest: Option<Digest>,
    /// How far the cluster's history reaches. A node of release 0.2.0 sends neither field.
    #[serde(default)]
    pub finished_batch_count: Option<u64>,
    #[serde(default)]
    pub next_task_uid: Option<TaskUid>,
    #[serde(default)]
    pub membership: Option<MemberList>,
    /// A node of release 0.4.0 sends none.
    #[serde(default)]
    pub webhooks: Option<WebhookList>,
    /// Holds the large payloads open.
    pub location: Option<BackupLocation>,
    /// Present if they are newer than the client's.
    pub api_keys: Option<ApiKeys>,
    /// Identifies the last change of the keys. Unlike a revision, it is not reused after a fork.
    #[serde(default)]
    pub api_key_change_id: Option<u128>,
    /// Every task that was acknowledged before this time is in these or in earlier batches.
    pub covered_until: Option<TimestampMicros>,
    pub has_more: bool,
}

/// The encoding is the format version, the hash of the body, and the body.
pub fn encode_record(record: &impl Serialize) -> Vec<u8> {
    let body = encode_tagged(record);
    [&BACKUP.current.to_le_bytes()[..], &compute_hash(&body).0, &body].concat()
}

/// `name` describes the record in an error.
pub fn decode_record<T: DeserializeOwned>(bytes: &[u8], name: &str) -> Result<T, BackupError> {
    let (version, body) = verify_record(bytes, name)?;
    // The hash does not cover the version.
    (BACKUP.check_version(version))
        .map_err(|cause| BackupError::Unsupported { name: name.to_owned(), cause })?;
    decode_tagged(body)
        .map_err(|error| BackupError::Unusable(format!("cannot decode {name}: {error}")))
}

/// Returns the format version and the body.
pub(super) fn verify_record<'a>(
    bytes: &'a [u8],
    name: &str,
) -> Result<(u32, &'a [u8]), BackupError> {
    let verified = bytes.split_first_chunk().and_then(|(version, rest)| {
        let (hash, body) = rest.split_first_chunk()?;
        (compute_hash(body).0 == *hash).then(|| (u32::from_le_bytes(*version), body))
    });
    verified.ok_or_else(|| BackupError::Corrupt(name.to_owned()))
}

/// Returns `None` for a failed task, whose timestamp a recovery may have replaced.
pub(super) fn get_enqueued_at(task: &ReplayTask) -> Option<TimestampMicros> {
    (!task.is_failed_by_operator).then_some(task.enqueued_at)
}

/// Returns `None` if the task is neither retained nor in the history.
pub(super) fn find_enqueued_at(state: &TaskState, uid: TaskUid) -> Option<TimestampMicros> {
    let retained = state.get_replay_tasks_from(uid).next().filter(|task| task.uid == uid);
    retained.and_then(get_enqueued_at).or_else(|| Some(state.get_task(uid)?.enqueued_at))
}

pub(super) fn to_file(payload: &PayloadRef) -> IndexFile {
    IndexFile { hash: payload.hash, size_bytes: payload.size_bytes }
}

pub(super) fn compute_hash(bytes: &[u8]) -> Digest {
    Digest(blake3::hash(bytes).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damaged_record_is_refused() {
        let record = BackupLocation { node_name: "n1".into(), id: 7 };
        let decode = |bytes: &[u8]| decode_record::<BackupLocation>(bytes, "the record");
        let bytes = encode_record(&record);
        assert_eq!(decode(&bytes).unwrap(), record);
        for index in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[index] ^= 4;
            let error = decode(&damaged).unwrap_err();
            assert_eq!(matches!(error, BackupError::Unsupported { .. }), index < 4, "{error}");
            assert!(error.to_string().starts_with("the record is corrupt"), "{error}");
            assert!(decode(&bytes[..index]).is_err());
        }
    }
}
