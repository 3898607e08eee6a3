//! Serves generations and archive pages from a running node.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use lockstep_runtime::Priority;
use lockstep_tasks::{
    ApiKeyIdentity, FIRST_SHARD, ReplayBatch, ReplayTask, TaskState, UpdateBackups,
};
use lockstep_types::versions::TASK_STORE;
use lockstep_types::{
    ApiError, BatchUid, Digest, IndexFile, PayloadRef, SharedBytes, TaskUid, TimestampMicros,
};

use super::format::{
    ApiKeys, ArchivePage, ArchivedBatch, ArchivedTask, BackupLocation, BackupManifest, MemberList,
    WebhookList, compute_hash, to_file,
};
use super::held_files::{HeldCheckpoint, HeldFiles, build_unavailable_error};
use super::index_replay::{ReplayProgress, replay_index_tasks};
use super::pins::{ChangeBackups, run_pin_expiry, update_backups};
use super::repetition::ReplayRequest;
use super::shard_checkpoints::ShardCheckpoints;
use crate::background_tasks::BackgroundTasks;
use crate::node_context::NodeContext;
use crate::read_barrier::pass_read_barrier;
use crate::replica::{DigestCheck, count_batches, count_tasks, verify_position};
use crate::write::Writer;

/// Each payload is held as a memory map or a small buffer, which outlives its deletion.
const MAX_PAYLOAD_COUNT: usize = 10_000;
const MAX_INLINE_PAYLOAD_BYTES: u64 = 64 << 10;
/// An archive page ends with the batch that reaches either limit.
const MAX_PAGE_TASK_COUNT: usize = 1000;
const MAX_PAGE_PAYLOAD_BYTES: u64 = 16 << 20;
/// A task that finishes sooner is only archived with its batch.
const MIN_UNFINISHED_AGE_MICROS: u64 = 250_000;
/// From this cluster version on, a decided batch is archived before it finishes. An earlier node would
/// report such an archive as a fork.
const DECIDED_ARCHIVE_VERSION: u32 = 5;

/// The payloads of the tasks from a checkpoint up to `next_task_uid`.
struct CollectedPayloads {
    next_task_uid: TaskUid,
    contents: Vec<(PayloadRef, SharedBytes)>,
}

pub struct BackupSource {
    node: Arc<NodeContext>,
    writer: Arc<Writer>,
    files: Arc<HeldFiles>,
}

impl BackupSource {
    pub(crate) fn start(writer: &Arc<Writer>, tasks: &BackgroundTasks) -> Arc<Self> {
        let node = &writer.node;
        node.leader_calls.register_service::<ChangeBackups>(node);
        let files = HeldFiles::register(node);
        tasks.spawn_with(&files, async |files| files.run_expiry().await);
        tasks.spawn_with(node, async |node| run_pin_expiry(&node).await);
        Arc::new(Self { node: node.clone(), writer: writer.clone(), files })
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
        self.files.check_capacity().await?;
        let started_at = self.node.replica.context.clock.get_time_micros();
        let is_stale = !pass_read_barrier(&self.node).await;
        if is_stale && self.node.read_state(|state| state.last_task_uid().is_none()) {
            return Err(build_unavailable_error("it has no task and reaches no leader"));
        }
        let shards = self.node.read_state(|state| Vec::from_iter(state.list_shards()));
        let holds = join_all(shards.iter().map(|shard| self.files.hold_checkpoint(*shard))).await;
        let manifest = self.build_manifest(&holds, started_at, is_stale).await;
        if manifest.is_err() {
            self.files.release_checkpoints(holds.iter().flatten()).await;
        }
        manifest
    }

    async fn build_manifest(
        &self,
        holds: &[Result<HeldCheckpoint, ApiError>],
        started_at: TimestampMicros,
        is_stale: bool,
    ) -> Result<BackupManifest, ApiError> {
        let holds: Vec<_> = holds.iter().cloned().collect::<Result<_, _>>()?;
        let checkpoints =
            ShardCheckpoints(holds.iter().map(|it| (it.shard, it.checkpoint.clone())).collect());
        self.verify_checkpoints(&checkpoints).await?;
        let next_task_uid = count_tasks(checkpoints.get_lowest_position());
        let mut payloads = CollectedPayloads { next_task_uid, contents: Vec::new() };
        // The retention floor keeps moving during the export, so payloads are collected meanwhile.
        let mut export = std::pin::pin!(self.node.consensus.export_task_state());
        let records = loop {
            collect_payloads(&self.node, &checkpoints, &mut payloads).await?;
            let interval = self.node.config.replica.retention_interval / 4;
            if let Ok(result) = tokio::time::timeout(interval, &mut export).await {
                break result.map_err(build_unavailable_error)?;
            }
        };
        collect_payloads(&self.node, &checkpoints, &mut payloads).await?;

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
        let mut other_checkpoints = checkpoints.0;
        Ok(BackupManifest {
            location: self.files.hold_files(holds, contents),
            checkpoint: other_checkpoints.remove(&FIRST_SHARD).flatten(),
            other_checkpoints,
            task_state,
            task_store_version: TASK_STORE.current,
            payloads: payload_refs,
            started_at,
            is_stale,
        })
    }

    /// Waits until the local task state, which the backup exports, has the batch of each checkpoint.
    async fn verify_checkpoints(&self, checkpoints: &ShardCheckpoints) -> Result<(), ApiError> {
        let is_verified = |state: &TaskState| {
            let mut checkpoints = checkpoints.0.values().flatten();
            checkpoints.all(|it| verify_position(state, it.position) == DigestCheck::Matches)
        };
        let mut applied = self.node.consensus.watch_applied();
        let wait = async {
            while !self.node.read_state(is_verified) && applied.changed().await.is_ok() {}
        };
        let result = tokio::time::timeout(self.node.config.replica.lease_duration, wait).await;
        result.map_err(|_| build_unavailable_error("its log does not confirm every checkpoint"))
    }

    /// Returns finished and decided batches from `first_uid` on, unfinished tasks from `first_task_uid` on, and the
    /// API keys if they are newer than `api_key_revision`.
    pub async fn read_archive_page(
        &self,
        first_uid: BatchUid,
        first_task_uid: Option<TaskUid>,
        api_key_revision: Option<u64>,
    ) -> Result<ArchivePage, ApiError> {
        let started_at = self.node.replica.context.clock.get_time_micros();
        if !pass_read_barrier(&self.node).await {
            return Err(build_unavailable_error("it reaches no leader"));
        }
        let log_position = self.node.consensus.get_applied();
        let mut page = self.node.read_state(|state| {
            let mut page = build_archive_page(state, first_uid);
            page.covered_until = Some(page.covered_until.unwrap_or(started_at).min(started_at));
            if let Some(uid) = first_task_uid.filter(|_| !page.has_more) {
                add_unfinished_tasks(&mut page, state, uid, started_at);
            }
            let are_keys_newer = Some(state.api_key_revision()) > api_key_revision;
            page.api_keys = are_keys_newer.then(|| ApiKeys::from_state(state));
            page.webhooks = Some(WebhookList::from_state(state, log_position));
            page
        });
        page.cluster_id = self.node.endpoint.get_cluster_id();
        page.membership = Some(MemberList {
            log_position: self.node.consensus.get_applied(),
            members: self.node.consensus.get_view().members.values().cloned().collect(),
        });
        let mut contents = Vec::new();
        let finished_tasks = page.batches.iter_mut().flat_map(|batch| &mut batch.tasks);
        for task in finished_tasks.chain(&mut page.unfinished_tasks) {
            let Some(payload) = task.replay.payload else { continue };
            let content = self.node.payloads.read_payload(payload).await;
            let bytes = content.map_err(build_unavailable_error)?.bytes;
            match payload.size_bytes <= MAX_INLINE_PAYLOAD_BYTES {
                true => task.inline_payload = Some(Bytes::copy_from_slice((*bytes).as_ref())),
                false => contents.push((to_file(&payload), bytes)),
            }
        }
        if !contents.is_empty() {
            self.files.check_capacity().await?;
            page.location = Some(self.files.hold_files(Vec::new(), contents));
        }
        Ok(page)
    }

    /// Makes the deletion of `owner` close a backup that this node has opened.
    pub fn set_owner(&self, location: &BackupLocation, owner: Option<ApiKeyIdentity>) {
        owner.into_iter().for_each(|owner| self.files.set_owner(location.id, owner));
    }

    /// Returns at most 2 MiB from `offset` of the file with the hexadecimal `hash`.
    pub async fn read_file(
        &self,
        location: BackupLocation,
        hash: String,
        offset: u64,
    ) -> Result<Bytes, ApiError> {
        self.files.access_backup(location, Some((hash, offset))).await
    }

    /// Releases the files of a backup. Does nothing if it is not open.
    pub async fn close_backup(&self, location: BackupLocation) -> Result<(), ApiError> {
        self.files.access_backup(location, None).await.map(drop)
    }
}

/// The result lacks its inline payload.
fn build_archived_task(state: &TaskState, task: &ReplayTask) -> ArchivedTask {
    let payload = task.payload.filter(|_| task.operation.is_some());
    let record = state.get_task(task.uid);
    let key = task.client_key.as_deref().filter(|_| record.is_none());
    let summary = key.and_then(|key| state.find_idempotent_task(key).ok()?);
    let summary = summary.filter(|summary| summary.uid == task.uid);
    let replay = ReplayTask { payload, ..task.clone() };
    ArchivedTask { replay, record, summary, inline_payload: None }
}

/// With shards, a task is only acknowledged once its batch is decided, and the page has that batch.
fn add_unfinished_tasks(
    page: &mut ArchivePage,
    state: &TaskState,
    first_uid: TaskUid,
    now: TimestampMicros,
) {
    let mut tasks = state.get_replay_tasks_from(state.next_unfinished_task_uid()).peekable();
    // Another node's clock has set the timestamp, and may be ahead.
    let is_slow = |task: &&ReplayTask| now.abs_diff(task.enqueued_at) >= MIN_UNFINISHED_AGE_MICROS;
    if state.uses_decisions() || !tasks.peek().is_some_and(is_slow) {
        return;
    }
    let omitted_tasks = std::iter::from_fn(|| tasks.next_if(|task| task.uid < first_uid));
    page.omitted_no_op_count =
        Some(omitted_tasks.filter(|it| it.operation.is_none()).count() as u64);
    let mut inline_bytes = 0;
    let tasks = tasks.take(MAX_PAGE_TASK_COUNT).take_while(|task| {
        let size_bytes = task.payload.map(|payload| payload.size_bytes);
        inline_bytes += size_bytes.filter(|size| *size <= MAX_INLINE_PAYLOAD_BYTES).unwrap_or(0);
        inline_bytes <= MAX_PAGE_PAYLOAD_BYTES
    });
    let build_task = |task: &ReplayTask| {
        let version = state.find_replay_batch(task.uid).map(|batch| batch.engine_version);
        let mut archived = build_archived_task(state, task);
        archived.replay.engine_version =
            version.or(task.engine_version).or(Some(state.cluster_version()));
        archived
    };
    page.unfinished_tasks = tasks.map(build_task).collect();
}

/// Returns the digest of `batch` once nothing can change it. A decided batch may still wait for leases.
fn find_final_digest(state: &TaskState, batch: &ReplayBatch) -> Option<Digest> {
    let decision =
        batch.get_decision().filter(|_| state.cluster_version() >= DECIDED_ARCHIVE_VERSION);
    batch.digest.or(decision.map(|decision| decision.result.position.digest))
}

/// Leaves `covered_until` at the time of the first task that the page lacks.
fn build_archive_page(state: &TaskState, requested_uid: BatchUid) -> ArchivePage {
    let floor = state.retention().floor;
    let first_uid = requested_uid.max(count_batches(state.get_highest_floor_position()));
    let previous_digest = requested_uid.checked_sub(1).and_then(|uid| {
        let floor_digest = floor.filter(|floor| floor.batch_uid == uid).map(|floor| floor.digest);
        floor_digest.or_else(|| find_final_digest(state, state.get_replay_batch(uid)?))
    });
    let unfinished =
        (state.next_unfinished_batch_uid()..).map_while(|uid| state.get_replay_batch(uid));
    let last_decided = unfinished.take_while(|it| find_final_digest(state, it).is_some()).last();
    let last_task_uid = last_decided.map(|batch| batch.last_task_uid);
    let last_task_uid = last_task_uid.or(state.last_finished_position().map(|last| last.task_uid));
    let mut page = ArchivePage {
        previous_digest,
        finished_batch_count: Some(
            last_decided.map_or(state.next_unfinished_batch_uid(), |it| it.uid + 1),
        ),
        next_task_uid: Some(state.next_task_uid()),
        api_key_change_id: state.get_api_key_change_id(),
        ..Default::default()
    };
    let (mut task_count, mut payload_bytes) = (0, 0);
    let mut next_task_uid = last_task_uid.map_or(0, |uid| uid + 1);
    for batch in (first_uid..).map_while(|uid| state.get_replay_batch(uid)) {
        let Some(digest) = find_final_digest(state, batch) else { break };
        if task_count >= MAX_PAGE_TASK_COUNT || payload_bytes >= MAX_PAGE_PAYLOAD_BYTES {
            (page.has_more, next_task_uid) = (true, batch.first_task_uid);
            break;
        }
        let tasks = state.get_replay_tasks(batch).map(|task| build_archived_task(state, task));
        let mut tasks = Vec::from_iter(tasks);
        if let Some(decision) = batch.get_decision().filter(|_| batch.digest.is_none()) {
            for (task, outcome) in tasks.iter_mut().zip(&decision.result.outcomes) {
                task.record = state.preview_finished_task(&task.replay, outcome.clone());
                task.replay.has_failed = outcome.error.is_some();
            }
        }
        let payloads = tasks.iter().filter_map(|task| task.replay.payload);
        payload_bytes += payloads.map(|payload| payload.size_bytes).sum::<u64>();
        task_count += tasks.len();
        let (uid, engine_version) = (batch.uid, batch.engine_version);
        page.batches.push(ArchivedBatch {
            uid,
            engine_version,
            digest,
            tasks,
            sharded: batch.sharded.clone(),
        });
    }
    page.covered_until = state.get_replay_tasks_from(next_task_uid).next().map(|t| t.enqueued_at);
    page
}

async fn collect_payloads(
    node: &NodeContext,
    checkpoints: &ShardCheckpoints,
    collected: &mut CollectedPayloads,
) -> Result<(), ApiError> {
    let first_uid = collected.next_task_uid;
    if node.read_state(|state| state.list_shards().count()) != checkpoints.0.len() {
        return Err(build_unavailable_error("a shard has just been split"));
    }
    let tasks: Option<Vec<_>> = node.read_state(|state| {
        let tasks = state.get_replay_tasks_from(first_uid).map(|task| {
            (task.uid, task.payload.filter(|_| checkpoints.needs_payload(state, task)))
        });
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
