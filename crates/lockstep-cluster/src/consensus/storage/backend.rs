//! redb's access to a [`DiskFile`].

use std::fmt;
use std::io;
use std::sync::Arc;

use lockstep_runtime::DiskFile;
use parking_lot::Mutex;
use redb::BackendError;

pub struct DiskBackend(pub Arc<dyn DiskFile>);

impl fmt::Debug for DiskBackend {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("DiskBackend")
    }
}

impl redb::StorageBackend for DiskBackend {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.get_size()?)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.0.read_exact_at(offset, buffer)?)
    }

    fn set_len(&self, size_bytes: u64) -> Result<(), BackendError> {
        Ok(self.0.set_size(size_bytes)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.0.sync_data()?)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        Ok(self.0.write_all_at(offset, bytes)?)
    }
}

/// Keeps writes in memory, so that redb can open and repair a file without changing it.
pub struct OverlayBackend {
    file: DiskBackend,
    file_bytes: u64,
    size_bytes: Mutex<u64>,
    /// Offsets and content, oldest first. Opening a database writes a few pages.
    writes: Mutex<Vec<(u64, Vec<u8>)>>,
}

impl OverlayBackend {
    pub fn new(file: Arc<dyn DiskFile>) -> io::Result<Self> {
        let file_bytes = file.get_size()?;
        let (size_bytes, writes) = (file_bytes.into(), Mutex::default());
        Ok(Self { file: DiskBackend(file), file_bytes, size_bytes, writes })
    }
}

impl fmt::Debug for OverlayBackend {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("OverlayBackend")
    }
}

impl redb::StorageBackend for OverlayBackend {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(*self.size_bytes.lock())
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), BackendError> {
        let end = offset + buffer.len() as u64;
        if end > *self.size_bytes.lock() {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
        let stored_bytes = end.min(self.file_bytes).saturating_sub(offset);
        let (stored, added) = buffer.split_at_mut(stored_bytes as usize);
        if !stored.is_empty() {
            self.file.read(offset, stored)?;
        }
        added.fill(0);
        for (start, bytes) in self.writes.lock().iter() {
            let overlap = offset.max(*start)..end.min(start + bytes.len() as u64);
            if !overlap.is_empty() {
                let length = (overlap.end - overlap.start) as usize;
                buffer[(overlap.start - offset) as usize..][..length]
                    .copy_from_slice(&bytes[(overlap.start - start) as usize..][..length]);
            }
        }
        Ok(())
    }

    fn set_len(&self, size_bytes: u64) -> Result<(), BackendError> {
        *self.size_bytes.lock() = size_bytes;
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        self.writes.lock().push((offset, bytes.to_vec()));
        Ok(())
    }
}
