//! Builds a section of any size as chunks of bounded size, on all threads, and merges them.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::builder::TableBuilder;
use super::large_documents::LargeDocumentPermit;
use super::merge::write_layer_in_parallel;
use super::parts::write_built_section;
use super::{ColumnsBuilder, MergeInput, OrdinalTranslation, write_merged_section};
use crate::columns::Columns;
use crate::columns::layout::ColumnKind;
use crate::parallel::{map_in_parallel, split_range, yield_periodically};
use crate::segment::Schema;
use crate::storage::{FileStore, SpilledFile, spill_bytes};
use crate::{FlatDocument, Settings};

/// The documents are divided into about this many tasks, within the bounds on a task's length.
const TASK_COUNT: u32 = 16;
const MAX_TASK_LENGTH: u32 = 1 << 19;
/// A thread ends its chunk when its builder takes this much memory.
pub(crate) const MAX_BUILDER_BYTES: usize = 48 << 20;
/// Further chunks are encoded.
pub(super) const MAX_TABLE_BYTES: usize = 384 << 20;
/// The tables of more documents would rarely fit.
const MAX_TABLE_DOCUMENT_COUNT: u32 = 1 << 21;
/// Further encoded chunks are files.
const MAX_HEAP_CHUNK_BYTES: usize = 192 << 20;

/// The columns of an overlay layer are encoded at the same time if it has at most this many.
const MAX_PARALLEL_COLUMN_COUNT: u32 = 4;

/// The heap that the finished chunks of one section take.
#[derive(Default)]
struct HeapUsage {
    table_bytes: AtomicUsize,
    encoded_bytes: AtomicUsize,
}

struct EncodedChunk {
    columns: Columns,
    file: Option<Arc<SpilledFile>>,
}

enum Chunk {
    /// With its document count.
    Table(TableBuilder, u32),
    Encoded(Box<EncodedChunk>),
}

impl Chunk {
    fn encode(self, files: &FileStore, usage: &HeapUsage) -> EncodedChunk {
        let section = match self {
            Self::Table(table, document_count) => table.encode_section(document_count, None),
            Self::Encoded(chunk) => return *chunk,
        };
        let heap_bytes = usage.encoded_bytes.fetch_add(section.len(), Relaxed);
        let (section, file) = if heap_bytes > MAX_HEAP_CHUNK_BYTES {
            spill_bytes(files, section)
        } else {
            (section.into_boxed_slice().into(), None)
        };
        let columns = Columns::open(section).expect("the builder wrote a valid section");
        EncodedChunk { columns, file }
    }
}

/// Receives the documents of one task.
pub(crate) struct ChunkWriter<'a> {
    files: &'a FileStore,
    schema: &'a Schema,
    usage: &'a HeapUsage,
    /// Whether the section may be written from the tables of its chunks.
    keeps_tables: bool,
    builder: ColumnsBuilder<'a>,
    first_ordinal: u32,
    /// Each with its first ordinal.
    chunks: Vec<(u32, Chunk)>,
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
        let size_bytes = builder.estimate_table_bytes();
        let is_kept = self.keeps_tables
            && self.permit.is_none()
            && self.usage.table_bytes.fetch_add(size_bytes, Relaxed) + size_bytes
                <= MAX_TABLE_BYTES;
        let (table, document_count) = builder.into_table();
        let mut chunk = Chunk::Table(table, document_count);
        if !is_kept {
            chunk = Chunk::Encoded(Box::new(chunk.encode(self.files, self.usage)));
        }
        self.chunks.push((self.first_ordinal, chunk));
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
        let (settings, usage) = (&schema.settings, &HeapUsage::default());
        let task_length =
            input_count.div_ceil(TASK_COUNT).max(min_task_length).min(MAX_TASK_LENGTH);
        let run_task = |positions: std::ops::Range<u32>| {
            let is_only_task = positions.len() == input_count as usize;
            let mut writer = ChunkWriter {
                files,
                schema,
                usage,
                keeps_tables: is_segment && input_count <= MAX_TABLE_DOCUMENT_COUNT,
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
        let mut tasks = map_in_parallel(split_range(0..input_count, task_length), run_task)?;
        if let [(_, _, Some(section))] = &tasks[..] {
            sink.write_all(section)?;
        } else {
            let chunks = tasks.iter_mut().flat_map(|(_, chunks, _)| chunks.drain(..)).collect();
            let document_count = input_count.checked_sub(1).map_or(0, |last| get_ordinal(last) + 1);
            let settings = Some(settings).filter(|_| is_segment);
            write_chunks(sink, (files, usage), chunks, document_count, settings)?;
        }
        Ok(tasks.into_iter().map(|(result, ..)| result).collect())
    }
}

/// Without `settings`, the section is an overlay layer's.
fn write_chunks(
    sink: &mut dyn Write,
    (files, usage): (&FileStore, &HeapUsage),
    chunks: Vec<(u32, Chunk)>,
    document_count: u32,
    settings: Option<&Settings>,
) -> io::Result<()> {
    let tables = chunks.iter().map(|(first_ordinal, chunk)| match chunk {
        Chunk::Table(table, _) => Some((table, OrdinalTranslation::Offset(*first_ordinal))),
        Chunk::Encoded(_) => None,
    });
    if let Some(tables) = tables.collect::<Option<Vec<_>>>() {
        return write_built_section(sink, Some(files), &tables, document_count, settings);
    }
    let chunks = map_in_parallel(chunks, |(first_ordinal, chunk)| {
        io::Result::Ok((first_ordinal, chunk.encode(files, usage)))
    })?;
    let inputs = Vec::from_iter(chunks.iter().map(|(first_ordinal, chunk)| {
        MergeInput::new(chunk.columns.get_table(), OrdinalTranslation::Offset(*first_ordinal))
    }));
    let is_narrow = |(_, chunk): &(_, EncodedChunk)| {
        let column_count = chunk.columns.get_table().count_columns(ColumnKind::Values);
        chunk.file.is_none() && column_count <= MAX_PARALLEL_COLUMN_COUNT
    };
    if settings.is_none() && chunks.iter().all(is_narrow) {
        write_layer_in_parallel(sink, files, &inputs, document_count)?;
    } else {
        write_merged_section(sink, files, &inputs, document_count, settings)?;
    }
    chunks.iter().flat_map(|(_, chunk)| &chunk.file).try_for_each(|file| file.verify_content())
}
