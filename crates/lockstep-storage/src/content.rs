//! Passes over the content of one file.

use std::io;
use std::ops::Range;

use lockstep_runtime::DiskFile;
use lockstep_types::{Digest, IndexFile};

const READ_BUFFER_BYTES: u64 = 256 << 10;

/// Files are written in aligned blocks of one huge page, so that the kernel can cache and map them
/// as huge pages. Searches then take fewer TLB misses.
pub(crate) const WRITE_BLOCK_BYTES: usize = 2 << 20;

#[derive(Clone, Copy)]
pub(crate) enum ReadMode {
    Cached,
    Uncached,
}

pub(crate) fn finish_file_id(hasher: &blake3::Hasher) -> IndexFile {
    IndexFile { hash: Digest(hasher.finalize().into()), size_bytes: hasher.count() }
}

/// Reads with system calls, which return an I/O error where a map would raise `SIGBUS`. `on_read`
/// receives each offset and its bytes.
pub(crate) fn hash_content(
    file: &dyn DiskFile,
    mode: ReadMode,
    mut on_read: impl FnMut(u64, &[u8]) -> io::Result<()>,
) -> io::Result<blake3::Hasher> {
    let (size_bytes, mut hasher) = (file.get_size()?, blake3::Hasher::new());
    let mut buffer = vec![0; size_bytes.min(READ_BUFFER_BYTES) as usize];
    for offset in (0..size_bytes).step_by(READ_BUFFER_BYTES as usize) {
        let bytes = &mut buffer[..(size_bytes - offset).min(READ_BUFFER_BYTES) as usize];
        match mode {
            ReadMode::Cached => file.read_exact_at(offset, bytes)?,
            ReadMode::Uncached => file.read_uncached_at(offset, bytes)?,
        }
        hasher.update(bytes);
        lockstep_cores::yield_core();
        on_read(offset, bytes)?;
    }
    Ok(hasher)
}

/// Takes the page faults of a new map, so that searches do not. Short steps keep other threads
/// from waiting for the address space lock.
pub(crate) fn populate_page_tables(map: &[u8]) {
    const FAULT_AROUND_BYTES: usize = 64 << 10;
    for byte in map.iter().step_by(FAULT_AROUND_BYTES) {
        std::hint::black_box(*byte);
        lockstep_cores::yield_core();
    }
}

/// One fsync of a large file would fill the device queue, and the fsyncs of the Raft log would
/// wait behind it.
pub(crate) fn write_back_in_steps(file: &dyn DiskFile, range: Range<u64>) -> io::Result<()> {
    let mut offsets = range.step_by(WRITE_BLOCK_BYTES);
    lockstep_cores::release_core(|| {
        offsets.try_for_each(|offset| file.write_back_range(offset, WRITE_BLOCK_BYTES as u64))
    })
}
