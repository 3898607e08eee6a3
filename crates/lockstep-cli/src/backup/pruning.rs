//! Deletes old generations while the archive continues.
//!
//! Each step is a short blocking job on another thread. The archive reserves the files of a page before
//! it looks for them, so it waits only for the deletion of a file that has the same content.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use lockstep_cluster::backup::{BackupCatalog, BackupError, BackupStore, FILES_NAME, Generation};
use lockstep_types::Digest;

use super::{BackupWriter, run_blocking};

const MAX_CONCURRENT_REQUEST_COUNT: usize = 16;
const FILES_PER_DELETION: usize = 256;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The files that the archive needs, and that the records which pruning has read may not name.
#[derive(Default)]
pub(super) struct FileReservations(RefCell<ReservationState>);

#[derive(Default)]
struct ReservationState {
    is_pruning: bool,
    reserved_hashes: BTreeSet<Digest>,
    /// Those of the deletion in progress.
    deleted_hashes: Vec<Digest>,
}

impl FileReservations {
    /// Returns once no deletion can affect the file `hash`.
    pub async fn reserve_file(&self, hash: Digest) {
        self.0.borrow_mut().reserved_hashes.insert(hash);
        while self.0.borrow().deleted_hashes.contains(&hash) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Call this when a stored record names every reserved file.
    pub fn release_files(&self) {
        let mut state = self.0.borrow_mut();
        if !state.is_pruning {
            state.reserved_hashes.clear();
        }
    }

    /// Calls `delete` with those of `hashes` that are not reserved.
    async fn delete_unreserved(
        &self,
        hashes: &[Digest],
        delete: impl AsyncFn(Vec<Digest>) -> Result<()>,
    ) -> Result<()> {
        for chunk in hashes.chunks(FILES_PER_DELETION) {
            let mut chunk = chunk.to_vec();
            chunk.retain(|hash| !self.0.borrow().reserved_hashes.contains(hash));
            self.0.borrow_mut().deleted_hashes.clone_from(&chunk);
            let result = delete(chunk).await;
            self.0.borrow_mut().deleted_hashes.clear();
            result?;
        }
        Ok(())
    }
}

type Deletion = fn(&dyn BackupStore, &[Digest]) -> Result<(), BackupError>;

impl BackupWriter {
    /// `newest` was just added. No generation may be copied meanwhile.
    pub(super) async fn prune_generations(&self, newest: Generation) -> Result<()> {
        self.reservations.0.borrow_mut().is_pruning = true;
        let result = self.delete_unused_entries(newest).await;
        self.reservations.0.borrow_mut().is_pruning = false;
        result
    }

    async fn delete_unused_entries(&self, newest: Generation) -> Result<()> {
        let (catalog, kept_count) = (&self.catalog, self.kept_count);
        let mut plan =
            run_blocking(catalog, move |it| it.plan_pruning(kept_count, &newest)).await?;
        let mut archived_hashes = stream::iter(plan.kept_archive_uids)
            .map(|uid| run_blocking(catalog, move |it| it.list_archived_hashes(uid)))
            .buffer_unordered(MAX_CONCURRENT_REQUEST_COUNT);
        while let Some(hashes) = archived_hashes.try_next().await? {
            plan.kept_hashes.extend(hashes);
        }
        // A restore that is reading the directory postpones the pruning to the next generation.
        let target = self.target.clone();
        let locking = tokio::task::spawn_blocking(move || target.try_lock_for_pruning());
        let Some(_lock) = locking.await?? else { return Ok(()) };
        let remove_record =
            |name: String| run_blocking(catalog, move |it| it.directory.store.remove_record(&name));
        for name in plan.removed_generations {
            remove_record(name).await?;
        }
        let removals = stream::iter(plan.removed_archive_files).map(remove_record);
        removals.buffer_unordered(MAX_CONCURRENT_REQUEST_COUNT).try_collect::<()>().await?;

        let mut hashes = run_blocking(catalog, |it| it.list_hashes(FILES_NAME)).await?;
        hashes.retain(|hash| !plan.kept_hashes.contains(hash));
        self.delete_files(&hashes, |store, hashes| store.remove_files(hashes)).await?;
        let hashes =
            run_blocking(catalog, |it| it.list_hashes(BackupCatalog::UPLOADS_NAME)).await?;
        self.delete_files(&hashes, |store, hashes| store.abort_uploads(hashes)).await
    }

    async fn delete_files(&self, hashes: &[Digest], deletion: Deletion) -> Result<()> {
        let delete = async |chunk: Vec<Digest>| {
            run_blocking(&self.catalog, move |it| deletion(&*it.directory.store, &chunk)).await
        };
        self.reservations.delete_unreserved(hashes, delete).await
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn archive_waits_only_for_the_deletion_of_its_own_file() -> Result<()> {
        let [earlier, archived, unused, other] = [0, 1, 2, 3].map(|byte| Digest([byte; 32]));
        let reservations = FileReservations::default();
        reservations.reserve_file(earlier).await;
        reservations.release_files();
        reservations.reserve_file(archived).await;
        reservations.0.borrow_mut().is_pruning = true;
        reservations.release_files();
        let delete = async |hashes: Vec<Digest>| {
            assert_eq!(hashes, [earlier, unused]);
            assert!(reservations.reserve_file(other).now_or_never().is_some());
            assert!(reservations.reserve_file(unused).now_or_never().is_none());
            Ok(())
        };
        reservations.delete_unreserved(&[earlier, archived, unused], delete).await?;
        assert!(reservations.reserve_file(unused).now_or_never().is_some());
        Ok(())
    }
}
