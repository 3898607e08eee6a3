//! The verification and the durability of the files of a store.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use lockstep_runtime::OpenMode;
use lockstep_types::{Digest, IndexFile};

use crate::content::{ReadMode, finish_file_id, hash_content, write_back_in_steps};
use crate::files::Durability;
use crate::{FileStore, StoredFile, create_corruption_error};

impl FileStore {
    /// Compares a file with its hash, and calls `on_read` with the size of each read. A missing or
    /// different file is corruption.
    pub fn verify_file(&self, id: IndexFile, mut on_read: impl FnMut(usize)) -> io::Result<()> {
        // A verified copy may replace the file meanwhile, and must not take over the result.
        let registered = self.find_file(id.hash);
        let last_write = self.modifications().get_last_write(id.hash);
        let problem = match self.disk().open_file(&self.get_path(id.hash), OpenMode::Read) {
            Err(error) if error.kind() == ErrorKind::NotFound => Some("is missing"),
            handle => {
                let hasher = hash_content(&*handle?, self.read_mode, |_, bytes| {
                    on_read(bytes.len());
                    Ok(())
                })?;
                (finish_file_id(&hasher) != id).then_some("does not match its checksum")
            }
        };
        registered.inspect(|file| file.is_damaged.store(problem.is_some(), Relaxed));
        if problem.is_none() {
            self.modifications().clear_writes(id.hash, last_write);
        }
        problem.map_or(Ok(()), |problem| {
            Err(create_corruption_error(format!("file {} {problem}", id.hash)))
        })
    }

    /// Like [`Self::verify_file`], for the bytes that `file` maps. Those of a file that a verified
    /// copy has replaced stay corrupt.
    pub fn verify_mapped_file(
        &self,
        file: &StoredFile,
        on_read: impl FnMut(usize),
    ) -> io::Result<()> {
        self.verify_file(file.id, on_read)?;
        if file.is_damaged.load(Relaxed) {
            return Err(create_corruption_error(format!(
                "file {} has been replaced",
                file.id.hash
            )));
        }
        Ok(())
    }

    /// Verifies each distinct one of `files`.
    pub fn verify_mapped_files(
        &self,
        files: impl Iterator<Item = Arc<StoredFile>>,
    ) -> io::Result<()> {
        let distinct_files = BTreeMap::from_iter(files.map(|file| (Arc::as_ptr(&file), file)));
        distinct_files.values().try_for_each(|file| self.verify_mapped_file(file, |_| {}))
    }

    /// Fails if another program has written to a file since its last verification. Call it before
    /// and after reading mapped bytes: it costs one system call and does not block.
    pub fn check_unmodified(&self) -> io::Result<()> {
        match self.modifications().is_any_modified() {
            true => Err(io::Error::other("another program has written to an index file")),
            false => Ok(()),
        }
    }

    /// Verifies the files that [`Self::check_unmodified`] fails on. Each intact one becomes a page error.
    pub fn verify_modified_files(&self) -> io::Result<()> {
        for hash in self.list_modified_hashes() {
            let last_write = self.modifications().get_last_write(hash);
            match self.find_file(hash) {
                Some(file) => self.verify_mapped_file(&file, |_| {})?,
                None => self.modifications().clear_writes(hash, last_write),
            }
        }
        Ok(())
    }

    /// Turns each modified file into a page error. It counts as damaged until it is opened again.
    pub fn invalidate_modified_files(&self) {
        for hash in self.list_modified_hashes() {
            let last_write = self.modifications().get_last_write(hash);
            self.find_file(hash).inspect(|file| file.is_damaged.store(true, Relaxed));
            self.modifications().clear_writes(hash, last_write);
        }
    }

    fn list_modified_hashes(&self) -> Vec<Digest> {
        match self.modifications().is_any_modified() {
            true => self.modifications().list_modified_files(&self.list_hashes()),
            false => Vec::new(),
        }
    }

    /// Compares the device's copy of `file` with its hash, and writes it again from the page cache if
    /// it differs. Searches would otherwise read that copy once the kernel has evicted a page.
    pub fn repair_device_copy(
        &self,
        file: &StoredFile,
        mut on_read: impl FnMut(usize),
    ) -> io::Result<()> {
        let mut hasher = blake3::Hasher::new();
        let result = self.disk().read_from_device(&self.get_path(file.id.hash), &mut |bytes| {
            hasher.update(bytes);
            on_read(bytes.len());
        });
        match result {
            Ok(()) if finish_file_id(&hasher) == file.id => Ok(()),
            Err(error) if error.kind() == ErrorKind::Unsupported => Ok(()),
            result => {
                let (hash, error) = (file.id.hash, result.err());
                tracing::error!(%hash, ?error, "an index file is damaged on the device; rewriting it");
                *file.durability.lock() = Durability::SyncFailed;
                self.sync_file(file)
            }
        }
    }

    /// Lets a new copy replace the file `id`, which could not be read.
    pub(crate) fn allow_replacement(&self, id: IndexFile) {
        self.find_intact_file(id).inspect(|file| file.is_damaged.store(true, Relaxed));
    }

    /// Makes the content of `file` durable. Its directory entry needs `Disk::sync_directory`.
    pub fn sync_file(&self, file: &StoredFile) -> io::Result<()> {
        let create_error =
            || create_corruption_error(format!("file {} failed verification", file.id.hash));
        let path = self.get_path(file.id.hash);
        if file.is_damaged.load(Relaxed) {
            self.verify_mapped_file(file, |_| {})?;
        }
        let mut durability = file.durability.lock();
        if *durability == Durability::SyncFailed {
            // Writing the same bytes in place marks the pages as dirty again.
            let hasher = self.modifications().ignore_writes(file.id.hash, || {
                let handle = self.disk().open_file(&path, OpenMode::OpenOrCreate)?;
                hash_content(&*handle, ReadMode::Cached, |offset, bytes| {
                    handle.write_all_at(offset, bytes)
                })
            })?;
            if finish_file_id(&hasher) != file.id {
                file.is_damaged.store(true, Relaxed);
                return Err(create_error());
            }
        }
        if *durability != Durability::Synced {
            let handle = self.disk().open_file(&path, OpenMode::Read)?;
            *durability = Durability::SyncFailed;
            write_back_in_steps(&*handle, 0..file.id.size_bytes)?;
            handle.sync_data()?;
            *durability = Durability::Synced;
        }
        Ok(())
    }
}
