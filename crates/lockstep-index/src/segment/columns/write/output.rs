//! The byte sink and the temporary arrays of a section that is being written.

use std::io::{self, Write};
use std::ops::{Deref, DerefMut};

use bytemuck::Pod;
use lockstep_codec::packed::PackedLayout;
use serde::Serialize;

use crate::columns::layout::{ColumnLayout, SectionLayout};
use crate::parallel::yield_core;
use crate::storage::FileStore;

const MAX_BUFFERED_BYTES: usize = 256 << 10;
/// A multiple of 8, so that each batch of a packed array ends at a byte.
const PACKED_BATCH_LENGTH: usize = 1 << 14;
/// A smaller array is on the heap without asking the file store.
const MIN_STORED_SCRATCH_BYTES: usize = 64 << 10;

/// A zeroed array, which is in a file if it is large.
pub(in crate::segment::columns) enum Scratch<T> {
    Heap(Vec<T>),
    Stored(Box<dyn DerefMut<Target = [u8]> + Send + Sync>),
}

impl<T: Pod> Scratch<T> {
    pub fn new(files: Option<&FileStore>, length: usize) -> Self {
        let byte_count = length * size_of::<T>();
        if let Some(files) = files.filter(|_| byte_count >= MIN_STORED_SCRATCH_BYTES) {
            match files.create_scratch(byte_count) {
                Ok(bytes) => return Self::Stored(bytes),
                Err(error) => tracing::warn!(%error, byte_count, "cannot create a scratch file"),
            }
        }
        Self::Heap(bytemuck::zeroed_vec(length))
    }
}

impl<T: Pod> Deref for Scratch<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        match self {
            Self::Heap(values) => values,
            Self::Stored(bytes) => bytemuck::cast_slice(&bytes[..]),
        }
    }
}

impl<T: Pod> DerefMut for Scratch<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        match self {
            Self::Heap(values) => values,
            Self::Stored(bytes) => bytemuck::cast_slice_mut(&mut bytes[..]),
        }
    }
}

/// Appending cannot fail. The first error of the sink is kept for [`Self::take_error`].
pub(in crate::segment::columns) struct Output<'a> {
    sink: &'a mut dyn Write,
    pub files: Option<&'a FileStore>,
    buffer: Vec<u8>,
    flushed_length: usize,
    /// The start of the current column, or 0 outside columns.
    origin: usize,
    error: Option<io::Error>,
}

impl<'a> Output<'a> {
    pub fn new(sink: &'a mut dyn Write, files: Option<&'a FileStore>) -> Self {
        Self { sink, files, buffer: Vec::new(), flushed_length: 0, origin: 0, error: None }
    }

    pub fn create_scratch<T: Pod>(&self, length: usize) -> Scratch<T> {
        Scratch::new(self.files, length)
    }

    /// Relative to the current column.
    pub fn get_offset(&self) -> usize {
        self.flushed_length + self.buffer.len() - self.origin
    }

    /// Returns the offset of the column in the section, and the result of `write`.
    pub fn write_column<T>(&mut self, write: impl FnOnce(&mut Self) -> T) -> (usize, T) {
        self.origin = self.get_offset();
        let result = write(self);
        (std::mem::take(&mut self.origin), result)
    }

    /// Appends a column that was encoded elsewhere, and returns the offset of its record.
    pub fn copy_column(&mut self, path: &str, bytes: &[u8], layout: &ColumnLayout) -> u64 {
        let start = self.get_offset();
        bytes.chunks(MAX_BUFFERED_BYTES).for_each(|chunk| self.append_bytes(chunk));
        self.write_record(path, start, layout)
    }

    /// Returns the offset of the record of the column at `start`.
    pub fn write_record(&mut self, path: &str, start: usize, layout: &ColumnLayout) -> u64 {
        let offset = self.get_offset();
        self.append_value(&(path, offset - start, layout));
        offset as u64
    }

    #[inline]
    pub fn append_bytes(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
        self.flush_buffer(MAX_BUFFERED_BYTES);
    }

    fn append_value(&mut self, value: &impl Serialize) {
        let buffer = postcard::to_extend(value, std::mem::take(&mut self.buffer));
        self.buffer = buffer.expect("a Vec accepts every write");
        self.flush_buffer(MAX_BUFFERED_BYTES);
    }

    /// Appends `values`, none of which exceeds `maximum`. The end of the section is their padding.
    pub fn write_packed(
        &mut self,
        maximum: u64,
        mut values: impl Iterator<Item = u64>,
    ) -> PackedLayout {
        let (offset, mut length) = (self.get_offset(), 0);
        loop {
            yield_core();
            let batch = values.by_ref().take(PACKED_BATCH_LENGTH);
            let batch = PackedLayout::write(&mut self.buffer, maximum, batch);
            self.buffer.truncate(batch.get_end_offset());
            self.flush_buffer(MAX_BUFFERED_BYTES);
            length += batch.length;
            if batch.length < PACKED_BATCH_LENGTH {
                return batch.relocate(offset, length);
            }
        }
    }

    pub fn write_slice<T: Copy + Into<u64>>(&mut self, values: &[T]) -> PackedLayout {
        let values = values.iter().map(|&value| value.into());
        self.write_packed(values.clone().max().unwrap_or(0), values)
    }

    #[inline]
    fn flush_buffer(&mut self, min_length: usize) {
        if self.buffer.len() >= min_length {
            if self.error.is_none() {
                self.error = self.sink.write_all(&self.buffer).err();
            }
            self.flushed_length += self.buffer.len();
            self.buffer.clear();
        }
    }

    /// The output is unusable after an error.
    pub fn take_error(&mut self) -> io::Result<()> {
        self.error.take().map_or(Ok(()), Err)
    }

    pub fn finish(mut self, layout: &SectionLayout) -> io::Result<()> {
        let offset = self.get_offset() as u64;
        self.append_value(layout);
        self.append_bytes(&offset.to_le_bytes());
        self.flush()
    }

    pub fn flush(mut self) -> io::Result<()> {
        self.flush_buffer(0);
        self.take_error()
    }
}
