//! `lockstep backup --follow`: archives every task, and takes a generation periodically.
//!
//! A pin in the cluster's log retains the payloads that are not archived yet, so a restart of this
//! command or of any node leaves no gap.

use std::cell::Cell;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use lockstep_cluster::backup::{
    ArchivePage, ArchiveWriter, ArchivedBatch, BackupCatalog, BackupError, LastTasks, MemberList,
    UnfinishedTaskWriter,
};
use lockstep_types::{BatchUid, IndexOperation};
use serde_json::json;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::remote::RemoteCluster;
use super::{BackupWriter, COPY_UID_PREFIX, fetch_current_state, is_transient, run_blocking};
use crate::Client;
use crate::signal::listen_for_termination;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How often an idle archive renews its pin and the age of the backup.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(30);

pub(super) async fn follow_cluster(
    writer: &BackupWriter,
    client: &Client,
    generation_interval: Duration,
) -> Result<()> {
    let termination = listen_for_termination()?;
    // `None` until the pin exists, and then the first batch after the last gap or restored index.
    let (range_start, range_starts) = watch::channel(None);
    let archive = writer.catalog.open_archive()?;
    let initial_range_start = &Cell::new(None);
    let mut follower = Follower {
        writer,
        archive,
        unfinished_tasks: UnfinishedTaskWriter::open(&writer.catalog)?,
        pin_id: None,
        membership: None,
        api_key_change_id: None,
        renewed_at: Instant::now(),
        range_start,
        initial_range_start,
    };
    tokio::select! {
        result = follower.run_archive(RemoteCluster::new(client)) => result,
        result = run_generations(writer, RemoteCluster::new(client), generation_interval, range_starts, initial_range_start) => result,
        _ = termination => Ok(()),
    }
}

/// Returns the first batch after the last gap or restored index that follows the newest generation,
/// or 0. An earlier run may have stopped before it took the generation that those need.
fn find_range_start(catalog: &BackupCatalog) -> Result<BatchUid, BackupError> {
    let Some(newest) = catalog.find_newest_generation()? else { return Ok(0) };
    let (mut range_start, mut expected_uid) = (0, newest.get_replay_start().0);
    catalog.visit_archived_batches(expected_uid, |batch| {
        if has_restoring_swap(batch) {
            range_start = batch.uid + 1;
        } else if batch.uid != expected_uid {
            range_start = batch.uid;
        }
        expected_uid = batch.uid + 1;
    })?;
    Ok(range_start)
}

/// Takes a generation each `interval`, and an additional one if the newest does not reach the archive.
async fn run_generations(
    writer: &BackupWriter,
    mut cluster: RemoteCluster<'_>,
    interval: Duration,
    mut range_starts: watch::Receiver<Option<BatchUid>>,
    initial_range_start: &Cell<Option<BatchUid>>,
) -> Result<()> {
    // This reads up to `interval` of the archive, which must not wait for it.
    while initial_range_start.get().is_none() {
        match run_blocking(&writer.catalog, find_range_start).await {
            Err(error) if is_transient(&error) => cluster.report_failure(&error).await,
            result => initial_range_start.set(Some(result?)),
        }
    }
    loop {
        let range_start = *range_starts.wait_for(Option::is_some).await?;
        let range_start = range_start.max(initial_range_start.get()).unwrap_or_default();
        let generations =
            match run_blocking(&writer.catalog, |it| it.read_newest_generations(1)).await {
                Err(error) if is_transient(&error) => {
                    cluster.report_failure(&error).await;
                    continue;
                }
                result => result?,
            };
        let reaches_archive =
            generations.first().is_some_and(|newest| newest.get_replay_start().0 >= range_start);
        let periodic = generations.iter().find(|generation| !generation.is_additional);
        let started_at =
            Duration::from_micros(periodic.map_or(0, |periodic| periodic.manifest.started_at));
        let remaining = (started_at + interval).saturating_sub(SystemTime::UNIX_EPOCH.elapsed()?);
        if reaches_archive
            && !remaining.is_zero()
            && timeout(remaining.min(interval), range_starts.changed()).await.is_ok()
        {
            continue;
        }
        let is_additional = !reaches_archive && !remaining.is_zero();
        match writer.create_generation(&cluster, range_start, is_additional).await {
            Ok(()) if is_additional => {}
            Err(error) if is_transient(&error) => cluster.report_failure(&error).await,
            // The node's clock may be behind this machine's by more than `interval`.
            Ok(()) => drop(timeout(interval, range_starts.changed()).await),
            error => return error,
        }
    }
}

struct Follower<'a> {
    writer: &'a BackupWriter,
    archive: ArchiveWriter,
    unfinished_tasks: UnfinishedTaskWriter,
    pin_id: Option<u64>,
    /// The last that this run has written.
    membership: Option<MemberList>,
    /// That of the last page with API keys.
    api_key_change_id: Option<u128>,
    renewed_at: Instant,
    range_start: watch::Sender<Option<BatchUid>>,
    /// Like `range_start`, for the archive that earlier runs have written. `None` until that is read.
    initial_range_start: &'a Cell<Option<BatchUid>>,
}

impl Follower<'_> {
    async fn run_archive(&mut self, mut cluster: RemoteCluster<'_>) -> Result<()> {
        let mut api_key_revision = None;
        cluster.adapt_timeout(Duration::ZERO);
        loop {
            let started_at = Instant::now();
            match self.archive_page(&cluster, &mut api_key_revision).await {
                Ok(has_more) => {
                    cluster.adapt_timeout(started_at.elapsed());
                    if !has_more {
                        sleep(POLL_INTERVAL).await;
                    }
                }
                Err(error) if is_transient(&error) => {
                    // A fork follows an outage, and release 0.2.0 sends no `api_key_change_id`.
                    api_key_revision = None;
                    cluster.report_failure(&error).await;
                }
                Err(error) => return Err(error),
            }
        }
    }

    fn get_next_batch_uid(&self) -> BatchUid {
        self.archive.get_end().map_or(0, |(uid, _)| uid + 1)
    }

    /// Returns whether the next page can be requested at once.
    async fn archive_page(
        &mut self,
        cluster: &RemoteCluster<'_>,
        api_key_revision: &mut Option<u64>,
    ) -> Result<bool> {
        let last_tasks = LastTasks::from_generation(&self.writer.catalog)?
            .add_unfinished_tasks(&self.unfinished_tasks);
        let task_uid = Some(self.unfinished_tasks.get_first_requested_uid());
        let page = cluster
            .read_archive_page(self.get_next_batch_uid(), task_uid, *api_key_revision)
            .await?;
        let (location, covered_until, has_more) =
            (page.location.clone(), page.covered_until, page.has_more);
        let has_batches = !page.batches.is_empty();
        let result = self.store_page(cluster, page, &last_tasks, api_key_revision).await;
        if let Some(location) = &location {
            cluster.close_backup(location).await;
        }
        let (pin_id, has_more_tasks) = result?;
        if has_batches || self.pin_id.is_none() || self.renewed_at.elapsed() >= RENEWAL_INTERVAL {
            // Without a generation that it continues, the archive restores nothing.
            let newest = self.writer.catalog.find_newest_generation()?;
            let start = newest.map(|generation| generation.get_replay_start().0);
            let is_restorable = self.pin_id.is_some()
                && start >= *self.range_start.borrow()
                && self.initial_range_start.get().is_some_and(|uid| start >= Some(uid));
            let next_uid = self.get_next_batch_uid();
            let update = json!({
                "pinId": pin_id,
                "batchUid": next_uid,
                "coveredUntil": covered_until.filter(|_| is_restorable),
            });
            let retained_uid = cluster.update_backups(update).await?["firstBatchUid"].as_u64();
            self.record_gap(retained_uid.filter(|uid| *uid > next_uid).unwrap_or(0));
            (self.pin_id, self.renewed_at) = (Some(pin_id), Instant::now());
        }
        Ok(has_more || has_more_tasks)
    }

    /// Returns the id of the directory's pin, and whether the node has more unfinished tasks.
    async fn store_page(
        &mut self,
        cluster: &RemoteCluster<'_>,
        mut page: ArchivePage,
        last_tasks: &LastTasks,
        api_key_revision: &mut Option<u64>,
    ) -> Result<(u64, bool)> {
        let catalog = &self.writer.catalog;
        let pin_id = catalog.claim_directory(page.cluster_id, rand::random())?;
        last_tasks.check_page(&page, self.archive.get_end())?;
        let first_uid = page.batches.first().map(|batch| batch.uid);
        let gap_end = first_uid.filter(|uid| *uid > self.get_next_batch_uid());
        let is_unverified_start = self.pin_id.is_none()
            && (page.previous_digest.is_none() || catalog.has_recorded_fork()?);
        if gap_end.is_some() || is_unverified_start {
            check_task_history(catalog, cluster).await?;
        }
        if let Some(membership) = page.membership.take()
            && self.membership.as_ref().is_none_or(|stored| stored.members != membership.members)
        {
            catalog.write_membership(&membership)?;
            self.membership = Some(membership);
        }
        if let Some(keys) = &page.api_keys {
            catalog.write_api_keys(keys)?;
            *api_key_revision = Some(keys.revision);
            self.api_key_change_id = page.api_key_change_id;
        } else if page.api_key_change_id != self.api_key_change_id {
            // A fork has changed the keys without raising their revision. The next page has them.
            *api_key_revision = None;
        }
        if let Some(list) = page.webhooks.take() {
            catalog.write_webhooks(list)?;
        }
        let tasks =
            page.batches.iter().flat_map(|batch| &batch.tasks).chain(&page.unfinished_tasks);
        let files = tasks.filter_map(|task| Some((task.replay.uid, task.get_payload_file()?)));
        for ((uid, file), location) in files.zip(page.location.iter().cycle()) {
            self.writer.reservations.reserve_file(file.hash).await;
            if !self.unfinished_tasks.has_payload_file(uid, file) {
                cluster.copy_file(location, file, &catalog.directory, "partial-archive").await?;
            }
        }
        if let Some(uid) = gap_end {
            self.record_gap(uid);
        }
        // A replay cannot pass the swap of a restored index, so the next undo needs a later generation.
        for batch in &page.batches {
            if has_restoring_swap(batch) {
                self.record_range_start(batch.uid + 1);
            }
        }
        self.archive.append_batches(std::mem::take(&mut page.batches))?;
        let has_more_tasks = self.unfinished_tasks.write_page(page)?;
        self.writer.reservations.release_files();
        Ok((pin_id, has_more_tasks))
    }

    /// Records that the cluster has released batches before `batch_uid` that the archive lacks.
    fn record_gap(&self, batch_uid: BatchUid) {
        if self.record_range_start(batch_uid) && batch_uid > 0 && self.archive.get_end().is_some() {
            eprintln!("The archive has a gap before batch {batch_uid}; a new generation follows.");
        }
    }

    /// Returns whether `batch_uid` is later than the previous start.
    fn record_range_start(&self, batch_uid: BatchUid) -> bool {
        self.range_start.send_if_modified(|start| {
            let previous = *start;
            *start = previous.max(Some(batch_uid));
            *start != previous
        })
    }
}

/// Compares the directory with the cluster's task history, because no digest spans a gap.
async fn check_task_history(catalog: &BackupCatalog, cluster: &RemoteCluster<'_>) -> Result<()> {
    let last_tasks = LastTasks::from_directory(catalog)?;
    if last_tasks.is_empty() {
        return Ok(());
    }
    Ok(last_tasks.check_state(&fetch_current_state(cluster).await?, false)?)
}

fn has_restoring_swap(batch: &ArchivedBatch) -> bool {
    batch.tasks.iter().flat_map(|task| &task.replay.operation).any(|operation| {
        matches!(operation, IndexOperation::SwapIndexes { .. })
            && operation.list_index_uids().iter().any(|uid| uid.starts_with(COPY_UID_PREFIX))
    })
}
