//! Checkpoints: creation, atomic commit, recovery, installation, and the retention of their files.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::{fs, io};

use lockstep_types::{AppliedPosition, Checkpoint, FORMAT_VERSION, IndexFile};
use rayon::ThreadPool;

use super::Shared;
use super::manifest::{encode_manifest, list_sections, open_version};
use crate::Version;
use crate::parallel::map_in_parallel;
use crate::storage::{Section, create_corruption_error, pack_sections};

/// Holds the BLAKE3 hash of the rest of the file, `FORMAT_VERSION`, and the committed checkpoint.
const CHECKPOINT_FILE_NAME: &str = "checkpoint";

/// References to files other than those of versions.
#[derive(Default)]
pub(super) struct Retention {
    pub committed: Option<Arc<Checkpoint>>,
    /// Every checkpoint that was returned to a caller.
    issued: Vec<Weak<Checkpoint>>,
    /// A checkpoint whose commit failed after its rename. A restart may still load it.
    unconfirmed: Vec<Arc<Checkpoint>>,
    transfer_target: Option<Checkpoint>,
    /// `false` until a checkpoint is loaded or committed, or a transfer has a target. Until then a
    /// transfer may be able to reuse any file.
    may_delete_files: bool,
}

impl Retention {
    fn set_committed(&mut self, checkpoint: Option<Arc<Checkpoint>>) {
        self.issued.extend(checkpoint.as_ref().map(Arc::downgrade));
        self.committed = checkpoint;
        self.may_delete_files = true;
    }
}

/// Decodes `FORMAT_VERSION` followed by a value.
pub(super) fn decode_versioned<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    match postcard::take_from_bytes(bytes).map_err(create_corruption_error)? {
        (FORMAT_VERSION, content) => postcard::from_bytes(content).map_err(create_corruption_error),
        (version, _) => Err(io::Error::new(
            io::ErrorKind::Unsupported,
            format!(
                "the index has format version {version}, but this build reads version {FORMAT_VERSION}"
            ),
        )),
    }
}

pub(super) fn encode_versioned(value: &impl serde::Serialize) -> io::Result<Vec<u8>> {
    postcard::to_stdvec(&(FORMAT_VERSION, value)).map_err(io::Error::other)
}

impl Shared {
    pub(super) fn delete_unused_files(&self) {
        let mut retention = self.retention.lock();
        retention.issued.retain(|checkpoint| checkpoint.strong_count() > 0);
        if !retention.may_delete_files {
            return;
        }
        let checkpoints: Vec<_> = retention.issued.iter().filter_map(Weak::upgrade).collect();
        let retained = checkpoints
            .iter()
            .map(Arc::as_ref)
            .chain(&retention.transfer_target)
            .flat_map(|checkpoint| &checkpoint.files);
        let unused_files =
            self.files.detach_unused_files(&retained.map(|file| file.hash).collect());
        drop(retention);
        drop(unused_files);
    }

    pub(super) fn create_checkpoint(&self) -> io::Result<Option<Arc<Checkpoint>>> {
        let _guard = self.checkpoint_lock.lock();
        let Some(version) = self.version.load_full() else { return Ok(None) };
        let Some(position) = version.position else { return Ok(None) };
        let sections = list_sections(&version);
        pack_sections(&self.files, &sections)?;
        let mut file_ids = BTreeSet::new();
        for location in sections.iter().filter_map(|section| section.get_location()) {
            self.files.sync_file(&location.file)?;
            file_ids.insert(location.file.id);
        }
        let (files, manifest) = (Vec::from_iter(file_ids), encode_manifest(&version)?);
        let checkpoint = Arc::new(Checkpoint { position, files, manifest });
        self.retention.lock().issued.push(Arc::downgrade(&checkpoint));
        Ok(Some(checkpoint))
    }

    /// Commits a new checkpoint if merges have changed the files of the committed batch. Without
    /// it, an idle replica would keep the inputs of its last merges on disk.
    pub(super) fn refresh_checkpoint(&self) -> io::Result<()> {
        let Some(_guard) = self.checkpoint_lock.try_lock() else { return Ok(()) };
        let committed = self.retention.lock().committed.clone();
        let Some((committed, version)) = committed.zip(self.version.load_full()) else {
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
        match self.create_checkpoint()? {
            Some(checkpoint) if checkpoint.position == committed.position => {
                self.commit_checkpoint(Some(checkpoint))
            }
            _ => Ok(()),
        }
    }

    /// Durably replaces or drops the committed checkpoint.
    pub(super) fn commit_checkpoint(&self, checkpoint: Option<Arc<Checkpoint>>) -> io::Result<()> {
        let _guard = self.checkpoint_lock.lock();
        let content = checkpoint.as_ref().map(encode_versioned).transpose()?;
        let content =
            content.map(|content| [blake3::hash(&content).as_bytes(), &content[..]].concat());
        // The directory entries of the files must be durable before the checkpoint that names them.
        self.files.sync_directory()?;
        self.files.replace_named_file(CHECKPOINT_FILE_NAME, content.as_deref())?;
        self.retention.lock().unconfirmed.extend(checkpoint.clone());
        self.files.sync_directory()?;

        let mut retention = self.retention.lock();
        retention.unconfirmed.clear();
        let batch_uid = checkpoint.as_ref().map(|checkpoint| checkpoint.position.batch_uid);
        let reached_target = retention
            .transfer_target
            .take_if(|target| Some(target.position.batch_uid) <= batch_uid);
        retention.set_committed(checkpoint);
        drop(retention);
        self.delete_unused_files();
        reached_target.map_or(Ok(()), |_| self.files.delete_downloads_except(&[]))
    }

    fn read_committed_checkpoint(&self) -> io::Result<Option<Checkpoint>> {
        let bytes = match fs::read(self.files.directory.join(CHECKPOINT_FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        match bytes.split_first_chunk::<{ blake3::OUT_LEN }>() {
            Some((hash, content)) if blake3::hash(content) == *hash => {
                decode_versioned(content).map(Some)
            }
            _ => {
                self.files.replace_named_file(CHECKPOINT_FILE_NAME, None)?;
                Err(create_corruption_error("the checkpoint file does not match its checksum"))
            }
        }
    }

    pub(super) fn load_committed_state(
        &self,
        pool: &ThreadPool,
    ) -> io::Result<Option<AppliedPosition>> {
        let _guard = self.checkpoint_lock.lock();
        self.retention.lock().may_delete_files = false;
        let result = self.read_committed_checkpoint().and_then(|checkpoint| {
            let Some(checkpoint) = checkpoint else { return Ok(Version::default()) };
            let version = pool.install(|| open_version(&self.files, &checkpoint))?;
            self.retention.lock().set_committed(Some(Arc::new(checkpoint)));
            Ok(version)
        });
        if result.is_err() {
            self.retention.lock().committed = None;
        }
        self.reset_version(result.as_ref().ok().cloned());
        Ok(result?.position)
    }

    pub(super) fn set_transfer_target(
        &self,
        checkpoint: &Checkpoint,
    ) -> io::Result<Vec<(IndexFile, u64)>> {
        let mut retention = self.retention.lock();
        retention.transfer_target = Some(checkpoint.clone());
        retention.may_delete_files = true;
        drop(retention);
        self.files.delete_downloads_except(&checkpoint.files)?;
        let find_missing_part = |id| match self.files.open_file(id) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                Ok(Some((id, self.files.resume_download(id)?)))
            }
            result => result.map(|_| None),
        };
        Ok(map_in_parallel(checkpoint.files.clone(), find_missing_part)?
            .into_iter()
            .flatten()
            .collect())
    }

    pub(super) fn install_checkpoint(
        &self,
        checkpoint: &Checkpoint,
        pool: &ThreadPool,
    ) -> io::Result<()> {
        let version = pool.install(|| open_version(&self.files, checkpoint))?;
        for location in list_sections(&version).iter().filter_map(|section| section.get_location())
        {
            self.files.sync_file(&location.file)?;
        }
        self.commit_checkpoint(Some(Arc::new(checkpoint.clone())))?;
        self.reset_version(Some(version));
        self.delete_unused_files();
        Ok(())
    }
}
