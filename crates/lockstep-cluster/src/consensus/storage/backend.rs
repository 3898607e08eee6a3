//! redb's access to a [`DiskFile`].

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{DefaultHasher, Hasher};
use std::io;
use std::sync::Arc;

use lockstep_runtime::{DiskFile, PAGE_BYTES};
use parking_lot::Mutex;
use redb::BackendError;

/// Fails the read of a page that has changed since its last read or write. redb verifies pages only
/// when it opens a file, and a damaged one can make it abort the process.
pub struct DiskBackend {
    file: Arc<dyn DiskFile>,
    /// By the offset of the page.
    checksums: Mutex<BTreeMap<u64, u64>>,
}

impl DiskBackend {
    pub fn new(file: Arc<dyn DiskFile>) -> Self {
        Self { file, checksums: Mutex::default() }
    }
}

/// Returns the offset and the checksum of each whole page in `bytes`, which begin at `offset`.
fn compute_page_checksums(offset: u64, bytes: &[u8]) -> impl Iterator<Item = (u64, u64)> {
    let first_offset = offset.next_multiple_of(PAGE_BYTES as u64);
    let aligned_bytes = bytes.get((first_offset - offset) as usize..).unwrap_or_default();
    let checksums = aligned_bytes.chunks_exact(PAGE_BYTES).map(|page| {
        let mut hasher = DefaultHasher::new();
        hasher.write(page);
        hasher.finish()
    });
    (first_offset..).step_by(PAGE_BYTES).zip(checksums)
}

impl fmt::Debug for DiskBackend {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("DiskBackend")
    }
}

impl redb::StorageBackend for DiskBackend {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.file.get_size()?)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), BackendError> {
        let mut checksums = self.checksums.lock();
        self.file.read_exact_at(offset, buffer)?;
        for (page_offset, checksum) in compute_page_checksums(offset, buffer) {
            if *checksums.entry(page_offset).or_insert(checksum) != checksum {
                let message = format!("the page at offset {page_offset} has changed");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message).into());
            }
        }
        Ok(())
    }

    fn set_len(&self, size_bytes: u64) -> Result<(), BackendError> {
        self.checksums.lock().split_off(&(size_bytes - size_bytes % PAGE_BYTES as u64));
        Ok(self.file.set_size(size_bytes)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.file.sync_data()?)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        let mut checksums = self.checksums.lock();
        let page_offsets = offset - offset % PAGE_BYTES as u64..offset + bytes.len() as u64;
        checksums.extract_if(page_offsets, |_, _| true).for_each(drop);
        self.file.write_all_at(offset, bytes)?;
        checksums.extend(compute_page_checksums(offset, bytes));
        Ok(())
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
        Ok(Self { file: DiskBackend::new(file), file_bytes, size_bytes, writes })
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
