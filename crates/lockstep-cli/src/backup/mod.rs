//! `lockstep backup`: copies generations, and optionally every later task, to a directory or a bucket.

mod follow;
mod pruning;
mod remote;
mod s3;
mod target;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::join_all;
use lockstep_cluster::backup::{BackupCatalog, BackupError, BackupManifest, Generation, LastTasks};
use lockstep_tasks::TaskState;
use lockstep_types::IndexFile;
use pruning::FileReservations;
pub use remote::RemoteCluster;
use serde_json::json;
pub use target::{BackupTarget, create_target_parser, open_directory};

use super::{ConnectionOptions, ResponseError, create_progress_bar};

/// Begins the temporary uid of an index that `restore-index` uploads.
pub const COPY_UID_PREFIX: &str = "lockstep-restore-";
/// Each attempt may reach another node, and reuses the files of the earlier ones.
const MIN_ATTEMPT_COUNT: usize = 3;
/// Each hides the round trips of the others, to the node and to the store.
const PARTIAL_NAMES: [&str; 4] = ["partial", "partial-1", "partial-2", "partial-3"];
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The longest wait for blocking jobs after a signal.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);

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

/// Runs `job` on another thread, because the archive shares the caller's.
async fn run_blocking<T: Send + 'static>(
    catalog: &BackupCatalog,
    job: impl FnOnce(&BackupCatalog) -> Result<T, BackupError> + Send + 'static,
) -> Result<T> {
    let catalog = catalog.clone();
    Ok(tokio::task::spawn_blocking(move || job(&catalog)).await??)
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
    reservations: FileReservations,
    /// The files that failed attempts at the next generation have copied or verified.
    verified_files: RefCell<BTreeSet<IndexFile>>,
}

impl BackupWriter {
    /// Fails unless each checkpoint holds the first `min_batch_count` batches.
    async fn create_generation(
        &self,
        cluster: &RemoteCluster<'_>,
        min_batch_count: u64,
        is_additional: bool,
    ) -> Result<()> {
        let last_tasks = run_blocking(&self.catalog, LastTasks::from_directory).await?;
        let manifest = cluster.open_backup().await?;
        let location = manifest.location.clone();
        let position = manifest.list_checkpoints().get_lowest_position();
        let batch_count = position.map_or(0, |position| position.batch_uid + 1);
        let result = match batch_count >= min_batch_count {
            true => tokio::select! {
                result = self.copy_generation(cluster, manifest, last_tasks, is_additional) => result,
                never = cluster.run_renewals(&location) => match never {},
            },
            false => {
                Err(anyhow!("the node has no checkpoint of batch {} yet", min_batch_count - 1))
            }
        };
        cluster.close_backup(&location).await;
        let generation = result?;
        self.verified_files.take();
        self.prune_generations(generation).await.context("cannot delete old generations")
    }

    /// Copies the files that the directory lacks or holds corrupt.
    async fn copy_generation(
        &self,
        cluster: &RemoteCluster<'_>,
        manifest: BackupManifest,
        last_tasks: LastTasks,
        is_additional: bool,
    ) -> Result<Generation> {
        ensure!(
            self.allows_stale || !manifest.is_stale,
            "the node reaches no leader and may lack acknowledged tasks; use another node, or --allow-stale"
        );
        let task_state = download_task_state(cluster, &manifest).await?;
        let (generation, state) = run_blocking(&self.catalog, move |catalog| {
            let (generation, state) = Generation::new(manifest, &task_state)?;
            let generation = Generation { is_additional, ..generation };
            catalog.claim_directory(generation.cluster_id, rand::random())?;
            last_tasks.check_state(&state, generation.manifest.is_stale)?;
            catalog.check_successor(&generation)?;
            let file = generation.manifest.task_state;
            let mut writer = catalog.directory.create_file(file, PARTIAL_NAMES[0])?;
            writer.append_chunk(&task_state).and_then(|()| writer.finish_file())?;
            Ok((generation, state))
        })
        .await?;

        let (manifest, directory) = (&generation.manifest, &self.catalog.directory);
        self.verified_files.borrow_mut().insert(manifest.task_state);
        let files = manifest.list_files();
        let total_bytes = files.iter().map(|file| file.size_bytes).sum();
        let progress = create_progress_bar(total_bytes)?;
        let copied_bytes = Cell::new(manifest.task_state.size_bytes);
        let mut files = Vec::from_iter(files);
        files.sort_by_key(|file| file.size_bytes);
        let files = RefCell::new(files);
        let take_largest_file = || files.borrow_mut().pop();
        let copy_files = async |partial_name| {
            while let Some(file) = take_largest_file() {
                if !self.verified_files.borrow().contains(&file) {
                    let copy = cluster.copy_file(&manifest.location, file, directory, partial_name);
                    let byte_count = copy.await.inspect_err(|_| files.borrow_mut().clear())?;
                    copied_bytes.update(|sum| sum + byte_count);
                    self.verified_files.borrow_mut().insert(file);
                }
                progress.inc(file.size_bytes);
            }
            anyhow::Ok(())
        };
        // No copy is canceled, so that the next attempt is the only writer of its partial file.
        join_all(PARTIAL_NAMES.map(copy_files)).await.into_iter().collect::<Result<()>>()?;
        let copied_bytes = copied_bytes.get();
        let added = generation.clone();
        run_blocking(&self.catalog, move |catalog| catalog.add_generation(&added, &state)).await?;
        progress.finish_and_clear();
        println!("The backup is complete. Copied {copied_bytes} of {total_bytes} bytes.");
        if !manifest.is_stale
            && let Err(error) =
                cluster.update_backups(json!({"coveredUntil": manifest.started_at})).await
        {
            eprintln!("The cluster has not recorded the time of this backup: {error:#}");
        }
        Ok(generation)
    }
}

pub fn create_backup(options: BackupOptions) -> Result<()> {
    let target = &options.target;
    let (catalog, _lock) =
        target.open_for_writing().with_context(|| format!("cannot write a backup to {target}"))?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(write_backup(options, catalog));
    // The lock outlasts the blocking jobs, which may still change the backup.
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    result
}

async fn write_backup(options: BackupOptions, catalog: BackupCatalog) -> Result<()> {
    let attempt_count = options.connection.urls.len().max(MIN_ATTEMPT_COUNT);
    let client = super::connect_to_node(options.connection).await?;
    let writer = BackupWriter {
        catalog,
        target: options.target,
        kept_count: options.keep_generations.into(),
        allows_stale: options.allow_stale,
        reservations: FileReservations::default(),
        verified_files: RefCell::default(),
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
