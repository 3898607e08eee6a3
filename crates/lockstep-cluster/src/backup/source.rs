//! Serves generations and archive pages from a running node, and holds their files open while a
//! client copies them.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use lockstep_runtime::{Lane, Priority, Request};
use lockstep_tasks::{ApiKeyIdentity, TaskState, UpdateBackups};
use lockstep_types::versions::TASK_STORE;
use lockstep_types::{
    ApiError, BatchUid, Checkpoint, ErrorCode, IndexFile, PayloadRef, SharedBytes, TaskUid,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::format::{
    ApiKeys, ArchivePage, ArchivedBatch, ArchivedTask, BackupLocation, BackupManifest, MemberList,
    compute_hash, to_file,
};
use super::index_replay::{ReplayProgress, replay_index_tasks};
use super::pins::{ChangeBackups, run_pin_expiry, update_backups};
use super::repetition::ReplayRequest;
use crate::background_tasks::BackgroundTasks;
use crate::node_context::NodeContext;
use crate::read_barrier::pass_read_barrier;
use crate::write::Writer;

/// A backup is closed after this long without a request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_OPEN_BACKUP_COUNT: usize = 8;
/// Each payload is held as a memory map or a small buffer, which outlives its deletion.
const MAX_PAYLOAD_COUNT: usize = 10_000;
const CHUNK_BYTES: u64 = 2 << 20;
const FORWARD_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_INLINE_PAYLOAD_BYTES: u64 = 64 << 10;
/// An archive page ends with the batch that reaches either limit.
const MAX_PAGE_TASK_COUNT: usize = 1000;
const MAX_PAGE_PAYLOAD_BYTES: u64 = 16 << 20;

struct OpenBackup {
    /// Keeps its files on disk.
    _checkpoint: Option<Arc<Checkpoint>>,
    /// Each file by its hexadecimal hash, with its content unless it is an index file.
    files: BTreeMap<String, (IndexFile, Option<SharedBytes>)>,
    /// The API key that opened it.
    owner: OnceLock<ApiKeyIdentity>,
}

/// The payloads of the tasks from a checkpoint up to `next_task_uid`.
struct CollectedPayloads {
    next_task_uid: TaskUid,
    contents: Vec<(PayloadRef, SharedBytes)>,
}

/// Reads a chunk of the file with a hexadecimal hash from an offset, or closes the backup.
#[derive(Serialize, Deserialize)]
struct AccessBackup {
    id: u64,
    chunk: Option<(String, u64)>,
}

impl Request for AccessBackup {
    type Response = Result<Bytes, ApiError>;
    const SERVICE: &'static str = "backup.access";
    const LANE: Lane = Lane::Bulk;
}

fn build_unavailable_error(cause: impl std::fmt::Display) -> ApiError {
    let message =
        format!("This node cannot serve a backup now: {cause}. Retry, or use another node.");
    ApiError::new(ErrorCode::ReplicaUnavailable, message)
}

fn refuse_shards(state: &TaskState) -> Result<(), ApiError> {
    match state.is_sharded() || state.get_pending_split().is_some() {
        true => Err(ApiError::new(
            ErrorCode::FeatureNotSupported,
            "A cluster with shards has no backups.",
        )),
        false => Ok(()),
    }
}

pub struct BackupSource {
    node: Arc<NodeContext>,
    writer: Arc<Writer>,
    /// Each open backup by id, with the time of its last request.
    open_backups: Mutex<BTreeMap<u64, (Arc<OpenBackup>, Instant)>>,
}

impl BackupSource {
    pub(crate) fn start(writer: &Arc<Writer>, tasks: &BackgroundTasks) -> Arc<Self> {
        let node = &writer.node;
        let source = Arc::new(Self {
            node: node.clone(),
            writer: writer.clone(),
            open_backups: Mutex::default(),
        });
        let handler = source.clone();
        node.endpoint.register_service(move |request: AccessBackup| {
            let source = handler.clone();
            async move { source.access_own_backup(request).await }
        });
        node.leader_calls.register_service::<ChangeBackups>(node);
        tasks.spawn_with(&source, async |source| source.run_expiry().await);
        tasks.spawn_with(node, async |node| run_pin_expiry(&node).await);
        source
    }

    /// Commits `update`. Returns the first batch and the first task that the cluster then retains.
    pub async fn update_backups(
        &self,
        update: UpdateBackups,
    ) -> Result<(BatchUid, TaskUid), ApiError> {
        update_backups(&self.node, update).await
    }

    /// Registers a copy of each later task of the index for the copy of the index.
    pub async fn replay_index_tasks(
        &self,
        request: ReplayRequest,
    ) -> Result<ReplayProgress, ApiError> {
        replay_index_tasks(&self.writer, request).await
    }

    /// Opens a backup of every task that was acknowledged before the call, or, without a leader,
    /// of every task that this node knows to be committed.
    pub async fn open_backup(&self) -> Result<BackupManifest, ApiError> {
        self.check_capacity().await?;
        let started_at = self.node.replica.context.clock.get_time_micros();
        let is_stale = !pass_read_barrier(&self.node).await;
        if is_stale && self.node.read_state(|state| state.last_task_uid().is_none()) {
            return Err(build_unavailable_error("it has no task and reaches no leader"));
        }
        let checkpoint = self.node.replica.snapshot_server.get_verified_checkpoint();
        let next_task_uid =
            checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.position.task_uid + 1);
        let mut payloads = CollectedPayloads { next_task_uid, contents: Vec::new() };
        // The retention floor keeps moving during the export, so payloads are collected meanwhile.
        let mut export = std::pin::pin!(self.node.consensus.export_task_state());
        let records = loop {
            collect_payloads(&self.node, &mut payloads).await?;
            let interval = self.node.config.replica.retention_interval / 4;
            if let Ok(result) = tokio::time::timeout(interval, &mut export).await {
                break result.map_err(build_unavailable_error)?;
            }
        };
        self.node.read_state(refuse_shards)?;
        collect_payloads(&self.node, &mut payloads).await?;

        let hashed_records = records.clone();
        let hash = self
            .node
            .runtime
            .run_blocking(Priority::Background, move || compute_hash(&hashed_records));
        let task_state = IndexFile { hash: hash.await, size_bytes: records.len() as u64 };
        let payload_refs = payloads.contents.iter().map(|(payload, _)| *payload).collect();
        let contents =
            payloads.contents.into_iter().map(|(payload, bytes)| (to_file(&payload), bytes));
        let contents = contents.chain([(task_state, Arc::new(records) as SharedBytes)]).collect();
        Ok(BackupManifest {
            location: self.hold_files(checkpoint.clone(), contents),
            checkpoint,
            task_state,
            task_store_version: TASK_STORE.current,
            payloads: payload_refs,
            started_at,
            is_stale,
        })
    }

    /// Returns finished batches from `first_uid` on, and the API keys if they are newer than
    /// `api_key_revision`.
    pub async fn read_archive_page(
        &self,
        first_uid: BatchUid,
        api_key_revision: Option<u64>,
    ) -> Result<ArchivePage, ApiError> {
        let started_at = self.node.replica.context.clock.get_time_micros();
        if !pass_read_barrier(&self.node).await {
            return Err(build_unavailable_error("it reaches no leader"));
        }
        let mut page = self.node.read_state(|state| {
            refuse_shards(state)?;
            let mut page = build_archive_page(state, first_uid);
            page.covered_until = Some(page.covered_until.unwrap_or(started_at).min(started_at));
            let are_keys_newer = Some(state.api_key_revision()) > api_key_revision;
            page.api_keys = are_keys_newer.then(|| ApiKeys::from_state(state));
            Ok::<_, ApiError>(page)
        })?;
        page.cluster_id = self.node.endpoint.get_cluster_id();
        page.membership = Some(MemberList {
            log_position: self.node.consensus.get_applied(),
            members: self.node.consensus.get_view().members.values().cloned().collect(),
        });
        let mut contents = Vec::new();
        for task in page.batches.iter_mut().flat_map(|batch| &mut batch.tasks) {
            let Some(payload) = task.replay.payload else { continue };
            let content = self.node.payloads.read_payload(payload).await;
            let bytes = content.map_err(build_unavailable_error)?.bytes;
            match payload.size_bytes <= MAX_INLINE_PAYLOAD_BYTES {
                true => task.inline_payload = Some(Bytes::copy_from_slice((*bytes).as_ref())),
                false => contents.push((to_file(&payload), bytes)),
            }
        }
        if !contents.is_empty() {
            self.check_capacity().await?;
            page.location = Some(self.hold_files(None, contents));
        }
        Ok(page)
    }

    /// Makes the deletion of `owner` close a backup that this node has opened.
    pub fn set_owner(&self, location: &BackupLocation, owner: Option<ApiKeyIdentity>) {
        if let Some(((backup, _), owner)) = self.open_backups.lock().get(&location.id).zip(owner) {
            backup.owner.get_or_init(|| owner);
        }
    }

    /// Returns at most 2 MiB from `offset` of the file with the hexadecimal `hash`.
    pub async fn read_file(
        &self,
        location: BackupLocation,
        hash: String,
        offset: u64,
    ) -> Result<Bytes, ApiError> {
        self.access_backup(location, Some((hash, offset))).await
    }

    /// Releases the files of a backup. Does nothing if it is not open.
    pub async fn close_backup(&self, location: BackupLocation) -> Result<(), ApiError> {
        self.access_backup(location, None).await.map(drop)
    }

    /// Never returns.
    async fn run_expiry(&self) {
        loop {
            tokio::time::sleep(IDLE_TIMEOUT / 10).await;
            self.close_backups(|_, requested_at| requested_at.elapsed() > IDLE_TIMEOUT).await;
        }
    }

    async fn close_backups_of_deleted_keys(&self) {
        let get_owner = |(id, (backup, _)): (&u64, &(Arc<OpenBackup>, _))| {
            Some((*id, backup.owner.get()?.clone()))
        };
        let mut owners = BTreeMap::from_iter(self.open_backups.lock().iter().filter_map(get_owner));
        owners.retain(|_, key| self.node.read_state(|state| state.check_key_exists(key).is_err()));
        if !owners.is_empty() {
            self.close_backups(|id, _| owners.contains_key(&id)).await;
        }
    }

    async fn check_capacity(&self) -> Result<(), ApiError> {
        self.close_backups_of_deleted_keys().await;
        if self.open_backups.lock().len() < MAX_OPEN_BACKUP_COUNT {
            return Ok(());
        }
        let message = format!("This node already has {MAX_OPEN_BACKUP_COUNT} open backups.");
        Err(ApiError::new(ErrorCode::TooManyRequests, message))
    }

    fn hold_files(
        &self,
        checkpoint: Option<Arc<Checkpoint>>,
        contents: Vec<(IndexFile, SharedBytes)>,
    ) -> BackupLocation {
        let index_files = checkpoint.iter().flat_map(|checkpoint| &checkpoint.files);
        let files = index_files.map(|file| (*file, None));
        let files = files.chain(contents.into_iter().map(|(file, bytes)| (file, Some(bytes))));
        let files = files.map(|entry| (entry.0.hash.to_string(), entry)).collect();
        let (id, backup) = (
            self.node.runtime.random.generate_u64(),
            OpenBackup { _checkpoint: checkpoint, files, owner: OnceLock::new() },
        );
        self.open_backups.lock().insert(id, (Arc::new(backup), Instant::now()));
        BackupLocation { node_name: self.node.config.name.clone(), id }
    }

    /// A load balancer sends each request of one backup to any node.
    async fn access_backup(
        &self,
        BackupLocation { node_name, id }: BackupLocation,
        chunk: Option<(String, u64)>,
    ) -> Result<Bytes, ApiError> {
        let (request, view) = (AccessBackup { id, chunk }, self.node.consensus.get_view());
        let mut members = view.members.values().filter(|_| node_name != self.node.config.name);
        match members.find(|member| member.name == node_name) {
            Some(member) => {
                (self.node.endpoint.call(&member.address, &request, FORWARD_TIMEOUT).await)
                    .map_err(|error| build_unavailable_error(format!("`{node_name}`: {error}")))?
            }
            None => self.access_own_backup(request).await,
        }
    }

    async fn access_own_backup(&self, request: AccessBackup) -> Result<Bytes, ApiError> {
        let AccessBackup { id, chunk } = request;
        let Some((hash, offset)) = chunk else {
            self.close_backups(|other_id, _| other_id == id).await;
            return Ok(Bytes::new());
        };
        let backup = self.open_backups.lock().get_mut(&id).map(|(backup, requested_at)| {
            *requested_at = Instant::now();
            backup.clone()
        });
        let (file, content) =
            backup.as_ref().and_then(|b| b.files.get(&hash)).ok_or_else(|| {
                let name = &self.node.config.name;
                let message =
                    format!("Node `{name}` has no open backup `{id}` with the file `{hash}`.");
                ApiError::new(ErrorCode::BackupNotFound, message)
            })?;
        let offset = offset.min(file.size_bytes);
        match content {
            Some(bytes) => {
                let end = file.size_bytes.min(offset + CHUNK_BYTES);
                Ok(Bytes::copy_from_slice(&(**bytes).as_ref()[offset as usize..end as usize]))
            }
            None => (self
                .node
                .replica
                .snapshot_server
                .read_index_file(*file, offset, CHUNK_BYTES)
                .await)
                .map_err(build_unavailable_error),
        }
    }

    /// Dropping a backup may delete files, so it runs as a blocking job.
    async fn close_backups(&self, is_closed: impl Fn(u64, Instant) -> bool) {
        let closed: Vec<_> = self
            .open_backups
            .lock()
            .extract_if(.., |id, (_, time)| is_closed(*id, *time))
            .collect();
        self.node.runtime.run_blocking(Priority::Background, move || drop(closed)).await;
    }
}

/// Leaves `covered_until` at the time of the first task that the page lacks.
fn build_archive_page(state: &TaskState, requested_uid: BatchUid) -> ArchivePage {
    let floor = state.retention().floor;
    let previous_digest = requested_uid.checked_sub(1).and_then(|uid| {
        let floor_digest = floor.filter(|floor| floor.batch_uid == uid).map(|floor| floor.digest);
        floor_digest.or_else(|| state.get_replay_batch(uid)?.digest)
    });
    let mut page = ArchivePage {
        previous_digest,
        finished_batch_count: Some(state.next_unfinished_batch_uid()),
        next_task_uid: Some(state.next_task_uid()),
        api_key_change_id: state.get_api_key_change_id(),
        ..Default::default()
    };
    let (mut task_count, mut payload_bytes) = (0, 0);
    let mut next_task_uid = state.last_finished_position().map_or(0, |last| last.task_uid + 1);
    let first_uid = requested_uid.max(floor.map_or(0, |floor| floor.batch_uid + 1));
    for batch in (first_uid..).map_while(|uid| state.get_replay_batch(uid)) {
        let Some(digest) = batch.digest else { break };
        if task_count >= MAX_PAGE_TASK_COUNT || payload_bytes >= MAX_PAGE_PAYLOAD_BYTES {
            (page.has_more, next_task_uid) = (true, batch.first_task_uid);
            break;
        }
        let tasks = Vec::from_iter(state.get_replay_tasks(batch).map(|task| {
            let mut replay = task.clone();
            replay.payload = replay.payload.filter(|_| replay.operation.is_some());
            payload_bytes += replay.payload.map_or(0, |payload| payload.size_bytes);
            let record = state.get_task(task.uid);
            let key = task.client_key.as_deref().filter(|_| record.is_none());
            let summary = key.and_then(|key| state.find_idempotent_task(key).ok()?);
            let summary = summary.filter(|summary| summary.uid == task.uid);
            ArchivedTask { replay, record, summary, inline_payload: None }
        }));
        task_count += tasks.len();
        let (uid, engine_version) = (batch.uid, batch.engine_version);
        page.batches.push(ArchivedBatch { uid, engine_version, digest, tasks });
    }
    page.covered_until = state.get_replay_tasks_from(next_task_uid).next().map(|t| t.enqueued_at);
    page
}

async fn collect_payloads(
    node: &NodeContext,
    collected: &mut CollectedPayloads,
) -> Result<(), ApiError> {
    let first_uid = collected.next_task_uid;
    let tasks: Option<Vec<_>> = node.read_state(|state| {
        let tasks = state.get_replay_tasks_from(first_uid).map(|task| (task.uid, task.payload));
        let is_retained = state.retention().floor.is_none_or(|floor| floor.task_uid < first_uid);
        is_retained.then(|| tasks.collect())
    });
    let tasks = tasks.filter(|tasks| collected.contents.len() + tasks.len() <= MAX_PAYLOAD_COUNT);
    for (uid, payload) in
        tasks.ok_or_else(|| build_unavailable_error("its checkpoint is too far behind"))?
    {
        if let Some(payload) = payload {
            let content =
                node.payloads.read_payload(payload).await.map_err(build_unavailable_error)?;
            collected.contents.push((payload, content.bytes));
        }
        collected.next_task_uid = uid + 1;
    }
    Ok(())
}
