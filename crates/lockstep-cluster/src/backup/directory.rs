//! The content of a backup directory on any store: checksummed records by name, and verified files
//! by hash. All methods block.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use lockstep_runtime::Disk;
use lockstep_types::{Digest, IndexFile, SharedBytes};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::BackupError;
use super::disk_store::DiskStore;
use super::format::{decode_record, encode_record};
use super::store::{BackupStore, FILES_NAME, FileOutput};

#[derive(Clone)]
pub struct BackupDirectory {
    pub store: Arc<dyn BackupStore>,
}

/// Writes one file, which gets its name only once it is complete, verified and durable.
pub struct BackupFileWriter<'a> {
    file: IndexFile,
    output: Box<dyn FileOutput + 'a>,
    hasher: blake3::Hasher,
}

impl BackupDirectory {
    pub fn new(disk: Arc<dyn Disk>, path: PathBuf) -> Self {
        Self { store: Arc::new(DiskStore { disk, path }) }
    }

    pub(super) fn read_record<T: DeserializeOwned>(
        &self,
        name: &str,
    ) -> Result<Option<T>, BackupError> {
        let path = self.store.describe_entry(name);
        self.store.read_record(name)?.map(|bytes| decode_record(&bytes, &path)).transpose()
    }

    /// Durably and atomically writes `record`, after the files that it may name. Returns its size.
    pub(super) fn write_record(
        &self,
        name: &str,
        record: &impl Serialize,
    ) -> Result<usize, BackupError> {
        let bytes = encode_record(record);
        let byte_count = bytes.len();
        self.store.write_record(name, bytes).map(|()| byte_count)
    }

    /// Returns the content of `file` after verifying its hash.
    pub fn read_file(&self, file: IndexFile) -> Result<SharedBytes, BackupError> {
        self.store.read_file(file)
    }

    /// Writers that run at the same time need different values of `partial_name`.
    pub fn create_file(
        &self,
        file: IndexFile,
        partial_name: &str,
    ) -> Result<BackupFileWriter<'_>, BackupError> {
        let output = self.store.create_file(file, partial_name)?;
        Ok(BackupFileWriter { file, output, hasher: blake3::Hasher::new() })
    }

    pub(super) fn remove_other_files(&self, kept: &BTreeSet<Digest>) -> Result<(), BackupError> {
        let mut names = self.store.list_entries(FILES_NAME)?;
        names.retain(|name| {
            blake3::Hash::from_hex(name).is_ok_and(|hash| !kept.contains(&Digest(hash.into())))
        });
        self.store.remove_files(&names)
    }
}

impl BackupFileWriter<'_> {
    pub fn append_chunk(&mut self, chunk: &[u8]) -> Result<(), BackupError> {
        self.hasher.update(chunk);
        self.output.append_chunk(chunk)
    }

    pub fn finish_file(self) -> Result<(), BackupError> {
        if self.hasher.finalize() != self.file.hash.0 {
            return Err(BackupError::Corrupt(format!("the node's file {}", self.file.hash)));
        }
        self.output.finish_file()
    }
}
