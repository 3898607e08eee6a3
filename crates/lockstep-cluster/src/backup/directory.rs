//! The layout of a backup on disk: `manifest`, and `files/<hash>` for each file that it names.
//!
//! The manifest is replaced only after its files are durable, and older files are deleted only
//! after that, so an interrupted backup leaves the previous one intact. All methods block.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lockstep_runtime::{Disk, DiskFile, OpenMode};
use lockstep_types::{IndexFile, SharedBytes};

use super::{BackupError, BackupManifest, compute_hash};

const MANIFEST_NAME: &str = "manifest";
const FILES_NAME: &str = "files";
const PARTIAL_NAME: &str = "partial";

#[derive(Clone)]
pub struct BackupDirectory {
    disk: Arc<dyn Disk>,
    path: PathBuf,
}

/// Writes one file, which gets its name only once it is complete, verified and durable.
pub struct BackupFileWriter<'a> {
    directory: &'a BackupDirectory,
    file: IndexFile,
    output: Arc<dyn DiskFile>,
    hasher: blake3::Hasher,
}

fn access_path<T>(
    path: &Path,
    access: impl FnOnce(&Path) -> io::Result<T>,
) -> Result<T, BackupError> {
    access(path).map_err(|source| BackupError::Io { path: path.to_owned(), source })
}

impl BackupDirectory {
    pub fn new(disk: Arc<dyn Disk>, path: PathBuf) -> Self {
        Self { disk, path }
    }

    /// Refuses a directory that holds anything but a backup, such as a node's data.
    pub fn check_entries(&self) -> Result<(), BackupError> {
        let names = access_path(&self.path, |path| self.disk.list_directory(path))?;
        let is_known = |name: &str| {
            [MANIFEST_NAME, FILES_NAME, "lost+found"].contains(&name.trim_end_matches(".tmp"))
        };
        match names.iter().find(|name| !is_known(name)) {
            Some(name) => {
                Err(BackupError::Unusable(format!("`{name}` in it is not part of a backup")))
            }
            None => Ok(()),
        }
    }

    pub fn read_manifest(&self) -> Result<BackupManifest, BackupError> {
        let bytes = access_path(&self.path.join(MANIFEST_NAME), |path| self.disk.read_file(path))?;
        BackupManifest::from_bytes(&bytes)
    }

    /// Returns the content of `file` after verifying its hash.
    pub fn read_file(&self, file: IndexFile) -> Result<SharedBytes, BackupError> {
        let path = self.get_file_path(file);
        let bytes =
            access_path(&path, |path| self.disk.open_file(path, OpenMode::Read)?.map_bytes())?;
        match compute_hash((*bytes).as_ref()) == file.hash {
            true => Ok(bytes),
            false => Err(BackupError::Corrupt(path.display().to_string())),
        }
    }

    /// The exclusive borrow allows one writer at a time, since all use one temporary file.
    pub fn create_file(&mut self, file: IndexFile) -> Result<BackupFileWriter<'_>, BackupError> {
        access_path(&self.path.join(FILES_NAME), |path| self.disk.create_directory(path))?;
        let output = access_path(&self.get_partial_path(), |path| {
            self.disk.remove_file_if_present(path)?;
            self.disk.open_file(path, OpenMode::CreateNew)
        })?;
        Ok(BackupFileWriter { directory: self, file, output, hasher: blake3::Hasher::new() })
    }

    /// Makes `manifest`, whose files are all written, the directory's backup.
    pub fn commit_manifest(&self, manifest: &BackupManifest) -> Result<(), BackupError> {
        let files_path = self.path.join(FILES_NAME);
        access_path(&files_path, |path| self.disk.sync_directory(path))?;
        access_path(&self.path.join(MANIFEST_NAME), |path| {
            self.disk.write_file_atomically(path, &manifest.to_bytes())
        })?;
        let names: BTreeSet<String> =
            manifest.list_files().iter().map(|file| file.hash.to_string()).collect();
        for name in access_path(&files_path, |path| self.disk.list_directory(path))? {
            if blake3::Hash::from_hex(&name).is_ok() && !names.contains(&name) {
                access_path(&files_path.join(name), |path| self.disk.remove_file(path))?;
            }
        }
        Ok(())
    }

    fn get_file_path(&self, file: IndexFile) -> PathBuf {
        self.path.join(FILES_NAME).join(file.hash.to_string())
    }

    fn get_partial_path(&self) -> PathBuf {
        self.path.join(FILES_NAME).join(PARTIAL_NAME)
    }
}

impl BackupFileWriter<'_> {
    pub fn get_written_bytes(&self) -> u64 {
        self.hasher.count()
    }

    pub fn append_chunk(&mut self, chunk: &[u8]) -> Result<(), BackupError> {
        let path = self.directory.get_partial_path();
        access_path(&path, |_| self.output.write_all_at(self.get_written_bytes(), chunk))?;
        self.hasher.update(chunk);
        Ok(())
    }

    pub fn finish_file(self) -> Result<(), BackupError> {
        if self.hasher.finalize() != self.file.hash.0 {
            return Err(BackupError::Corrupt(format!("the node's file {}", self.file.hash)));
        }
        access_path(&self.directory.get_partial_path(), |path| {
            self.output.sync_data()?;
            self.directory.disk.rename_file(path, &self.directory.get_file_path(self.file))
        })
    }
}
