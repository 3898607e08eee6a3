//! Checkpoints: creation, atomic commit, recovery, installation, and the retention of their files.

mod manifest;
mod rebuild;
mod scrub;

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Weak};

use lockstep_types::{AppliedPosition, Checkpoint, IndexFile};
use parking_lot::{Mutex, ReentrantMutex, ReentrantMutexGuard};
pub(crate) use scrub::Scrubber;

use self::manifest::{
    decode_versioned, encode_manifest, encode_versioned, list_sections, open_version,
};
use self::rebuild::rebuild_unreadable_sections;
use crate::lock_order::{LockRank, RankGuard};
use crate::parallel::map_in_parallel;
use crate::publisher::VersionPublisher;
use crate::storage::{
    Downloads, FileStore, Section, StoredFile, create_corruption_error, pack_sections,
};
use crate::{MergePolicy, Version, migration};

/// Holds the BLAKE3 hash of the rest of the file, the format version, and the committed checkpoint.
const CHECKPOINT_FILE_NAME: &str = "checkpoint";
/// Holds the fallback checkpoint, in the same format.
const FALLBACK_FILE_NAME: &str = "fallback-checkpoint";

/// Whether the files that nothing refers to may be deleted.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Deletion {
    /// Any file may be needed, because the stored checkpoint has not been read.
    #[default]
    Forbidden,
    /// The files of the stored checkpoint are known, but it is not loaded. The others may be those
    /// of an interrupted transfer.
    AwaitingTransferTarget,
    Allowed,
}

/// References to files other than those of versions.
#[derive(Default)]
struct Retention {
    committed: Option<Arc<Checkpoint>>,
    fallback: Option<Arc<Checkpoint>>,
    /// Every checkpoint that was returned to a caller.
    issued: Vec<Weak<Checkpoint>>,
    /// Checkpoints that a restart may load: one that failed to load, and those whose commit failed.
    unconfirmed: Vec<Arc<Checkpoint>>,
    transfer_target: Option<Checkpoint>,
    deletion: Deletion,
}

impl Retention {
    fn set_fallback(&mut self, checkpoint: Option<Arc<Checkpoint>>) {
        self.issued.extend(checkpoint.as_ref().map(Arc::downgrade));
        self.fallback = checkpoint;
    }

    fn set_committed(&mut self, checkpoint: Option<Arc<Checkpoint>>) {
        self.issued.extend(checkpoint.as_ref().map(Arc::downgrade));
        self.committed = checkpoint;
        self.unconfirmed.clear();
        self.deletion = Deletion::Allowed;
    }
}

pub(crate) struct Checkpointer {
    files: FileStore,
    pub downloads: Downloads,
    publisher: Arc<VersionPublisher>,
    /// Held while the committed checkpoint changes or files are packed.
    commit_lock: ReentrantMutex<()>,
    retention: Mutex<Retention>,
}

impl Checkpointer {
    pub fn new(files: FileStore, publisher: Arc<VersionPublisher>) -> Self {
        let (downloads, commit_lock, retention) =
            (Downloads::new(files.clone()), Default::default(), Mutex::default());
        Self { files, downloads, publisher, commit_lock, retention }
    }

    fn lock_commits(&self) -> (RankGuard, ReentrantMutexGuard<'_, ()>) {
        (LockRank::Checkpoint.acquire_guard(), self.commit_lock.lock())
    }

    #[cfg(test)]
    pub fn lock_retention(&self) -> impl Sized {
        self.retention.lock()
    }

    pub fn get_committed(&self) -> Option<Arc<Checkpoint>> {
        self.retention.lock().committed.clone()
    }

    pub fn get_fallback(&self) -> Option<Arc<Checkpoint>> {
        self.retention.lock().fallback.clone()
    }

    pub fn set_fallback(&self, checkpoint: Option<Arc<Checkpoint>>) -> io::Result<()> {
        let _guard = self.lock_commits();
        self.write_checkpoint_file(FALLBACK_FILE_NAME, checkpoint.as_deref())?;
        self.retention.lock().set_fallback(checkpoint);
        self.delete_unused_files();
        Ok(())
    }

    pub fn discard_copies(&self) -> io::Result<()> {
        let mut retention = self.retention.lock();
        retention.transfer_target = None;
        if self.publisher.get_version().is_some() {
            retention.deletion = Deletion::Allowed;
        }
        drop(retention);
        self.downloads.delete_downloads_except(&[])?;
        self.set_fallback(None)
    }

    /// A damaged fallback must not prevent the start.
    fn load_fallback(&self) {
        match self.read_checkpoint_file(FALLBACK_FILE_NAME) {
            Ok(fallback) => self.retention.lock().set_fallback(fallback.map(Arc::new)),
            Err(error) => tracing::warn!(%error, "cannot read the fallback checkpoint"),
        }
    }

    pub fn delete_unused_files(&self) {
        let mut retention = self.retention.lock();
        retention.issued.retain(|checkpoint| checkpoint.strong_count() > 0);
        if retention.deletion != Deletion::Allowed {
            return;
        }
        let issued: Vec<_> = retention.issued.iter().filter_map(Weak::upgrade).collect();
        let checkpoints = issued.iter().chain(&retention.unconfirmed).map(Arc::as_ref);
        let retained =
            checkpoints.chain(&retention.transfer_target).flat_map(|checkpoint| &checkpoint.files);
        let release_space =
            self.files.detach_unused_files(&retained.map(|file| file.hash).collect());
        drop(retention);
        release_space();
    }

    /// Makes the files of `sections` durable, and lists them.
    fn sync_files(&self, sections: &[Arc<Section>]) -> io::Result<Vec<IndexFile>> {
        let mut file_ids = BTreeSet::new();
        for location in sections.iter().filter_map(|section| section.get_location()) {
            if file_ids.insert(location.file.id) {
                self.files.sync_file(&location.file)?;
            }
        }
        Ok(Vec::from_iter(file_ids))
    }

    pub fn create_checkpoint(&self) -> io::Result<Option<Arc<Checkpoint>>> {
        let _guard = self.lock_commits();
        self.publisher.get_version().map_or(Ok(None), |version| self.write_version(&version))
    }

    fn write_version(&self, version: &Version) -> io::Result<Option<Arc<Checkpoint>>> {
        let Some(position) = version.position else { return Ok(None) };
        self.files.page_errors().check_count(version.page_error_count)?;
        // A merge may have copied bytes that another program had changed.
        self.files.verify_modified_files()?;
        let sections = list_sections(version);
        pack_sections(&self.files, &sections)?;
        let files = self.sync_files(&sections)?;
        let manifest = encode_manifest(version, &files);
        version.changes.map_relocated_sections();
        self.files.page_errors().check_count(version.page_error_count)?;
        let shard = version.get_shard().unwrap_or(0);
        let checkpoint = Arc::new(Checkpoint { position, files, manifest, shard });
        self.retention.lock().issued.push(Arc::downgrade(&checkpoint));
        Ok(Some(checkpoint))
    }

    /// Commits a new checkpoint if merges have changed the files of the committed batch. Without
    /// it, an idle replica would keep the inputs of its last merges on disk.
    pub fn refresh_checkpoint(&self) -> io::Result<()> {
        let _rank = LockRank::Checkpoint.acquire_guard();
        let Some(_guard) = self.commit_lock.try_lock() else { return Ok(()) };
        let Some((committed, version)) = self.get_committed().zip(self.publisher.get_version())
        else {
            return Ok(());
        };
        let is_committed = |section: &Arc<Section>| {
            section
                .get_location()
                .is_some_and(|location| committed.files.binary_search(&location.file.id).is_ok())
        };
        if version.position != Some(committed.position)
            || list_sections(&version).iter().all(is_committed)
        {
            return Ok(());
        }
        self.commit_checkpoint(self.write_version(&version)?)
    }

    /// Durably replaces or drops the committed checkpoint.
    pub fn commit_checkpoint(&self, checkpoint: Option<Arc<Checkpoint>>) -> io::Result<()> {
        let _guard = self.lock_commits();
        if let Some(checkpoint) = &checkpoint {
            // The directory entries of the files must be durable before the checkpoint that names them.
            self.files.disk().sync_directory(self.files.directory())?;
            self.retention.lock().unconfirmed.push(checkpoint.clone());
        }
        self.write_checkpoint_file(CHECKPOINT_FILE_NAME, checkpoint.as_deref())?;

        let mut retention = self.retention.lock();
        let batch_uid = checkpoint.as_ref().map(|checkpoint| checkpoint.position.batch_uid);
        let reached_target = retention
            .transfer_target
            .take_if(|target| Some(target.position.batch_uid) <= batch_uid);
        retention.set_committed(checkpoint);
        drop(retention);
        self.delete_unused_files();
        reached_target.map_or(Ok(()), |_| self.downloads.delete_downloads_except(&[]))
    }

    /// Durably replaces or removes the file `name`.
    fn write_checkpoint_file(&self, name: &str, checkpoint: Option<&Checkpoint>) -> io::Result<()> {
        let (disk, path) = (self.files.disk(), self.files.directory().join(name));
        let Some(checkpoint) = checkpoint else {
            disk.remove_file_if_present(&path)?;
            return disk.sync_directory(self.files.directory());
        };
        let content = encode_versioned(checkpoint);
        disk.write_file_atomically(
            &path,
            &[blake3::hash(&content).as_bytes(), &content[..]].concat(),
        )
    }

    fn read_checkpoint_file(&self, name: &str) -> io::Result<Option<Checkpoint>> {
        let bytes = match self.files.disk().read_file(&self.files.directory().join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        match bytes.split_first_chunk::<{ blake3::OUT_LEN }>() {
            Some((hash, content)) if blake3::hash(content) == *hash => {
                migration::decode_checkpoint(content)
                    .unwrap_or_else(|| decode_versioned(content))
                    .map(Some)
            }
            _ => Err(create_corruption_error("the checkpoint file does not match its checksum")),
        }
    }

    /// Compares the checkpoint file with its checksum, and writes it again if it differs.
    pub fn repair_checkpoint_file(&self) -> io::Result<()> {
        let _guard = self.lock_commits();
        let Some(committed) = self.get_committed() else { return Ok(()) };
        match self.read_checkpoint_file(CHECKPOINT_FILE_NAME) {
            Ok(Some(_)) => Ok(()),
            result => {
                tracing::error!(error = ?result.err(), "the checkpoint file is damaged; writing it again");
                self.commit_checkpoint(Some(committed))
            }
        }
    }

    pub fn load_committed_state(
        &self,
        policy: &MergePolicy,
    ) -> io::Result<Option<AppliedPosition>> {
        let _guard = self.lock_commits();
        self.retention.lock().deletion = Deletion::Forbidden;
        self.load_fallback();
        let (mut stored, page_error_count) = (None, self.files.page_errors().get_count());
        let result = self.read_checkpoint_file(CHECKPOINT_FILE_NAME).and_then(|checkpoint| {
            stored = checkpoint.map(Arc::new);
            let Some(checkpoint) = stored.clone() else { return Ok(Version::default()) };
            let mut retention = self.retention.lock();
            retention.unconfirmed = vec![checkpoint.clone()];
            retention.deletion = Deletion::AwaitingTransferTarget;
            drop(retention);
            let fallback_files = self.get_fallback().map(|fallback| fallback.files.clone());
            let synced_files = [checkpoint.files.clone(), fallback_files.unwrap_or_default()];
            self.files.set_synced_files(&synced_files.concat());
            if migration::needs_migration(&checkpoint) {
                return self.migrate_checkpoint(&checkpoint, policy);
            }
            let files = map_in_parallel(checkpoint.files.clone(), |id| self.files.open_file(id))?;
            let version = open_version(&self.files, &checkpoint, files)?;
            let mut version = Version { page_error_count, ..version };
            // The process that renamed the checkpoint file may have ended before it synced that.
            if let Err(error) = self.files.disk().sync_directory(self.files.directory()) {
                tracing::warn!(%error, "cannot sync the index directory; deleting no file until a commit");
                self.retention.lock().committed = Some(checkpoint);
            } else {
                self.retention.lock().set_committed(Some(checkpoint));
            }
            // Each commit releases old sections, and lets a restart continue from there.
            let mut commit_version = |version: &Version| {
                let checkpoint = self.write_version(version)?;
                self.commit_checkpoint(checkpoint.clone()).map(|()| stored = checkpoint)
            };
            if rebuild_unreadable_sections(&self.files, &mut version, &mut commit_version)? {
                commit_version(&version)?;
            }
            Ok(version)
        });
        let result = result.map(|version| Version { page_error_count, ..version });
        if result.is_err() {
            // A repair needs the list of its files.
            self.retention.lock().committed = stored;
        }
        self.publisher.reset_version(result.as_ref().ok().cloned());
        Ok(result?.position)
    }

    pub fn set_transfer_target(
        &self,
        checkpoint: &Checkpoint,
    ) -> io::Result<Vec<(IndexFile, u64)>> {
        let mut retention = self.retention.lock();
        retention.transfer_target = Some(checkpoint.clone());
        if retention.deletion != Deletion::Forbidden || self.publisher.get_version().is_some() {
            retention.deletion = Deletion::Allowed;
        }
        drop(retention);
        self.downloads.delete_downloads_except(&checkpoint.files)?;
        let find_missing_part =
            |id| io::Result::Ok(self.downloads.resume_download(id)?.map(|offset| (id, offset)));
        let parts = Vec::from_iter(
            map_in_parallel(checkpoint.files.clone(), find_missing_part)?.into_iter().flatten(),
        );
        // The caller compares the free space with these bytes, and leaves a margin for payloads.
        let missing_bytes: u64 = parts.iter().map(|(id, offset)| id.size_bytes - offset).sum();
        self.files.ensure_space(missing_bytes + missing_bytes / 2)?;
        Ok(parts)
    }

    pub fn install_checkpoint(
        &self,
        checkpoint: &Checkpoint,
        policy: &MergePolicy,
    ) -> io::Result<()> {
        if migration::needs_migration(checkpoint) {
            return self.migrate_checkpoint(checkpoint, policy).map(drop);
        }
        let page_error_count = self.files.page_errors().get_count();
        let open_file = |id| -> io::Result<Arc<StoredFile>> {
            self.files.find_intact_file(id).map_or_else(|| self.files.open_file(id), Ok)
        };
        let files = map_in_parallel(checkpoint.files.clone(), open_file)?;
        let mut version =
            Version { page_error_count, ..open_version(&self.files, checkpoint, files)? };
        // The committed checkpoint stays that of the published version until the rebuild is complete.
        if rebuild_unreadable_sections(&self.files, &mut version, |_| Ok(()))? {
            return self.install_version(version);
        }
        self.sync_files(&list_sections(&version))?;
        self.commit_and_publish(Arc::new(checkpoint.clone()), version)
    }

    /// Replaces a checkpoint of format version 1, whose files stay until the new one is durable.
    fn migrate_checkpoint(&self, old: &Checkpoint, policy: &MergePolicy) -> io::Result<Version> {
        let mut version = migration::rebuild_version(&self.files, policy, old)?;
        version.changes = crate::ChangeLog::begin_after(old.position);
        self.install_version(version.clone())?;
        Ok(version)
    }

    /// Writes, commits and publishes a version that was not built by batches.
    pub fn install_version(&self, version: Version) -> io::Result<()> {
        let _guard = self.lock_commits();
        let checkpoint = self.write_version(&version)?.expect("the version has a position");
        self.commit_and_publish(checkpoint, version)
    }

    fn commit_and_publish(&self, checkpoint: Arc<Checkpoint>, version: Version) -> io::Result<()> {
        let _guard = self.lock_commits();
        self.commit_checkpoint(Some(checkpoint))?;
        self.publisher.reset_version(Some(version));
        self.delete_unused_files();
        Ok(())
    }
}
