//! Unnamed files for large derived data, which the kernel can evict and a restart rebuilds.

use std::io::{self, Write};
use std::path::Path;

use super::files::{populate_page_tables, write_back_range};
use crate::Blob;

const MIN_SPILLED_BYTES: usize = 1 << 20;

/// Moves `bytes` to a mapped file in `directory`, unless they are few or cannot be written.
pub(crate) fn spill_bytes(directory: &Path, bytes: Vec<u8>) -> Blob {
    if bytes.len() >= MIN_SPILLED_BYTES {
        match map_unnamed_file(directory, &bytes) {
            Ok(blob) => return blob,
            Err(error) => tracing::warn!(%error, "cannot move derived index data to a file"),
        }
    }
    bytes.into_boxed_slice().into()
}

fn map_unnamed_file(directory: &Path, bytes: &[u8]) -> io::Result<Blob> {
    let mut file = tempfile::tempfile_in(directory)?;
    file.write_all(bytes)?;
    // A later, failed writeback would lose pages without an error.
    write_back_range(&file, 0..bytes.len() as u64)?;
    // SAFETY: the file has no name, and its only descriptor is closed on return.
    let map = unsafe { memmap2::Mmap::map(&file) }?;
    populate_page_tables(&map);
    Ok(Blob::from_owner(map))
}
