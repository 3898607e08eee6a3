//! The files of a backup directory: checksummed records by name, and `files/<hash>` for large
//! content. All methods block.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lockstep_payload::compute_file_hash;
use lockstep_runtime::{Disk, DiskFile, OpenMode};
use lockstep_types::{Digest, IndexFile, SharedBytes};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::BackupError;
use super::format::{decode_record, encode_record};

pub(super) const FILES_NAME: &str = "files";

#[derive(Clone)]
pub struct BackupDirectory {
    disk: Arc<dyn Disk>,
    path: PathBuf,
}

/// Writes one file, which gets its name only once it is complete, verified and durable.
pub struct BackupFileWriter<'a> {
    directory: &'a BackupDirectory,
    file: IndexFile,
    partial_path: PathBuf,
    output: Arc<dyn DiskFile>,
    hasher: blake3::Hasher,
}

fn access_path<T>(
    path: &Path,
    access: impl FnOnce(&Path) -> io::Result<T>,
) -> Result<T, BackupError> {
    access(path).map_err(|source| BackupError::Io { path: path.to_owned(), source })
}

fn default_if_missing<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}

impl BackupDirectory {
    pub fn new(disk: Arc<dyn Disk>, path: PathBuf) -> Self {
        Self { disk, path }
    }

    /// Returns the sorted names in the subdirectory `name`, or none if it is missing.
    pub(super) fn list_entries(&self, name: &str) -> Result<Vec<String>, BackupError> {
        access_path(&self.path.join(name), |path| {
            default_if_missing(self.disk.list_directory(path))
        })
    }

    pub(super) fn read_bytes(&self, name: &str) -> Result<Option<Vec<u8>>, BackupError> {
        let read = |path: &Path| default_if_missing(self.disk.read_file(path).map(Some));
        access_path(&self.path.join(name), read)
    }

    pub(super) fn read_record<T: DeserializeOwned>(
        &self,
        name: &str,
    ) -> Result<Option<T>, BackupError> {
        let path = self.path.join(name).display().to_string();
        self.read_bytes(name)?.map(|bytes| decode_record(&bytes, &path)).transpose()
    }

    /// Durably and atomically writes `record`, after the files that it may name. Returns its size.
    pub(super) fn write_record(
        &self,
        name: &str,
        record: &impl Serialize,
    ) -> Result<usize, BackupError> {
        let sync = |path: &Path| default_if_missing(self.disk.sync_directory(path));
        access_path(&self.path.join(FILES_NAME), sync)?;
        let bytes = encode_record(record);
        access_path(&self.path.join(name), |path| {
            self.disk.create_directory(path.parent().expect("the path is inside the directory"))?;
            self.disk.write_file_atomically(path, &bytes).map(|()| bytes.len())
        })
    }

    /// Durably removes a record, so that it cannot outlive its files.
    pub(super) fn remove_record(&self, name: &str) -> Result<(), BackupError> {
        access_path(&self.path.join(name), |path| {
            self.disk.remove_file(path)?;
            self.disk.sync_directory(path.parent().expect("the path is inside the directory"))
        })
    }

    /// Returns the content of `file` after verifying its hash.
    pub fn read_file(&self, file: IndexFile) -> Result<SharedBytes, BackupError> {
        let path = self.get_file_path(file);
        let input = access_path(&path, |path| self.disk.open_file(path, OpenMode::Read))?;
        match access_path(&path, |_| compute_file_hash(&*input))? == file.hash {
            true => access_path(&path, |_| input.map_bytes()),
            false => Err(BackupError::Corrupt(path.display().to_string())),
        }
    }

    /// Writers that run at the same time need different values of `partial_name`.
    pub fn create_file(
        &self,
        file: IndexFile,
        partial_name: &str,
    ) -> Result<BackupFileWriter<'_>, BackupError> {
        access_path(&self.path.join(FILES_NAME), |path| self.disk.create_directory(path))?;
        let partial_path = self.path.join(FILES_NAME).join(partial_name);
        let output = access_path(&partial_path, |path| {
            self.disk.remove_file_if_present(path)?;
            self.disk.open_file(path, OpenMode::CreateNew)
        })?;
        let hasher = blake3::Hasher::new();
        Ok(BackupFileWriter { directory: self, file, partial_path, output, hasher })
    }

    pub(super) fn remove_other_files(&self, kept: &BTreeSet<Digest>) -> Result<(), BackupError> {
        for name in self.list_entries(FILES_NAME)? {
            if blake3::Hash::from_hex(&name).is_ok_and(|hash| !kept.contains(&Digest(hash.into())))
            {
                let path = self.path.join(FILES_NAME).join(name);
                access_path(&path, |path| self.disk.remove_file(path))?;
            }
        }
        Ok(())
    }

    fn get_file_path(&self, file: IndexFile) -> PathBuf {
        self.path.join(FILES_NAME).join(file.hash.to_string())
    }
}

impl BackupFileWriter<'_> {
    pub fn get_written_bytes(&self) -> u64 {
        self.hasher.count()
    }

    pub fn append_chunk(&mut self, chunk: &[u8]) -> Result<(), BackupError> {
        let offset = self.get_written_bytes();
        access_path(&self.partial_path, |_| self.output.write_all_at(offset, chunk))?;
        self.hasher.update(chunk);
        Ok(())
    }

    pub fn finish_file(self) -> Result<(), BackupError> {
        if self.hasher.finalize() != self.file.hash.0 {
            return Err(BackupError::Corrupt(format!("the node's file {}", self.file.hash)));
        }
        access_path(&self.partial_path, |path| {
            self.output.sync_data()?;
            self.directory.disk.rename_file(path, &self.directory.get_file_path(self.file))
        })
    }
}
