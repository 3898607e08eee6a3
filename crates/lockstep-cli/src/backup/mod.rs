//! `lockstep backup`: copies generations, and optionally every later task, to a directory or a bucket.

mod follow;
mod remote;
mod s3;
mod target;

use std::cell::{Cell, RefCell};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::join_all;
use lockstep_cluster::backup::{BackupCatalog, BackupError, BackupManifest, Generation, LastTasks};
use lockstep_tasks::TaskState;
pub use remote::RemoteCluster;
use serde_json::json;
pub use target::{BackupTarget, create_target_parser, open_directory};
use tokio::sync::Mutex;

use super::{ConnectionOptions, ResponseError, create_progress_bar};

/// Begins the temporary uid of an index that `restore-index` uploads.
pub const COPY_UID_PREFIX: &str = "lockstep-restore-";
/// Each attempt may reach another node, and reuses the files of the earlier ones.
const MIN_ATTEMPT_COUNT: usize = 3;
/// Each hides the round trips of the others, to the node and to the store.
const PARTIAL_NAMES: [&str; 4] = ["partial", "partial-1", "partial-2", "partial-3"];
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct BackupOptions {
    /// Directory or `s3://BUCKET/PREFIX` of one cluster's backups. Its generations share their files
    #[arg(value_name = "DIR", value_parser = create_target_parser())]
    target: BackupTarget,
    /// Keep running, and archive every later task
    #[arg(long)]
    follow: bool,
    /// Number of generations to keep, with the archive since the oldest
    #[arg(long, value_name = "N", default_value_t = 7, value_parser = clap::value_parser!(u16).range(1..))]
    keep_generations: u16,
    /// With --follow, the period of new generations
    #[arg(long, value_name = "SECONDS", default_value_t = 24 * 3600, value_parser = clap::value_parser!(u32).range(1..))]
    generation_interval: u32,
    /// Accept a backup from a node that reaches no leader, and so may lack acknowledged tasks
    #[arg(long, conflicts_with = "follow")]
    allow_stale: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

/// Whether another attempt, perhaps on another node, may succeed.
pub fn is_transient(error: &anyhow::Error) -> bool {
    match (error.downcast_ref::<ResponseError>(), error.downcast_ref::<BackupError>()) {
        (Some(error), _) => !matches!(error.status.as_u16(), 400 | 401 | 403),
        (_, Some(error)) => matches!(error, BackupError::Io { .. }),
        _ => true,
    }
}

async fn download_task_state(
    cluster: &RemoteCluster<'_>,
    manifest: &BackupManifest,
) -> Result<Vec<u8>> {
    let mut task_state = Vec::new();
    let append_chunk = async |chunk| {
        task_state.extend(chunk);
        Ok(())
    };
    cluster.read_file(&manifest.location, manifest.task_state, append_chunk).await?;
    Ok(task_state)
}

/// Returns a task state with everything that was acknowledged before the call.
pub async fn fetch_current_state(cluster: &RemoteCluster<'_>) -> Result<TaskState> {
    let manifest = cluster.open_backup().await?;
    let task_state = download_task_state(cluster, &manifest).await;
    cluster.close_backup(&manifest.location).await;
    ensure!(!manifest.is_stale, "the node reaches no leader");
    Ok(Generation::new(manifest, &task_state?)?.1)
}

struct BackupWriter {
    target: BackupTarget,
    catalog: BackupCatalog,
    kept_count: usize,
    allows_stale: bool,
    /// Held by the archive from the first file of a page to its record, and by pruning.
    files_lock: Mutex<()>,
}

impl BackupWriter {
    /// Fails unless each checkpoint holds the first `min_batch_count` batches.
    async fn create_generation(
        &self,
        cluster: &RemoteCluster<'_>,
        min_batch_count: u64,
        is_additional: bool,
    ) -> Result<()> {
        let last_tasks = LastTasks::from_directory(&self.catalog)?;
        let manifest = cluster.open_backup().await?;
        let location = manifest.location.clone();
        let position = manifest.list_checkpoints().get_lowest_position();
        let batch_count = position.map_or(0, |position| position.batch_uid + 1);
        let result = match batch_count >= min_batch_count {
            true => self.copy_generation(cluster, manifest, &last_tasks, is_additional).await,
            false => {
                Err(anyhow!("the node has no checkpoint of batch {} yet", min_batch_count - 1))
            }
        };
        cluster.close_backup(&location).await;
        result?;
        let _guard = self.files_lock.lock().await;
        // A restore that is reading the directory postpones the pruning to the next generation.
        if let Some(_lock) = self.target.try_lock_for_pruning()? {
            let pruning = self.catalog.prune_generations(self.kept_count);
            pruning.context("cannot delete old generations")?;
        }
        Ok(())
    }

    /// Copies the files that the directory lacks or holds corrupt.
    async fn copy_generation(
        &self,
        cluster: &RemoteCluster<'_>,
        manifest: BackupManifest,
        last_tasks: &LastTasks,
        is_additional: bool,
    ) -> Result<()> {
        ensure!(
            self.allows_stale || !manifest.is_stale,
            "the node reaches no leader and may lack acknowledged tasks; use another node, or --allow-stale"
        );
        let task_state = download_task_state(cluster, &manifest).await?;
        let (generation, state) = Generation::new(manifest, &task_state)?;
        let generation = Generation { is_additional, ..generation };
        self.catalog.claim_directory(generation.cluster_id, rand::random())?;
        last_tasks.check_state(&state, generation.manifest.is_stale)?;
        self.catalog.check_successor(&generation)?;

        let (manifest, directory) = (&generation.manifest, &self.catalog.directory);
        let mut writer = directory.create_file(manifest.task_state, PARTIAL_NAMES[0])?;
        writer.append_chunk(&task_state).and_then(|()| writer.finish_file())?;
        let files = manifest.list_files();
        let total_bytes = files.iter().map(|file| file.size_bytes).sum();
        let progress = create_progress_bar(total_bytes)?;
        let copied_bytes = Cell::new(task_state.len() as u64);
        let mut files = Vec::from_iter(files);
        files.sort_by_key(|file| file.size_bytes);
        let files = RefCell::new(files);
        let take_largest_file = || files.borrow_mut().pop();
        let copy_files = async |partial_name| {
            while let Some(file) = take_largest_file() {
                let copy = cluster.copy_file(&manifest.location, file, directory, partial_name);
                let byte_count = copy.await.inspect_err(|_| files.borrow_mut().clear())?;
                copied_bytes.update(|sum| sum + byte_count);
                progress.inc(file.size_bytes);
            }
            anyhow::Ok(())
        };
        // No copy is canceled, so that the next attempt is the only writer of its partial file.
        join_all(PARTIAL_NAMES.map(copy_files)).await.into_iter().collect::<Result<()>>()?;
        let copied_bytes = copied_bytes.get();
        self.catalog.add_generation(&generation, &state)?;
        progress.finish_and_clear();
        println!("The backup is complete. Copied {copied_bytes} of {total_bytes} bytes.");
        if !manifest.is_stale
            && let Err(error) =
                cluster.update_backups(json!({"coveredUntil": manifest.started_at})).await
        {
            eprintln!("The cluster has not recorded the time of this backup: {error:#}");
        }
        Ok(())
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn create_backup(options: BackupOptions) -> Result<()> {
    let target = options.target;
    let (catalog, _lock) =
        target.open_for_writing().with_context(|| format!("cannot write a backup to {target}"))?;
    let attempt_count = options.connection.urls.len().max(MIN_ATTEMPT_COUNT);
    let client = super::connect_to_node(options.connection).await?;
    let writer = BackupWriter {
        catalog,
        target,
        kept_count: options.keep_generations.into(),
        allows_stale: options.allow_stale,
        files_lock: Mutex::default(),
    };
    if options.follow {
        let interval = Duration::from_secs(options.generation_interval.into());
        return follow::follow_cluster(&writer, &client, interval).await;
    }
    let mut cluster = RemoteCluster::new(&client);
    for _ in 1..attempt_count {
        match writer.create_generation(&cluster, 0, false).await {
            Err(error) if is_transient(&error) => cluster.report_failure(&error).await,
            result => return result,
        }
    }
    writer.create_generation(&cluster, 0, false).await
}
