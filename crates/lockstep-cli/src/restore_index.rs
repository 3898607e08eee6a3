//! `lockstep restore-index`: rebuilds one index from a backup, and puts it into a running cluster.
//!
//! The index is rebuilt in a scratch directory and uploaded under a temporary uid. The tasks that
//! follow the backup are then repeated on that copy (`later_tasks`), and the cluster swaps the two.

use std::cell::RefCell;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lockstep_cluster::ClusterStatus;
use lockstep_cluster::backup::{IndexSelection, ReplayRequest, Timeline, is_task_in_history};
use lockstep_index::{Engine, EngineOptions, IndexView, Version};
use lockstep_search::{FetchRequest, fetch_documents};
use lockstep_tasks::{FIRST_SHARD, TaskState};
use lockstep_types::{BatchUid, Checkpoint, Placement, ShardSplit, TaskUid, WorkContext};
use reqwest::Method;
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::backup::{
    BackupTarget, COPY_UID_PREFIX, RemoteCluster, create_target_parser, fetch_current_state,
    is_transient,
};
use super::later_tasks::{Continuation, LaterTasks};
use super::restore_requests::{RETRY_TIMEOUT, RetainedRange, find_resource, has_index, set_pin};
use super::tasks::{TaskRequest, TaskSubmitter, is_overtaken, retry_overtaken_write};
use super::{Client, ConnectionOptions, create_progress_bar};

const PIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(30);
const MAX_UPLOAD_BYTES: u64 = 32 << 20;
const MAX_PAGE_DOCUMENT_COUNT: usize = 4096;

#[derive(clap::Args)]
pub struct RestoreIndexOptions {
    /// Directory or `s3://BUCKET/PREFIX` that `lockstep backup` wrote
    #[arg(value_name = "DIR", value_parser = create_target_parser())]
    backup: BackupTarget,
    /// The index to rebuild
    #[arg(long, value_name = "NAME", value_parser = parse_index_uid)]
    index: String,
    /// Create this index from the result, and leave the original as it is
    #[arg(long = "as", value_name = "NAME", value_parser = parse_index_uid)]
    new_index: Option<String>,
    /// Stop after this task. By default every later write is kept
    #[arg(long, value_name = "UID")]
    until_task: Option<TaskUid>,
    /// Leave this task out. May be repeated
    #[arg(long, value_name = "UID", value_delimiter = ',')]
    skip_task: Vec<TaskUid>,
    /// Directory with room for the backup's indexes and the later writes [default: the temporary directory]
    #[arg(long, value_name = "DIR")]
    scratch_dir: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionOptions,
}

fn parse_index_uid(uid: &str) -> Result<String> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    ensure!(
        !uid.is_empty() && uid.bytes().all(is_allowed),
        "expected letters, digits, `-` and `_`"
    );
    Ok(uid.to_owned())
}

#[derive(Deserialize)]
struct DocumentPage<'a> {
    #[serde(borrow)]
    results: Vec<&'a RawValue>,
    next: Option<String>,
}

struct IndexRestore<'a> {
    client: &'a Client,
    submitter: TaskSubmitter<'a>,
    options: &'a Options,
    copy_uid: String,
    pin_id: u64,
    /// The tasks that have built the copy.
    upload_task_uids: RefCell<Vec<TaskUid>>,
}

struct Options {
    backup: BackupTarget,
    scratch_directory: PathBuf,
    selection: IndexSelection,
    new_index_uid: Option<String>,
}

#[tokio::main]
pub async fn restore_index(options: RestoreIndexOptions) -> Result<()> {
    let client = super::connect_to_node(options.connection).await?;
    let options = Options {
        backup: options.backup,
        scratch_directory: options.scratch_dir.unwrap_or_else(std::env::temp_dir),
        new_index_uid: options.new_index,
        selection: IndexSelection {
            index_uid: options.index,
            until_task_uid: options.until_task,
            skipped_task_uids: options.skip_task.into_iter().collect(),
        },
    };
    let pin_id = rand::random();
    let restore = IndexRestore {
        client: &client,
        submitter: TaskSubmitter::new(&client, RETRY_TIMEOUT),
        options: &options,
        copy_uid: format!("{COPY_UID_PREFIX}{pin_id:016x}"),
        pin_id,
        upload_task_uids: RefCell::default(),
    };
    // A pin never moves back.
    let pinned_batch_uid = options.selection.until_task_uid.is_none().then_some(0);
    let retained = restore.set_pin(pinned_batch_uid).await?;
    let renew_pin = async {
        loop {
            tokio::time::sleep(PIN_RENEWAL_INTERVAL).await;
            drop(restore.set_pin(pinned_batch_uid).await);
        }
    };
    let mut is_interrupted = false;
    let result = tokio::select! {
        result = restore.run_steps(retained) => result,
        _ = crate::signal::listen_for_termination()? => {
            is_interrupted = true;
            Err(anyhow::anyhow!("interrupted; the index is either unchanged or fully restored"))
        }
        () = renew_pin => unreachable!("the loop never ends"),
    };
    // After a swap the copy holds the replaced content. After a signal its creation may be pending.
    if is_interrupted || restore.has_index(&restore.copy_uid).await.unwrap_or(false) {
        let path = format!("/indexes/{}", restore.copy_uid);
        if let Err(error) = restore.run_task(Method::DELETE, path, json!({})).await
            && restore.has_index(&restore.copy_uid).await.unwrap_or(true)
        {
            eprintln!("Cannot delete the index `{}`: {error:#}", restore.copy_uid);
        }
    }
    drop(restore.set_pin(None).await);
    result.map_err(|error| match is_overtaken(&error) {
        true => error.context("nothing was restored, and the index is unchanged"),
        false => error,
    })
}

/// Gives the empty `engine` the index of `selection`. Blocks.
fn rebuild_index(
    timeline: &mut Timeline,
    checkpoint: Option<&Checkpoint>,
    selection: &IndexSelection,
    engine: &Engine,
) -> Result<()> {
    let files = checkpoint.iter().flat_map(|checkpoint| &checkpoint.files);
    let progress = create_progress_bar(files.map(|file| file.size_bytes).sum())?;
    timeline.install_checkpoint(checkpoint, engine, &|bytes| progress.inc(bytes))?;
    progress.finish_and_clear();
    let index_uid = &selection.index_uid;
    ensure!(
        engine.extract_whole_index(index_uid),
        "`{index_uid}` was changing shards during the backup; take a new one"
    );
    Ok(timeline.replay_index(selection, Some(engine), || engine.compact_offline_copy())?)
}

impl IndexRestore<'_> {
    async fn run_steps(&self, retained: RetainedRange) -> Result<()> {
        let Options { backup, scratch_directory, selection, new_index_uid } = self.options;
        let index_uid = &selection.index_uid;
        if let Some(uid) = new_index_uid {
            ensure!(!self.has_index(uid).await?, "the index `{uid}` of --as already exists");
        }
        let lock = backup.lock_for_reading()?;
        let (mut timeline, state) = self.open_timeline()?;
        let checkpoint = timeline.select_index_checkpoint(&state, index_uid)?;
        drop(state);
        self.exclude_unsuccessful_tasks(&mut timeline).await?;
        let mut checked = timeline.clone();
        checked.replay_index(selection, None, || Ok(()))?;
        self.check_continuation(&checked, retained.first_task_uid).await?;

        let scratch =
            tempfile::Builder::new().prefix("lockstep-restore-").tempdir_in(scratch_directory)?;
        let engine = Engine::open(&scratch.path().join("indexes"), EngineOptions::default())?;
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let rebuilt_selection = selection.clone();
        // This task must renew the pin and handle signals meanwhile, and the exit must not wait.
        std::thread::spawn(move || {
            let result =
                rebuild_index(&mut timeline, checkpoint.as_deref(), &rebuilt_selection, &engine);
            drop(sender.send(result.map(|()| (timeline, engine))));
        });
        let (timeline, engine) = receiver.await.context("the rebuild has panicked")??;
        drop(lock);
        let version = engine.get_version().context("the rebuilt index is not published")?;
        let status = self.submitter.fetch_json(Method::GET, "/cluster", None).await?;
        let budget_bytes = status["replication"]["retentionBudgetBytes"].as_u64();
        // The pin is removed if it exceeds the budget.
        let max_pinned_bytes = budget_bytes.unwrap_or(u64::MAX) / 4;
        let swaps_indexes = new_index_uid.is_none();
        let mut later_tasks = selection.until_task_uid.is_none().then(|| {
            let request = ReplayRequest {
                index_uid: index_uid.clone(),
                copy_uid: self.copy_uid.clone(),
                next_task_uid: timeline.get_next_task_uid(),
                skipped_task_uids: Vec::from_iter(selection.skipped_task_uids.clone()),
                swaps_indexes,
                ..Default::default()
            };
            let (pin_id, next_batch_uid) = (self.pin_id, retained.first_batch_uid);
            let continuation = Continuation { request, pin_id, next_batch_uid, max_pinned_bytes };
            LaterTasks::new(self.client, &engine, scratch.path(), continuation)
        });
        let upload_bytes = MAX_UPLOAD_BYTES.min(max_pinned_bytes);
        self.upload_index(&version, &timeline, upload_bytes, later_tasks.as_mut()).await?;

        let target_uid = new_index_uid.as_ref().unwrap_or(index_uid);
        let swap_task_uid = match &mut later_tasks {
            Some(later_tasks) => later_tasks.replay_tasks().await?,
            None => None,
        };
        let task = match swap_task_uid {
            Some(uid) => self.submitter.wait_for_task(uid).await?,
            None => {
                let rename = !(swaps_indexes && self.has_index(index_uid).await?);
                let swap = json!([{"indexes": [self.copy_uid, target_uid], "rename": rename}]);
                self.run_task(Method::POST, "/swap-indexes".into(), swap).await?
            }
        };
        println!("Task {} has restored the index `{target_uid}`.", task["uid"]);
        Ok(())
    }

    fn open_timeline(&self) -> Result<(Timeline, TaskState)> {
        let IndexSelection { until_task_uid, skipped_task_uids, .. } = &self.options.selection;
        let end_uids = until_task_uid.map(|uid| uid.saturating_add(1)).into_iter();
        let end_uid =
            end_uids.chain(skipped_task_uids.first().copied()).min().unwrap_or(TaskUid::MAX);
        let catalog = self.options.backup.open_catalog();
        Ok(Timeline::open(&catalog, |generation| {
            generation.manifest.list_checkpoints().get_last_task_uid() < Some(end_uid)
        })?)
    }

    /// Asks the cluster how the tasks ended that were unfinished when the backup was taken. Another
    /// cluster cannot tell, so they then count as they do in `lockstep restore`.
    async fn exclude_unsuccessful_tasks(&self, timeline: &mut Timeline) -> Result<()> {
        let uids = timeline.list_unfinished_tasks(&self.options.selection)?;
        if uids.is_empty() || !self.is_same_cluster(timeline).await? {
            return Ok(());
        }
        for uid in uids {
            let task = self.submitter.wait_until_finished(uid).await.with_context(|| {
                format!(
                    "the backup lacks the outcome of task {uid}; to leave it out, add \
                     `--skip-task {uid}`"
                )
            })?;
            if task["status"] != "succeeded" {
                timeline.exclude_task(uid);
            }
        }
        Ok(())
    }

    async fn is_same_cluster(&self, timeline: &Timeline) -> Result<bool> {
        let status = self.submitter.fetch_json(Method::GET, "/cluster", None).await?;
        let cluster_id = timeline.generation.cluster_id.map(|id| format!("{id:032x}"));
        Ok(status["clusterId"].as_str() == cluster_id.as_deref())
    }

    /// Whether the cluster's history includes the last task of `timeline`, and not only its uid.
    async fn has_last_task(&self, timeline: &Timeline) -> Result<bool> {
        let Some((uid, expected_micros)) = timeline.get_last_task() else { return Ok(true) };
        let Some(task) = find_resource(&self.submitter, &format!("/tasks/{uid}")).await? else {
            let catalog = self.options.backup.open_catalog();
            let state = self.fetch_task_state().await?;
            return Ok(is_task_in_history(&catalog, &state, uid, expected_micros)?);
        };
        let text = task["enqueuedAt"].as_str().context("the task has no `enqueuedAt`")?;
        Ok(text.parse::<jiff::Timestamp>()?.as_microsecond() as u64 == expected_micros)
    }

    async fn fetch_task_state(&self) -> Result<TaskState> {
        let (mut cluster, mut first_failure) = (RemoteCluster::new(self.client), None);
        loop {
            match fetch_current_state(&cluster).await {
                Err(error)
                    if is_transient(&error)
                        && first_failure.get_or_insert_with(Instant::now).elapsed()
                            < RETRY_TIMEOUT =>
                {
                    cluster.report_failure(&error).await;
                }
                result => return result,
            }
        }
    }

    async fn is_registered(&self, uid: TaskUid) -> Result<bool> {
        let status = self.submitter.fetch_json(Method::GET, "/cluster", None).await?;
        Ok(status["lastRegisteredTaskUid"].as_u64() >= Some(uid))
    }

    /// Checks that the cluster has the tasks after the end of `timeline`, unless none is needed.
    async fn check_continuation(
        &self,
        timeline: &Timeline,
        first_retained_uid: TaskUid,
    ) -> Result<()> {
        let IndexSelection { index_uid, until_task_uid, skipped_task_uids } =
            &self.options.selection;
        let next_uid = timeline.get_next_task_uid();
        for uid in skipped_task_uids.range(next_uid..) {
            ensure!(until_task_uid.is_none(), "--skip-task is {uid}, which is after --until-task");
            let Some(task) = find_resource(&self.submitter, &format!("/tasks/{uid}")).await? else {
                // The replay checks a task that was deleted from the history.
                let is_registered = self.is_registered(*uid).await?;
                ensure!(is_registered, "--skip-task is {uid}, and no task has that uid yet");
                continue;
            };
            let is_own = task["indexUid"] == **index_uid || task["type"] == "indexSwap";
            ensure!(is_own, "--skip-task is {uid}, which does not change `{index_uid}`");
        }
        if until_task_uid.is_none() {
            let advice = format!("add `--until-task {}`", next_uid.saturating_sub(1));
            ensure!(
                self.is_same_cluster(timeline).await?,
                "the backup is of another cluster, so later tasks cannot be replayed; {advice}"
            );
            ensure!(
                self.has_last_task(timeline).await?,
                "the cluster lacks the last task of the backup: its history has forked, or is too \
                 short to rule that out, so later tasks cannot be replayed; {advice}"
            );
            ensure!(
                first_retained_uid <= next_uid,
                "the backup has a gap: it ends before task {next_uid}, and the cluster retains tasks \
                 only from {first_retained_uid}; to accept their loss, {advice}"
            );
        }
        Ok(())
    }

    /// Returns the shards that `index` had at the end of `timeline`, changed by every later split.
    async fn find_last_placement(
        &self,
        index: &IndexView,
        timeline: &Timeline,
    ) -> Result<Placement> {
        let path = "/tasks?types=networkTopologyChange&statuses=succeeded&limit=1000";
        let tasks = self.submitter.fetch_json(Method::GET, path, None).await?;
        let mut placement =
            timeline.get_placement().cloned().unwrap_or(Placement::from_shard(FIRST_SHARD));
        let (index_uid, has_prices) =
            (&self.options.selection.index_uid, index.settings().price_list_format.is_some());
        for task in tasks["results"].as_array().into_iter().flatten().rev() {
            if task["uid"].as_u64() >= Some(timeline.get_next_task_uid()) {
                let details = &task["details"];
                let split = ShardSplit {
                    source: Deserialize::deserialize(&details["shard"])?,
                    target: Deserialize::deserialize(&details["newShard"])?,
                    moved_indexes: Deserialize::deserialize(&details["moveIndexes"])?,
                    halved_indexes: Deserialize::deserialize(&details["halveIndexes"])?,
                };
                placement = split.compute_placement(index_uid, placement, has_prices);
            }
        }
        Ok(placement)
    }

    /// Returns the request that creates the copy in the shards of `index`, which `timeline` has built.
    async fn build_creation(&self, index: &IndexView, timeline: &Timeline) -> Result<TaskRequest> {
        let mut creation = json!({"uid": self.copy_uid, "primaryKey": index.primary_key()});
        let status = self.submitter.fetch_json(Method::GET, "/cluster", None).await?;
        let mut shards = serde_json::from_value::<ClusterStatus>(status)?.node.shards;
        let index_uid = &self.options.selection.index_uid;
        let current = find_resource(&self.submitter, &format!("/indexes/{index_uid}")).await?;
        let created_at = current.and_then(|it| it["createdAt"].as_str()?.parse().ok());
        let created_at = created_at.map(|time: jiff::Timestamp| time.as_microsecond() as u64);
        // A split may have moved the index since the backup, unless it was deleted.
        let is_replicated = if created_at == Some(index.created_at()) {
            shards.retain(|shard| shard.index_uids.contains(index_uid));
            let path = format!("/indexes/{index_uid}/stats");
            shards.len() > 1
                && self.submitter.fetch_json(Method::GET, &path, None).await?["replicated"] == true
        } else {
            let placement = self.find_last_placement(index, timeline).await?;
            shards.retain(|shard| placement.contains(shard.id));
            placement.is_replicated()
        };
        if !shards.is_empty() {
            creation["shards"] = shards.iter().map(|shard| shard.id).collect();
            creation["replicated"] = is_replicated.into();
        }
        Ok(TaskRequest::from_json(Method::POST, "/indexes".into(), &creation))
    }

    /// Sends the documents in parts of about `upload_bytes`.
    async fn upload_index(
        &self,
        version: &Version,
        timeline: &Timeline,
        upload_bytes: u64,
        mut later_tasks: Option<&mut LaterTasks<'_>>,
    ) -> Result<()> {
        let mut run_upload_task = async |request: TaskRequest| {
            // `verify_upload` detects the write of another client to the copy.
            let upload = async || self.submitter.run_task(&request).await;
            let task = retry_overtaken_write(upload, async || Ok(true)).await?;
            let uid = task["uid"].as_u64().context("the task has no `uid`")?;
            self.upload_task_uids.borrow_mut().push(uid);
            if let Some(later_tasks) = &mut later_tasks {
                later_tasks.release_upload(uid).await?;
            }
            anyhow::Ok(task)
        };
        let index_uid = &self.options.selection.index_uid;
        let index =
            version.get_index(index_uid).context("the backup lacks the index at that task")?;
        let creation = self.build_creation(index, timeline).await?;
        let created_at = run_upload_task(creation).await?["enqueuedAt"].take();
        // Versions would make the cluster judge the upload itself.
        let mut settings = index.settings().to_json();
        settings["versionAttribute"].take();
        run_upload_task(self.build_settings_upload(&settings)).await?;

        let (mut cursor, mut limit) = (None, MAX_PAGE_DOCUMENT_COUNT);
        let (mut page_json, mut payload) = (Vec::new(), Vec::new());
        loop {
            let request = json!({"limit": limit, "after": cursor}).to_string();
            let request = FetchRequest::from_json(request.as_bytes())?;
            page_json.clear();
            match fetch_documents(
                version,
                index_uid,
                &request,
                &WorkContext::default(),
                &mut page_json,
            ) {
                // The page exceeds the size limit of a response.
                Err(_) if limit > 1 => {
                    limit /= 2;
                    continue;
                }
                result => result?,
            }
            let page: DocumentPage = serde_json::from_slice(&page_json)?;
            for document in page.results {
                payload.extend(document.get().bytes().chain([b'\n']));
                if payload.len() as u64 >= upload_bytes {
                    run_upload_task(self.build_document_upload(std::mem::take(&mut payload)))
                        .await?;
                }
            }
            cursor = page.next;
            if cursor.is_none() {
                break;
            }
        }
        if !payload.is_empty() {
            run_upload_task(self.build_document_upload(payload)).await?;
        }
        let suspended_view = index.create_suspended_versions_view();
        let versioned_index = suspended_view.as_ref().unwrap_or(index);
        if let Some(attribute) = &versioned_index.settings().version_attribute {
            let settings = json!({"versionAttribute": attribute});
            run_upload_task(self.build_settings_upload(&settings)).await?;
        }
        for payload in versioned_index.export_versions(upload_bytes) {
            let path = format!("/cluster/restore-versions/{}", self.copy_uid);
            let request =
                TaskRequest::new(Method::POST, path, "application/json".into(), payload.into());
            run_upload_task(request).await?;
        }
        if suspended_view.is_some() {
            run_upload_task(self.build_settings_upload(&json!({"versionAttribute": null}))).await?;
        }
        self.verify_upload(&created_at).await
    }

    /// Fails if a task of another client has changed the copy, or has deleted it and created it
    /// anew, later than `created_at`.
    async fn verify_upload(&self, created_at: &Value) -> Result<()> {
        let copy_uid = &self.copy_uid;
        let path = format!("/tasks?indexUids={copy_uid}&limit=0");
        let task_count = self.submitter.fetch_json(Method::GET, &path, None).await?["total"].take();
        let path = format!("/indexes/{copy_uid}");
        let copy = self.submitter.fetch_json(Method::GET, &path, None).await?;
        ensure!(
            task_count.as_u64() <= Some(self.upload_task_uids.borrow().len() as u64)
                && copy["createdAt"] == *created_at,
            "another client has changed or deleted the copy `{copy_uid}`"
        );
        Ok(())
    }

    fn build_settings_upload(&self, settings: &Value) -> TaskRequest {
        let path = format!("/cluster/restore-settings/{}", self.copy_uid);
        TaskRequest::from_json(Method::POST, path, settings)
    }

    fn build_document_upload(&self, payload: Vec<u8>) -> TaskRequest {
        let path = format!("/cluster/restore-documents/{}", self.copy_uid);
        TaskRequest::new(Method::POST, path, "application/x-ndjson".into(), payload.into())
    }

    async fn set_pin(&self, batch_uid: Option<BatchUid>) -> Result<RetainedRange> {
        set_pin(&self.submitter, self.pin_id, batch_uid).await
    }

    async fn has_index(&self, uid: &str) -> Result<bool> {
        has_index(&self.submitter, uid).await
    }

    async fn run_task(&self, method: Method, path: String, body: Value) -> Result<Value> {
        self.submitter.run_task(&TaskRequest::from_json(method, path, &body)).await
    }
}
