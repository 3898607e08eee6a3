//! The content of a backup directory on any store: checksummed records by name, and verified files
//! by hash. All methods block.

use std::path::PathBuf;
use std::sync::Arc;

use lockstep_runtime::Disk;
use lockstep_types::{IndexFile, SharedBytes};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::BackupError;
use super::disk_store::DiskStore;
use super::format::{decode_record, encode_record};
use super::store::{BackupStore, FileOutput};

#[derive(Clone)]
pub struct BackupDirectory {
    pub store: Arc<dyn BackupStore>,
    /// Held from reading a record until it is replaced, because two threads may update it.
    pub(super) update_lock: Arc<Mutex<()>>,
}

/// Writes one file, which gets its name only once it is complete, verified and durable.
pub struct BackupFileWriter<'a> {
    file: IndexFile,
    output: Box<dyn FileOutput + 'a>,
    hasher: blake3::Hasher,
}

impl BackupDirectory {
    pub fn new(disk: Arc<dyn Disk>, path: PathBuf) -> Self {
        Self::from_store(Arc::new(DiskStore { disk, path }))
    }

    pub fn from_store(store: Arc<dyn BackupStore>) -> Self {
        Self { store, update_lock: Arc::default() }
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
        self.store.read_file(file).map_err(|error| error.attribute_to_file(file))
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
