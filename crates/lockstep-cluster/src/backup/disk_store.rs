//! A backup's storage in a local or mounted directory.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lockstep_payload::compute_file_hash;
use lockstep_runtime::{Disk, DiskFile, OpenMode};
use lockstep_types::{Digest, IndexFile, SharedBytes};

use super::BackupError;
use super::store::{
    BackupStore, ChunkVisitor, FILES_NAME, FileOutput, find_file_name, format_file_name,
    parse_file_entry,
};

const CHUNK_BYTES: usize = 8 << 20;

pub(super) struct DiskStore {
    pub disk: Arc<dyn Disk>,
    pub path: PathBuf,
}

struct DiskOutput<'a> {
    disk: &'a dyn Disk,
    partial_path: PathBuf,
    final_path: PathBuf,
    file: Arc<dyn DiskFile>,
    written_bytes: u64,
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

impl DiskStore {
    fn read_verified_file(&self, name: &str, file: IndexFile) -> Result<SharedBytes, BackupError> {
        let path = self.path.join(name);
        let input = access_path(&path, |path| self.disk.open_file(path, OpenMode::Read))?;
        match access_path(&path, |_| compute_file_hash(&*input))? == file.hash {
            true => access_path(&path, |_| input.map_bytes()),
            false => Err(BackupError::Corrupt(path.display().to_string())),
        }
    }
}

impl BackupStore for DiskStore {
    fn describe_entry(&self, name: &str) -> String {
        self.path.join(name).display().to_string()
    }

    fn list_entries(&self, name: &str) -> Result<Vec<String>, BackupError> {
        access_path(&self.path.join(name), |path| {
            default_if_missing(self.disk.list_directory(path))
        })
    }

    fn read_record(&self, name: &str) -> Result<Option<Vec<u8>>, BackupError> {
        let read = |path: &Path| default_if_missing(self.disk.read_file(path).map(Some));
        access_path(&self.path.join(name), read)
    }

    fn write_record(&self, name: &str, bytes: Vec<u8>) -> Result<(), BackupError> {
        let sync = |path: &Path| default_if_missing(self.disk.sync_directory(path));
        access_path(&self.path.join(FILES_NAME), sync)?;
        access_path(&self.path.join(name), |path| {
            self.disk.create_directory(path.parent().expect("the path is inside the directory"))?;
            self.disk.write_file_atomically(path, &bytes)
        })
    }

    fn remove_record(&self, name: &str) -> Result<(), BackupError> {
        access_path(&self.path.join(name), |path| {
            self.disk.remove_file(path)?;
            self.disk.sync_directory(path.parent().expect("the path is inside the directory"))
        })
    }

    fn has_file(&self, file: IndexFile) -> bool {
        self.read_verified_file(&format_file_name(file), file).is_ok()
    }

    fn read_file(&self, file: IndexFile) -> Result<SharedBytes, BackupError> {
        let is_stored =
            |name: &str| self.disk.open_file(&self.path.join(name), OpenMode::Read).is_ok();
        self.read_verified_file(&find_file_name(self, file, is_stored)?, file)
    }

    fn visit_file(&self, file: IndexFile, visit_chunk: ChunkVisitor) -> Result<(), BackupError> {
        (*self.read_file(file)?).as_ref().chunks(CHUNK_BYTES).try_for_each(visit_chunk)
    }

    fn create_file(
        &self,
        file: IndexFile,
        partial_name: &str,
    ) -> Result<Box<dyn FileOutput + '_>, BackupError> {
        access_path(&self.path.join(FILES_NAME), |path| self.disk.create_directory(path))?;
        let partial_path = self.path.join(FILES_NAME).join(partial_name);
        let final_path = self.path.join(format_file_name(file));
        let file = access_path(&partial_path, |path| {
            self.disk.remove_file_if_present(path)?;
            self.disk.open_file(path, OpenMode::CreateNew)
        })?;
        let disk = &*self.disk;
        Ok(Box::new(DiskOutput { disk, partial_path, final_path, file, written_bytes: 0 }))
    }

    fn remove_files(&self, hashes: &[Digest]) -> Result<(), BackupError> {
        let is_removed =
            |entry: &String| parse_file_entry(entry).is_some_and(|it| hashes.contains(&it));
        self.list_entries(FILES_NAME)?.into_iter().filter(is_removed).try_for_each(|entry| {
            access_path(&self.path.join(FILES_NAME).join(entry), |path| self.disk.remove_file(path))
        })
    }
}

impl FileOutput for DiskOutput<'_> {
    fn append_chunk(&mut self, chunk: &[u8]) -> Result<(), BackupError> {
        access_path(&self.partial_path, |_| self.file.write_all_at(self.written_bytes, chunk))?;
        self.written_bytes += chunk.len() as u64;
        Ok(())
    }

    fn finish_file(self: Box<Self>) -> Result<(), BackupError> {
        access_path(&self.partial_path, |path| {
            self.file.sync_data()?;
            self.disk.rename_file(path, &self.final_path)
        })
    }
}
