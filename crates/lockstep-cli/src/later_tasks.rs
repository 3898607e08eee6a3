//! Repeats, on the copy that `lockstep restore-index` uploads, the tasks that follow the backup.
//!
//! A pin retains every payload from its batch on, those of the upload too. So the tasks are downloaded
//! to the scratch directory as they finish, and the pin moves past them. After the upload they are
//! repeated in rounds, until so few remain that a node can repeat those while it holds the writes.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, bail, ensure};
use bytes::Bytes;
use futures::future::join_all;
use indicatif::ProgressBar;
use lockstep_cluster::backup::{
    ArchivePage, ArchivedTask, BackupDirectory, RepeatedTask, ReplayProgress, ReplayRequest,
    ReplayStep, decode_record, encode_record,
};
use lockstep_index::Engine;
use lockstep_types::{
    ApiError, BatchUid, IndexEngine, IndexOperation, TaskUid, VerifiedPayload, WriteSet,
};
use reqwest::Method;
use serde_json::json;
use tempfile::{NamedTempFile, TempPath};

use super::Client;
use super::backup::{RemoteCluster, is_transient, open_directory};
use super::restore_requests::{RETRY_TIMEOUT, has_index, set_pin};
use super::tasks::{TaskRequest, TaskSubmitter, retry_overtaken_write};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// After a shorter round, the swap is attempted.
const CAUGHT_UP_DURATION: Duration = Duration::from_millis(250);
/// The command gives up after this many rounds that outlast both their predecessor and the duration.
const MAX_DIVERGING_ROUND_COUNT: usize = 5;
const DIVERGING_ROUND_DURATION: Duration = Duration::from_secs(30);
const MAX_CONCURRENT_TASK_COUNT: usize = 64;
/// Concurrent tasks are sent this far apart, so that they usually keep their order.
const SUBMISSION_INTERVAL: Duration = Duration::from_micros(500);
/// What the retention budget counts for a payload besides its content.
const PAYLOAD_OVERHEAD_BYTES: u64 = 4 << 10;

/// Where the cluster's tasks continue the backup.
pub struct Continuation {
    pub request: ReplayRequest,
    pub pin_id: u64,
    /// No later than the batch of `request.next_task_uid`.
    pub next_batch_uid: BatchUid,
    /// The pin moves when it retains this many bytes of repeated tasks.
    pub max_pinned_bytes: u64,
}

/// Reads a payload that may be a memory map.
struct PayloadContent(VerifiedPayload);

impl AsRef<[u8]> for PayloadContent {
    fn as_ref(&self) -> &[u8] {
        (*self.0.bytes).as_ref()
    }
}

struct Repetition {
    original_uid: TaskUid,
    engine_version: u32,
    request: TaskRequest,
    /// `None` if the task must be sent alone.
    write_set: Option<WriteSet>,
}

enum Failure {
    Canceled,
    Failed(Option<Box<ApiError>>),
}

pub struct LaterTasks<'a> {
    submitter: TaskSubmitter<'a>,
    cluster: RemoteCluster<'a>,
    /// Holds the rebuilt index.
    engine: &'a Engine,
    scratch_path: &'a Path,
    payload_directory: BackupDirectory,
    /// Its uids are those of the first task and the first batch that are not downloaded.
    continuation: Continuation,
    /// Files of the downloaded tasks that await repetition, each task with its engine version.
    page_paths: VecDeque<TempPath>,
    /// A node has repeated the tasks before this one.
    first_unrepeated_uid: TaskUid,
    /// With the engine version of each original.
    unverified_tasks: Vec<(RepeatedTask, u32)>,
    failures: BTreeMap<TaskUid, Failure>,
    /// That of the last downloaded batch.
    engine_version: u32,
    /// Whether the primary key and the settings in `engine` are those of every downloaded task.
    has_valid_write_sets: bool,
    /// Set once repeating tasks one by one takes half the time in which they arrived.
    is_concurrent: bool,
    swap_task_uid: Option<TaskUid>,
}

impl<'a> LaterTasks<'a> {
    pub fn new(
        client: &'a Client,
        engine: &'a Engine,
        scratch_path: &'a Path,
        continuation: Continuation,
    ) -> Self {
        Self {
            submitter: TaskSubmitter::new(client, RETRY_TIMEOUT),
            cluster: RemoteCluster::new(client),
            engine,
            scratch_path,
            payload_directory: open_directory(scratch_path),
            continuation,
            page_paths: VecDeque::new(),
            first_unrepeated_uid: 0,
            unverified_tasks: Vec::new(),
            failures: BTreeMap::new(),
            engine_version: 0,
            has_valid_write_sets: true,
            is_concurrent: false,
            swap_task_uid: None,
        }
    }

    /// Lets the cluster release the finished upload task `uid`.
    pub async fn release_upload(&mut self, uid: TaskUid) -> Result<()> {
        self.continuation.request.last_upload_task_uid = Some(uid);
        self.advance_pin().await
    }

    /// Brings the uploaded copy up to date. Returns the uid of the swap, if the request asks for one.
    pub async fn replay_tasks(&mut self) -> Result<Option<TaskUid>> {
        let (mut previous_duration, mut diverging_round_count) = (Duration::MAX, 0);
        while self.swap_task_uid.is_none() {
            self.advance_pin().await?;
            let (mut request, started_at) = (self.continuation.request.clone(), Instant::now());
            let has_pin_moved = self.repeat_downloaded_tasks().await?;
            self.verify_repeated_tasks().await?;
            let duration = started_at.elapsed();
            let has_converged = duration < CAUGHT_UP_DURATION || duration >= previous_duration;
            if has_converged && !has_pin_moved && self.swap_task_uid.is_none() {
                // If a task creates or deletes the index before the swap, the swap fails.
                request.renames_copy = !has_index(&self.submitter, &request.index_uid).await?;
                let body = serde_json::to_value(request)?;
                let reply =
                    self.submitter.fetch_json(Method::POST, "/cluster/replay-index", Some(&body));
                let progress: ReplayProgress = serde_json::from_value(reply.await?)?;
                if progress.is_complete {
                    return Ok(progress.swap_task_uid);
                }
                self.first_unrepeated_uid = progress.next_task_uid;
            }
            diverging_round_count +=
                usize::from(duration > previous_duration.max(DIVERGING_ROUND_DURATION));
            ensure!(
                diverging_round_count < MAX_DIVERGING_ROUND_COUNT,
                "the index gets writes faster than its copy can repeat them; reduce them, and retry"
            );
            previous_duration = duration;
        }
        Ok(self.swap_task_uid)
    }

    async fn advance_pin(&mut self) -> Result<()> {
        self.download_tasks().await?;
        let Continuation { pin_id, next_batch_uid, .. } = self.continuation;
        set_pin(&self.submitter, pin_id, Some(next_batch_uid)).await.map(drop)
    }

    /// Downloads every task that has finished.
    async fn download_tasks(&mut self) -> Result<()> {
        let mut first_failure = None;
        loop {
            let page = match self.fetch_page().await {
                Err(error)
                    if is_transient(&error)
                        && first_failure.get_or_insert_with(Instant::now).elapsed()
                            < RETRY_TIMEOUT =>
                {
                    self.cluster.report_failure(&error).await;
                    continue;
                }
                result => result?,
            };
            let has_more = page.has_more;
            self.store_page(page)?;
            if !has_more {
                return Ok(());
            }
            first_failure = None;
        }
    }

    /// Also copies the large payloads that need a repetition.
    async fn fetch_page(&self) -> Result<ArchivePage> {
        let Continuation { request, next_batch_uid, .. } = &self.continuation;
        let page = self.cluster.read_archive_page(*next_batch_uid, None, Some(u64::MAX)).await?;
        let Some(location) = &page.location else { return Ok(page) };
        let copy_payloads = async {
            for task in page.batches.iter().flat_map(|batch| &batch.tasks) {
                if task.replay.uid >= request.next_task_uid
                    && let Some(file) = task.get_payload_file()
                    && let Ok(ReplayStep::Repeat(_)) = self.select_step(task)
                {
                    self.cluster
                        .copy_file(location, file, &self.payload_directory, "partial")
                        .await?;
                }
            }
            anyhow::Ok(())
        };
        let result = copy_payloads.await;
        self.cluster.close_backup(location).await;
        result.map(|()| page)
    }

    fn select_step(&self, task: &ArchivedTask) -> Result<ReplayStep> {
        self.continuation.request.select_step(&task.replay, task.has_failed()).map_err(Error::msg)
    }

    fn store_page(&mut self, page: ArchivePage) -> Result<()> {
        let mut stored_tasks = Vec::new();
        for batch in page.batches {
            let next_uid = self.continuation.request.next_task_uid;
            ensure!(
                batch.uid == self.continuation.next_batch_uid
                    || batch.tasks.first().is_some_and(|task| task.replay.uid <= next_uid),
                "the cluster no longer retains task {next_uid}; raise `--retention-budget-bytes`, \
                 and retry"
            );
            (self.continuation.next_batch_uid, self.engine_version) =
                (batch.uid + 1, batch.engine_version);
            for task in batch.tasks.into_iter().filter(|task| task.replay.uid >= next_uid) {
                self.continuation.request.next_task_uid = task.replay.uid + 1;
                if self.swap_task_uid.is_none() && self.inspect_task(&task)? {
                    stored_tasks.push((task, batch.engine_version));
                }
            }
        }
        if !stored_tasks.is_empty() {
            let path = NamedTempFile::new_in(self.scratch_path)?.into_temp_path();
            std::fs::write(&path, encode_record(&stored_tasks))?;
            self.page_paths.push_back(path);
        }
        Ok(())
    }

    /// Returns whether `task` needs a repetition.
    fn inspect_task(&mut self, task: &ArchivedTask) -> Result<bool> {
        let (uid, operation) = (task.replay.uid, task.replay.operation.as_ref());
        match self.select_step(task)? {
            ReplayStep::Complete => self.swap_task_uid = Some(uid),
            ReplayStep::Repeat(_) => {
                self.has_valid_write_sets &=
                    operation.is_some_and(IndexOperation::changes_documents);
                return Ok(true);
            }
            ReplayStep::Ignore => {
                self.continuation.request.check_other_task(&task.replay).map_err(Error::msg)?;
                if operation.is_none() {
                    self.failures.insert(uid, Failure::Canceled);
                } else if task.has_failed() {
                    let error = task.record.as_ref().and_then(|record| record.error.clone());
                    self.failures.insert(uid, Failure::Failed(error));
                }
            }
        }
        Ok(false)
    }

    /// Returns whether the pin has moved, which downloads further tasks.
    async fn repeat_downloaded_tasks(&mut self) -> Result<bool> {
        let (mut pinned_bytes, mut has_pin_moved) = (0, false);
        let mut group = Vec::<Repetition>::new();
        let (started_at, mut first_enqueued_at) = (Instant::now(), None);
        for path in std::mem::take(&mut self.page_paths) {
            let tasks: Vec<(ArchivedTask, u32)> =
                decode_record(&std::fs::read(&path)?, &path.to_string_lossy())?;
            for (task, engine_version) in tasks {
                if task.replay.uid < self.first_unrepeated_uid || self.swap_task_uid.is_some() {
                    continue;
                }
                let enqueued_at = task.replay.enqueued_at;
                let original_micros = enqueued_at - *first_enqueued_at.get_or_insert(enqueued_at);
                self.is_concurrent |= started_at.elapsed()
                    > CAUGHT_UP_DURATION + Duration::from_micros(original_micros) / 2;
                let repetition = self.build_repetition(task, engine_version)?;
                let is_pin_full = pinned_bytes >= self.continuation.max_pinned_bytes;
                if is_pin_full
                    || group.len() == MAX_CONCURRENT_TASK_COUNT
                    || !group.iter().all(|earlier| earlier.commutes_with(&repetition))
                {
                    self.submit_group(std::mem::take(&mut group)).await?;
                }
                if is_pin_full {
                    self.verify_repeated_tasks().await?;
                    self.advance_pin().await?;
                    (pinned_bytes, has_pin_moved) = (0, true);
                }
                pinned_bytes += repetition.request.body.len() as u64 + PAYLOAD_OVERHEAD_BYTES;
                group.push(repetition);
            }
        }
        self.submit_group(group).await?;
        Ok(has_pin_moved)
    }

    fn build_repetition(&self, task: ArchivedTask, engine_version: u32) -> Result<Repetition> {
        let ReplayStep::Repeat(repeated) = self.select_step(&task)? else {
            bail!("the stored task {} needs no repetition", task.replay.uid);
        };
        let payload = task.read_payload(&self.payload_directory)?;
        let is_groupable =
            self.is_concurrent && self.has_valid_write_sets && task.inline_payload.is_some();
        let write_set = match task.replay.operation.as_ref().zip(payload.as_ref()) {
            Some((operation, payload)) if is_groupable => {
                self.engine.read_write_set(operation, payload)?
            }
            _ => None,
        };
        let description = json!({
            "operation": repeated.operation,
            "enqueuedAt": repeated.original_enqueued_at,
            "hasPayload": payload.is_some(),
        });
        let request = TaskRequest {
            method: Method::POST,
            path: format!("/cluster/restore-task/{}", self.continuation.request.copy_uid),
            parameters: vec![
                ("task", description.to_string()),
                ("customMetadata", repeated.custom_metadata.unwrap_or_default()),
            ],
            content_type: "application/octet-stream".into(),
            body: payload.map(PayloadContent).map(Bytes::from_owner).unwrap_or_default(),
            idempotency_key: repeated.idempotency_key.context("a repetition has no key")?,
        };
        Ok(Repetition { original_uid: task.replay.uid, engine_version, request, write_set })
    }

    /// Registers tasks whose order does not matter.
    async fn submit_group(&mut self, group: Vec<Repetition>) -> Result<()> {
        let submitter = &self.submitter;
        let submissions = (0..).zip(&group).map(async |(offset, repetition)| {
            if offset > 0 {
                tokio::time::sleep(SUBMISSION_INTERVAL * offset).await;
            }
            let progress = ProgressBar::hidden();
            let submit = async || submitter.submit_task(&repetition.request, &progress).await;
            // Only the tasks of `group` can have overtaken it.
            retry_overtaken_write(submit, async || Ok(true)).await
        });
        for (uid, repetition) in join_all(submissions).await.into_iter().zip(group) {
            let task = RepeatedTask { uid: uid?, original_uid: repetition.original_uid };
            self.unverified_tasks.push((task, repetition.engine_version));
        }
        Ok(())
    }

    /// Waits for the repeated tasks, and fails unless all have succeeded. Leaves the pin in place.
    async fn verify_repeated_tasks(&mut self) -> Result<()> {
        let last_uid = self.unverified_tasks.iter().map(|(task, _)| task.uid).max();
        while last_uid >= Some(self.continuation.request.next_task_uid) {
            tokio::time::sleep(POLL_INTERVAL).await;
            self.download_tasks().await?;
        }
        for (task, original_version) in self.unverified_tasks.drain(..) {
            // Versions only rise, so the repetition has one between these two.
            ensure!(
                original_version == self.engine_version,
                task.describe_upgrade(original_version)
            );
            match self.failures.get(&task.uid) {
                Some(Failure::Canceled) => bail!(task.describe_cancellation()),
                Some(Failure::Failed(error)) => bail!(task.describe_failure(error.as_ref())),
                None => {}
            }
        }
        Ok(())
    }
}

impl Repetition {
    fn commutes_with(&self, other: &Self) -> bool {
        let write_sets = self.write_set.as_ref().zip(other.write_set.as_ref());
        write_sets.is_some_and(|(left, right)| !left.conflicts_with(right))
    }
}
