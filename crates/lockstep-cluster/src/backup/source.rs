//! Holds a consistent set of files open on a running node while a client copies them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lockstep_runtime::Priority;
use lockstep_types::{ApiError, ErrorCode, IndexFile, PayloadRef, SharedBytes, TaskUid};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{BackupManifest, compute_hash, to_file};
use crate::Node;

/// A backup is closed after this long without a request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_OPEN_BACKUP_COUNT: usize = 4;
/// Each payload is held as a memory map or a small buffer, which outlives its deletion.
const MAX_PAYLOAD_COUNT: usize = 10_000;
const CHUNK_BYTES: u64 = 2 << 20;

struct OpenBackup {
    /// Keeps the files of its checkpoint on disk.
    manifest: BackupManifest,
    /// Each file by its hexadecimal hash, with its content unless it is an index file.
    files: BTreeMap<String, (IndexFile, Option<SharedBytes>)>,
}

/// Each open backup by id, with the time of its last request.
#[derive(Default)]
pub(crate) struct OpenBackups(Mutex<BTreeMap<u64, (Arc<OpenBackup>, Instant)>>);

/// The payloads of the tasks from a checkpoint up to `next_task_uid`.
struct CollectedPayloads {
    next_task_uid: TaskUid,
    contents: Vec<(PayloadRef, SharedBytes)>,
}

fn build_unavailable_error(cause: impl std::fmt::Display) -> ApiError {
    let message =
        format!("This node cannot serve a backup now: {cause}. Retry, or use another node.");
    ApiError::new(ErrorCode::ReplicaUnavailable, message)
}

impl Node {
    /// Opens a backup of every task that was acknowledged before the call, or, without a leader,
    /// of every task that this node knows to be committed.
    pub async fn open_backup(&self) -> Result<BackupManifest, ApiError> {
        if self.open_backups.0.lock().len() >= MAX_OPEN_BACKUP_COUNT {
            let message = format!("This node already has {MAX_OPEN_BACKUP_COUNT} open backups.");
            return Err(ApiError::new(ErrorCode::TooManyRequests, message));
        }
        let is_stale = !self.pass_read_barrier().await;
        if is_stale && self.read_state(|state| state.last_task_uid().is_none()) {
            return Err(build_unavailable_error("it has no task and reaches no leader"));
        }
        let checkpoint = self.replica.snapshot_server.get_verified_checkpoint();
        let next_task_uid =
            checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.position.task_uid + 1);
        let mut payloads = CollectedPayloads { next_task_uid, contents: Vec::new() };
        // The retention floor keeps moving during the export, so payloads are collected meanwhile.
        let mut export = std::pin::pin!(self.consensus.export_task_state());
        let records = loop {
            self.collect_payloads(&mut payloads).await?;
            let interval = self.config.replica.retention_interval / 4;
            if let Ok(result) = tokio::time::timeout(interval, &mut export).await {
                break result.map_err(build_unavailable_error)?;
            }
        };
        self.collect_payloads(&mut payloads).await?;

        let records = Arc::new(records);
        let hashed_records = records.clone();
        let hash =
            self.runtime.run_blocking(Priority::Background, move || compute_hash(&hashed_records));
        let manifest = BackupManifest {
            id: self.runtime.random.generate_u64(),
            checkpoint,
            task_state: IndexFile { hash: hash.await, size_bytes: records.len() as u64 },
            payloads: payloads.contents.iter().map(|(payload, _)| *payload).collect(),
            is_stale,
        };
        let mut contents: BTreeMap<IndexFile, SharedBytes> = payloads
            .contents
            .into_iter()
            .map(|(payload, bytes)| (to_file(&payload), bytes))
            .collect();
        contents.insert(manifest.task_state, records);
        let files = manifest
            .list_files()
            .into_iter()
            .map(|file| (file.hash.to_string(), (file, contents.remove(&file))));
        let backup = OpenBackup { manifest: manifest.clone(), files: files.collect() };
        self.open_backups.0.lock().insert(manifest.id, (Arc::new(backup), Instant::now()));
        Ok(manifest)
    }

    async fn collect_payloads(&self, collected: &mut CollectedPayloads) -> Result<(), ApiError> {
        let first_uid = collected.next_task_uid;
        let tasks: Option<Vec<_>> = self.read_state(|state| {
            let tasks = state.get_replay_tasks_from(first_uid).map(|task| (task.uid, task.payload));
            state
                .retention()
                .floor
                .is_none_or(|floor| floor.task_uid < first_uid)
                .then(|| tasks.collect())
        });
        let tasks =
            tasks.filter(|tasks| collected.contents.len() + tasks.len() <= MAX_PAYLOAD_COUNT);
        for (uid, payload) in
            tasks.ok_or_else(|| build_unavailable_error("its checkpoint is too far behind"))?
        {
            if let Some(payload) = payload {
                let content =
                    self.payloads.read_payload(payload).await.map_err(build_unavailable_error)?;
                collected.contents.push((payload, content.bytes));
            }
            collected.next_task_uid = uid + 1;
        }
        Ok(())
    }

    /// Returns at most 2 MiB from `offset` of the file with the hexadecimal `hash`.
    pub async fn read_backup_file(
        &self,
        id: u64,
        hash: &str,
        offset: u64,
    ) -> Result<Bytes, ApiError> {
        let backup = self.open_backups.0.lock().get_mut(&id).map(|(backup, last_request_at)| {
            *last_request_at = Instant::now();
            backup.clone()
        });
        let (file, content) =
            backup.as_ref().and_then(|backup| backup.files.get(hash)).ok_or_else(|| {
                let message = format!(
                    "Node `{}` has no open backup `{id}` with the file `{hash}`.",
                    self.config.name
                );
                ApiError::new(ErrorCode::BackupNotFound, message)
            })?;
        let offset = offset.min(file.size_bytes);
        match content {
            Some(bytes) => {
                let end = file.size_bytes.min(offset + CHUNK_BYTES);
                Ok(Bytes::copy_from_slice(&(**bytes).as_ref()[offset as usize..end as usize]))
            }
            None => self
                .replica
                .snapshot_server
                .read_index_file(*file, offset, CHUNK_BYTES)
                .await
                .map_err(build_unavailable_error),
        }
    }

    /// Releases the files of a backup. Does nothing if it is not open.
    pub async fn close_backup(&self, id: u64) {
        self.close_backups(|backup, _| backup.manifest.id == id).await;
    }

    pub(crate) async fn run_backup_expiry(&self) {
        loop {
            tokio::time::sleep(IDLE_TIMEOUT / 10).await;
            self.close_backups(|_, last_request_at| last_request_at.elapsed() > IDLE_TIMEOUT).await;
        }
    }

    /// Dropping a backup may delete files, so it runs as a blocking job.
    async fn close_backups(&self, is_closed: impl Fn(&OpenBackup, Instant) -> bool) {
        let closed: Vec<_> = self
            .open_backups
            .0
            .lock()
            .extract_if(.., |_, (backup, time)| is_closed(backup, *time))
            .collect();
        self.runtime.run_blocking(Priority::Background, move || drop(closed)).await;
    }
}
