//! Unnamed files for large derived data, which the kernel can evict and a restart rebuilds.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;

use super::files::{hash_content, populate_page_tables, write_back_range};
use crate::Blob;

const MIN_SPILLED_BYTES: usize = 1 << 20;

pub(crate) struct SpilledFile {
    /// Locked while its position is in use.
    file: Mutex<File>,
    hash: blake3::Hash,
}

impl SpilledFile {
    /// Whether the file is unreadable or differs from the bytes that were written.
    pub fn is_corrupt(&self) -> bool {
        let mut file = self.file.lock();
        let hasher = file.rewind().and_then(|()| hash_content(&file, |_| {}));
        !hasher.is_ok_and(|hasher| hasher.finalize() == self.hash)
    }
}

/// Moves `bytes` to a mapped file in `directory`, unless they are few or cannot be written.
pub(crate) fn spill_bytes(directory: &Path, bytes: Vec<u8>) -> (Blob, Option<Arc<SpilledFile>>) {
    if bytes.len() >= MIN_SPILLED_BYTES {
        match map_unnamed_file(directory, &bytes) {
            Ok((blob, file)) => return (blob, Some(Arc::new(file))),
            Err(error) => tracing::warn!(%error, "cannot move derived index data to a file"),
        }
    }
    (bytes.into_boxed_slice().into(), None)
}

fn map_unnamed_file(directory: &Path, bytes: &[u8]) -> io::Result<(Blob, SpilledFile)> {
    let mut file = tempfile::tempfile_in(directory)?;
    file.write_all(bytes)?;
    // A later, failed writeback would lose pages without an error.
    write_back_range(&file, 0..bytes.len() as u64)?;
    // SAFETY: the file has no name, and its only descriptor is never written to again.
    let map = unsafe { memmap2::Mmap::map(&file) }?;
    populate_page_tables(&map);
    Ok((Blob::from_owner(map), SpilledFile { file: Mutex::new(file), hash: blake3::hash(bytes) }))
}
