//! Builds a section of any size as chunks of bounded size, on all threads, and merges them.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::large_documents::LargeDocumentPermit;
use super::merge::write_layer_in_parallel;
use super::{ColumnsBuilder, MergeInput, OrdinalTranslation, write_merged_section};
use crate::FlatDocument;
use crate::columns::Columns;
use crate::columns::layout::ColumnKind;
use crate::parallel::{map_in_parallel, split_range, yield_periodically};
use crate::segment::Schema;
use crate::storage::{FileStore, SpilledFile, spill_bytes};

/// The documents are divided into about this many tasks, within the bounds on a task's length.
const TASK_COUNT: u32 = 16;
const MAX_TASK_LENGTH: u32 = 1 << 19;
/// A thread ends its chunk when its builder takes this much memory.
pub(crate) const MAX_BUILDER_BYTES: usize = 48 << 20;
/// Further chunks are files.
const MAX_HEAP_CHUNK_BYTES: usize = 192 << 20;

/// The columns of an overlay layer are encoded at the same time if it has at most this many.
const MAX_PARALLEL_COLUMN_COUNT: u32 = 4;

struct Chunk {
    first_ordinal: u32,
    columns: Columns,
    file: Option<Arc<SpilledFile>>,
}

/// Receives the documents of one task.
pub(crate) struct ChunkWriter<'a> {
    files: &'a FileStore,
    schema: &'a Schema,
    heap_chunk_bytes: &'a AtomicUsize,
    builder: ColumnsBuilder<'a>,
    first_ordinal: u32,
    chunks: Vec<Chunk>,
    /// Held if the last document is large, which ends its chunk.
    permit: Option<LargeDocumentPermit>,
}

impl ChunkWriter<'_> {
    /// Ordinals must ascend. Returns the values of the canonical document `json`.
    pub fn add_document<'b>(&'b mut self, ordinal: u32, json: &'b str) -> FlatDocument<'b> {
        yield_periodically(ordinal as usize);
        if self.builder.estimate_heap_bytes() > MAX_BUILDER_BYTES || self.permit.is_some() {
            self.finish_chunk();
            (self.first_ordinal, self.permit) = (ordinal, None);
        }
        self.permit = LargeDocumentPermit::acquire(json.len());
        self.builder.add_document(ordinal - self.first_ordinal, json)
    }

    fn finish_chunk(&mut self) {
        let builder =
            std::mem::replace(&mut self.builder, ColumnsBuilder::new(&self.schema.settings));
        let section = builder.finish(false);
        let heap_bytes = self.heap_chunk_bytes.fetch_add(section.len(), Relaxed);
        let (section, file) = if heap_bytes > MAX_HEAP_CHUNK_BYTES {
            spill_bytes(self.files, section)
        } else {
            (section.into_boxed_slice().into(), None)
        };
        let columns = Columns::open(section).expect("the builder wrote a valid section");
        self.chunks.push(Chunk { first_ordinal: self.first_ordinal, columns, file });
    }

    /// Writes the section of `input_count` documents. `add_documents` adds those at a range of
    /// positions, and `get_ordinal` returns the ordinal at one. Returns the results of the former.
    ///
    /// With `is_segment`, the section gets a row table. Otherwise it is an overlay layer's.
    pub fn write_section<T: Send>(
        sink: &mut dyn Write,
        (files, schema): (&FileStore, &Schema),
        is_segment: bool,
        (input_count, get_ordinal): (u32, impl Fn(u32) -> u32 + Sync),
        min_task_length: u32,
        add_documents: impl Fn(&mut ChunkWriter, std::ops::Range<u32>) -> io::Result<T> + Sync,
    ) -> io::Result<Vec<T>> {
        let (settings, heap_chunk_bytes) = (&schema.settings, &AtomicUsize::new(0));
        let task_length =
            input_count.div_ceil(TASK_COUNT).max(min_task_length).min(MAX_TASK_LENGTH);
        let run_task = |positions: std::ops::Range<u32>| {
            let is_only_task = positions.len() == input_count as usize;
            let mut writer = ChunkWriter {
                files,
                schema,
                heap_chunk_bytes,
                builder: ColumnsBuilder::new(settings),
                first_ordinal: if is_only_task { 0 } else { get_ordinal(positions.start) },
                chunks: Vec::new(),
                permit: None,
            };
            let result = add_documents(&mut writer, positions)?;
            if is_only_task && writer.chunks.is_empty() {
                return io::Result::Ok((
                    result,
                    Vec::new(),
                    Some(writer.builder.finish(is_segment)),
                ));
            }
            writer.finish_chunk();
            Ok((result, writer.chunks, None))
        };
        let tasks = map_in_parallel(split_range(0..input_count, task_length), run_task)?;
        if let [(_, _, Some(section))] = &tasks[..] {
            sink.write_all(section)?;
        } else {
            let chunks = tasks.iter().flat_map(|(_, chunks, _)| chunks);
            let inputs = Vec::from_iter(chunks.clone().map(|chunk| {
                let translation = OrdinalTranslation::Offset(chunk.first_ordinal);
                MergeInput::new(chunk.columns.get_table(), translation)
            }));
            let document_count = input_count.checked_sub(1).map_or(0, |last| get_ordinal(last) + 1);
            let settings = Some(settings).filter(|_| is_segment);
            let is_narrow = |chunk: &Chunk| {
                let column_count = chunk.columns.get_table().count_columns(ColumnKind::Values);
                chunk.file.is_none() && column_count <= MAX_PARALLEL_COLUMN_COUNT
            };
            if !is_segment && chunks.clone().all(is_narrow) {
                write_layer_in_parallel(sink, files, &inputs, document_count)?;
            } else {
                write_merged_section(sink, files, &inputs, document_count, settings)?;
            }
            chunks.flat_map(|chunk| &chunk.file).try_for_each(|file| file.verify_content())?;
        }
        Ok(tasks.into_iter().map(|(result, ..)| result).collect())
    }
}
