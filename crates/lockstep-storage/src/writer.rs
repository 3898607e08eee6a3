//! Writes a new file.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use lockstep_runtime::{DiskFile, OpenMode};

use crate::content::{WRITE_BLOCK_BYTES, finish_file_id};
use crate::{FileStore, StoredFile};

pub(crate) struct FileWriter<'a> {
    store: &'a FileStore,
    path: PathBuf,
    file: Arc<dyn DiskFile>,
    /// The size of the file, which is not 0 from the start if it was a spare.
    allocated_bytes: u64,
    block: Vec<u8>,
    hasher: blake3::Hasher,
    is_registered: bool,
}

impl<'a> FileWriter<'a> {
    /// `expected_bytes` is an estimate, which selects the spare file to overwrite.
    pub fn create(store: &'a FileStore, expected_bytes: u64) -> io::Result<Self> {
        let path = store.select_temporary_path(expected_bytes);
        let file = store.disk().open_file(&path, OpenMode::OpenOrCreate)?;
        let (allocated_bytes, hasher) = (file.get_size()?, blake3::Hasher::new());
        Ok(Self {
            store,
            path,
            file,
            allocated_bytes,
            block: Vec::new(),
            hasher,
            is_registered: false,
        })
    }

    pub fn append_bytes(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while let Some(head) = bytes.split_off(..WRITE_BLOCK_BYTES - self.block.len()) {
            if self.block.is_empty() {
                self.write_block(head)?;
            } else {
                let mut block = std::mem::take(&mut self.block);
                block.extend_from_slice(head);
                self.write_block(&block)?;
                block.clear();
                self.block = block;
            }
        }
        self.block.extend_from_slice(bytes);
        Ok(())
    }

    fn write_block(&mut self, block: &[u8]) -> io::Result<()> {
        let offset = self.hasher.count();
        let end = offset + block.len() as u64;
        if end > self.allocated_bytes {
            self.store.ensure_space(end - self.allocated_bytes)?;
            self.allocated_bytes = end;
        }
        lockstep_cores::yield_core();
        self.hasher.update(block);
        lockstep_cores::yield_core();
        self.file.write_all_at(offset, block)
    }

    /// Completes the file without fsync.
    pub fn finish(mut self) -> io::Result<Arc<StoredFile>> {
        let block = std::mem::take(&mut self.block);
        self.write_block(&block)?;
        let id = finish_file_id(&self.hasher);
        if self.allocated_bytes > id.size_bytes {
            self.file.set_size(id.size_bytes)?;
            self.allocated_bytes = id.size_bytes;
        }
        // Closing a writable handle under the file's final name would count as a modification.
        self.file = self.store.disk().open_file(&self.path, OpenMode::Read)?;
        let (file, is_moved) = self.store.register_file(id, &self.path)?;
        self.is_registered = is_moved;
        Ok(file)
    }
}

impl Drop for FileWriter<'_> {
    fn drop(&mut self) {
        if !self.is_registered {
            self.store.release_temporary_file(std::mem::take(&mut self.path), self.allocated_bytes);
        }
    }
}
