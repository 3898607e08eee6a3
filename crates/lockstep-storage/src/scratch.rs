//! Files for large derived data, which the kernel can evict and a restart rebuilds.

use std::io;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use bytes::Bytes;
use lockstep_runtime::{MutableBytes, OpenMode};

use crate::content::write_back_in_steps;
use crate::writer::FileWriter;
use crate::{FileStore, StoredFile, is_corruption};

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

/// Moves `bytes` to a mapped file, unless they are few or cannot be written.
pub fn spill_bytes(store: &FileStore, bytes: Vec<u8>) -> (Bytes, Option<Arc<SpilledFile>>) {
    if bytes.len() > store.limits.max_heap_section_bytes {
        match write_file(store, &bytes) {
            Ok(file) => {
                let mapped = file.get_bytes(0..bytes.len()).expect("the file has these bytes");
                return (mapped, Some(Arc::new(SpilledFile { store: store.clone(), file })));
            }
            Err(error) => tracing::warn!(%error, "cannot move derived index data to a file"),
        }
    }
    (bytes.into_boxed_slice().into(), None)
}

fn write_file(store: &FileStore, bytes: &[u8]) -> io::Result<Arc<StoredFile>> {
    let mut writer = FileWriter::create(store, bytes.len() as u64)?;
    writer.append_bytes(bytes)?;
    let file = writer.finish()?;
    // A later, failed writeback would lose pages without an error.
    let handle = store.disk().open_file(&store.get_path(file.id.hash), OpenMode::Read)?;
    write_back_in_steps(&*handle, 0..file.id.size_bytes)?;
    Ok(file)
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
