//! Selects the records and files that the kept generations do not need.

use std::collections::BTreeSet;

use lockstep_types::{BatchUid, Digest};

use super::BackupError;
use super::catalog::{ARCHIVE_NAME, BackupCatalog, format_record_name};
use super::format::{ArchivedTask, Generation};
use super::store::parse_file_entry;

/// The caller removes the generations, then the archive files, and then the unused files, so that an
/// interruption leaves every remaining generation whole.
pub struct PruningPlan {
    /// Oldest first.
    pub removed_generations: Vec<String>,
    pub removed_archive_files: Vec<String>,
    /// The files of the kept generations and of the unfinished tasks.
    pub kept_hashes: BTreeSet<Digest>,
    /// The kept archive files, whose payloads are kept too.
    pub kept_archive_uids: Vec<BatchUid>,
}

impl BackupCatalog {
    /// Keeps [`Self::read_newest_generations`] and the archive from the oldest of them on. Fails unless
    /// the store lists `newest`, which was just added.
    pub fn plan_pruning(
        &self,
        kept_count: usize,
        newest: &Generation,
    ) -> Result<PruningPlan, BackupError> {
        self.directory.store.clear_cache();
        let mut names = self.list_generations()?;
        let generations = self.read_last_generations(&mut names, kept_count)?;
        if generations.first() != Some(newest) {
            return Err(BackupError::Io {
                path: self.directory.store.describe_entry("").into(),
                source: std::io::Error::other("the new generation is not listed as the newest"),
            });
        }
        let first_uids = generations.iter().map(|generation| generation.get_replay_start().0);
        let first_uid = first_uids.min().expect("the newest generation is kept");
        // A task moves from these records to the archive, so the archive is listed after it.
        let mut unfinished_files = Vec::new();
        self.visit_unfinished_records(|_, tasks| {
            unfinished_files
                .extend(tasks.iter().flatten().filter_map(ArchivedTask::get_payload_file));
        })?;
        let (removed_uids, kept_archive_uids) = self.split_archive_files(first_uid)?;
        let files = generations.iter().flat_map(|generation| generation.manifest.list_files());
        let files = files.chain(unfinished_files);
        let format_name = |uid| format_record_name(ARCHIVE_NAME, uid);
        Ok(PruningPlan {
            removed_generations: names,
            removed_archive_files: removed_uids.into_iter().map(format_name).collect(),
            kept_hashes: files.map(|file| file.hash).collect(),
            kept_archive_uids,
        })
    }

    /// Returns the files that the archive file `first_uid` names. A corrupt one names none.
    pub fn list_archived_hashes(&self, first_uid: BatchUid) -> Result<Vec<Digest>, BackupError> {
        let batches = self.read_intact_batches(first_uid)?.unwrap_or_default();
        let tasks = batches.iter().flat_map(|batch| &batch.tasks);
        Ok(tasks.filter_map(ArchivedTask::get_payload_file).map(|file| file.hash).collect())
    }

    /// Returns the entries of the subdirectory `name` that are named by a hash.
    pub fn list_hashes(&self, name: &str) -> Result<Vec<Digest>, BackupError> {
        let names = self.directory.store.list_entries(name)?;
        let mut hashes = Vec::from_iter(names.iter().filter_map(|name| parse_file_entry(name)));
        hashes.dedup();
        Ok(hashes)
    }
}
