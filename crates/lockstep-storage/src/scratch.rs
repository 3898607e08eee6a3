//! Files for large derived data, which the kernel can evict and a restart rebuilds.

use std::io::{self, Write};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use bytes::Bytes;
use lockstep_runtime::{MutableBytes, OpenMode};

use crate::content::write_back_in_steps;
use crate::{FileStore, SectionWriter, StoredFile, is_corruption};

/// Scratch space is on the heap up to this many times the size of the largest heap section.
const HEAP_SCRATCH_FACTOR: usize = 64;

pub struct SpilledFile {
    store: FileStore,
    file: Arc<StoredFile>,
}

impl SpilledFile {
    /// Compares the file with the bytes that were written.
    pub fn verify_content(&self) -> io::Result<()> {
        self.store.verify_mapped_file(&self.file, |_| {})
    }

    /// `false` also if an I/O error prevents the comparison.
    pub fn is_corrupt(&self) -> bool {
        self.verify_content().is_err_and(|error| is_corruption(&error))
    }
}

/// Derived data, with the file that it is mapped from unless it is on the heap.
pub type SpilledBytes = (Bytes, Option<Arc<SpilledFile>>);

/// Moves `bytes` to a mapped file, unless they are few or cannot be written.
pub fn spill_bytes(store: &FileStore, bytes: Vec<u8>) -> SpilledBytes {
    write_spilled(store, |sink| sink.write_all(&bytes)).0
}

/// Streams the output of `write` to a mapped file, unless it is small. If that fails, `write` is
/// repeated into the heap, and must then succeed.
pub fn write_spilled<T>(
    store: &FileStore,
    write: impl Fn(&mut dyn Write) -> io::Result<T>,
) -> (SpilledBytes, T) {
    write_file(store, &write).unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot move derived index data to a file");
        let mut bytes = Vec::new();
        let result = write(&mut bytes).expect("a Vec accepts every write");
        ((bytes.into_boxed_slice().into(), None), result)
    })
}

fn write_file<T>(
    store: &FileStore,
    write: impl Fn(&mut dyn Write) -> io::Result<T>,
) -> io::Result<(SpilledBytes, T)> {
    let mut writer = SectionWriter::new(store, &|| false);
    let result = write(&mut writer)?;
    let section = writer.finish()?;
    let Some(file) = section.mapped_file.clone() else {
        return Ok(((section.bytes.clone(), None), result));
    };
    // A later, failed writeback would lose pages without an error.
    let handle = store.disk().open_file(&store.get_path(file.id.hash), OpenMode::Read)?;
    write_back_in_steps(&*handle, 0..file.id.size_bytes)?;
    let file = Arc::new(SpilledFile { store: store.clone(), file });
    Ok(((section.bytes.clone(), Some(file)), result))
}

/// Bytes that are aligned like `u64`.
struct HeapScratch {
    words: Vec<u64>,
    byte_count: usize,
}

impl Deref for HeapScratch {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &bytemuck::cast_slice(&self.words)[..self.byte_count]
    }
}

impl DerefMut for HeapScratch {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut bytemuck::cast_slice_mut(&mut self.words)[..self.byte_count]
    }
}

impl FileStore {
    /// Returns zeroed bytes that are aligned like `u64`: on the heap if they are few, and otherwise
    /// in a file without a name.
    pub fn create_scratch(&self, byte_count: usize) -> io::Result<MutableBytes> {
        if byte_count <= self.limits.max_heap_section_bytes * HEAP_SCRATCH_FACTOR {
            return Ok(Box::new(HeapScratch {
                words: vec![0; byte_count.div_ceil(8)],
                byte_count,
            }));
        }
        self.ensure_space(byte_count as u64)?;
        let path = self.generate_temporary_path();
        let file = self.disk().open_file(&path, OpenMode::CreateNew)?;
        self.disk().remove_file(&path)?;
        file.map_as_scratch(byte_count)
    }
}
