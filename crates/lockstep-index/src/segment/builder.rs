//! Builds the sections of a segment from documents.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use super::{DocumentSource, DocumentStore, OpenSection, ReadBuffers, SegmentView};
use crate::columns::{Columns, ColumnsBuilder};
use crate::parallel::{map_in_parallel, run_both, split_range};
use crate::schema::Schema;
use crate::storage::{CancellationCheck, FileStore, SectionWriter};
use crate::text::{TextBuilder, TextMergeInput, TextReader, TextRun, merge_text, write_text};
use crate::{FlatValue, Flattener, IndexView};

/// Most documents in one segment.
pub(crate) const MAX_SEGMENT_DOCUMENT_COUNT: u32 = 4_000_000;

/// JSON whose text index is built in memory at once, which takes about twice as many bytes.
pub(crate) const MAX_TEXT_BUILD_BYTES: usize = 384 << 20;

/// Bounds on the JSON that one thread tokenizes at a time. Its terms should fit in the L2 cache.
const MIN_TEXT_CHUNK_BYTES: usize = 256 << 10;
const MAX_TEXT_CHUNK_BYTES: usize = 2 << 20;

/// Documents or patches whose column values one thread collects at a time.
pub(super) const COLUMN_CHUNK_LENGTH: u32 = 1 << 16;
pub(super) const COLUMN_CHUNKS_IN_MEMORY: usize = 16;

/// Builds sections under the settings of one index.
#[derive(Clone, Copy)]
pub(crate) struct SegmentBuilder<'a> {
    pub files: &'a FileStore,
    pub schema: &'a Schema,
    pub primary_key: &'a str,
    pub is_cancelled: CancellationCheck<'a>,
}

impl<'a> SegmentBuilder<'a> {
    pub fn new(files: &'a FileStore, index: &'a IndexView) -> Self {
        Self {
            files,
            schema: &index.schema,
            primary_key: index.primary_key().unwrap_or_default(),
            is_cancelled: &|| false,
        }
    }

    pub fn create_writer(self) -> SectionWriter<'a> {
        SectionWriter::new(self.files, self.is_cancelled)
    }

    pub fn build_segment(self, source: &impl DocumentSource) -> io::Result<SegmentView> {
        self.build_segment_with(source, || self.build_text(source))
    }

    /// Builds a segment whose text section comes from `build_text`.
    pub fn build_segment_with(
        self,
        source: &impl DocumentSource,
        build_text: impl FnOnce() -> io::Result<Arc<OpenSection<TextReader>>> + Send,
    ) -> io::Result<SegmentView> {
        let build_documents =
            || DocumentStore::build(self.create_writer(), source, self.primary_key);
        let (columns, (documents, text)) =
            run_both(|| self.build_columns(source), || run_both(build_documents, build_text));
        Ok(SegmentView::new(Arc::new(documents?), text?, columns?))
    }

    pub fn build_columns(
        self,
        source: &impl DocumentSource,
    ) -> io::Result<Arc<OpenSection<Columns>>> {
        let mut writer = self.create_writer();
        let read_chunk = |ordinals: Range<u32>| {
            writer.check_cancellation()?;
            let mut builder = ColumnsBuilder::new(&self.schema.settings);
            let (mut flattener, buffers) = (Flattener::new(), &mut ReadBuffers::default());
            for ordinal in ordinals {
                builder.add_document(&flattener.flatten(source.read_document(ordinal, buffers)));
            }
            io::Result::Ok(builder)
        };
        let mut builder = ColumnsBuilder::new(&self.schema.settings);
        let ranges = split_range(0..source.document_count(), COLUMN_CHUNK_LENGTH);
        for ranges in ranges.chunks(COLUMN_CHUNKS_IN_MEMORY) {
            map_in_parallel(ranges.to_vec(), read_chunk)?
                .into_iter()
                .for_each(|chunk| builder.append(chunk));
        }
        writer.append_bytes(&builder.finish())?;
        OpenSection::open(writer.finish()?, Columns::open)
    }

    pub fn build_text(
        self,
        source: &impl DocumentSource,
    ) -> io::Result<Arc<OpenSection<TextReader>>> {
        let document_count = source.document_count();
        let part_length = source.estimate_document_count(MAX_TEXT_BUILD_BYTES);
        // The margin keeps an imprecise estimate from splitting a source that its caller sized.
        if document_count <= part_length + part_length / 4 {
            return self.build_text_part(source, 0..document_count);
        }
        let mut parts = Vec::new();
        for range in split_range(0..document_count, part_length) {
            parts.push((self.build_text_part(source, range.clone())?, Vec::from_iter(range)));
        }
        let inputs = parts
            .iter()
            .map(|(part, ordinal_map)| TextMergeInput { reader: &part.reader, ordinal_map });
        self.merge_text(&inputs.collect::<Vec<_>>(), document_count)
    }

    pub fn merge_text(
        self,
        inputs: &[TextMergeInput],
        document_count: u32,
    ) -> io::Result<Arc<OpenSection<TextReader>>> {
        let mut writer = self.create_writer();
        merge_text(inputs, document_count, &mut writer)?;
        OpenSection::open(writer.finish()?, TextReader::open)
    }

    fn build_text_part(
        self,
        source: &impl DocumentSource,
        ordinals: Range<u32>,
    ) -> io::Result<Arc<OpenSection<TextReader>>> {
        let min_chunk_length = source.estimate_document_count(MIN_TEXT_CHUNK_BYTES);
        let max_chunk_length =
            min_chunk_length * (MAX_TEXT_CHUNK_BYTES / MIN_TEXT_CHUNK_BYTES) as u32;
        let chunk_length = (ordinals.len() as u32 / 16).clamp(min_chunk_length, max_chunk_length);
        let tokenize = |range| io::Result::Ok(self.tokenize_documents(source, range));
        let runs = map_in_parallel(split_range(ordinals, chunk_length), tokenize)?;
        let mut writer = self.create_writer();
        write_text(&runs, &mut writer)?;
        OpenSection::open(writer.finish()?, TextReader::open)
    }

    fn tokenize_documents(self, source: &impl DocumentSource, ordinals: Range<u32>) -> TextRun {
        let settings = &self.schema.settings;
        let mut builder = TextBuilder::new(&self.schema.tokenizer);
        let (mut flattener, buffers) = (Flattener::new(), &mut ReadBuffers::default());
        // By path id. The inner option is `None` for a field that is not searchable.
        let mut text_fields = Vec::new();
        for ordinal in ordinals {
            for field in flattener.flatten(source.read_document(ordinal, buffers)).iter() {
                let text = match field.value {
                    FlatValue::String(text) | FlatValue::Number(text) => text,
                    FlatValue::Bool(true) => "true",
                    FlatValue::Bool(false) => "false",
                    FlatValue::Null | FlatValue::EmptyArray | FlatValue::EmptyObject => continue,
                };
                let (path, path_id) = (field.path, field.path_id as usize);
                if text_fields.len() <= path_id {
                    text_fields.resize(path_id + 1, None);
                }
                let register = || {
                    let is_searchable = settings.is_searchable(path);
                    is_searchable
                        .then(|| builder.register_field(path, settings.is_part_number(path)))
                };
                if let Some(text_field) = *text_fields[path_id].get_or_insert_with(register) {
                    builder.add_value(text_field, text);
                }
            }
            builder.finish_document();
        }
        builder.finish()
    }
}
