//! Builds and merges text sections.

use std::io;
use std::ops::Range;

use lockstep_types::versions::{Format, TEXT_SECTION};

use super::{OpenSection, SectionFormat};
use crate::parallel::{map_in_parallel, split_range};
use crate::scalars::ScalarRules;
use crate::segment::{DocumentSource, MergeSource, ReadBuffers, SegmentBuilder, SegmentView};
use crate::storage::SectionWriter;
use crate::text::{
    TextBuilder, TextMergeInput, TextReader, TextRun, estimate_text_merge_heap, merge_text,
    write_text,
};
use crate::{Blob, Flattener};

/// Bounds on the JSON that one thread tokenizes at a time. Its terms should fit in the L2 cache.
const MIN_TEXT_CHUNK_BYTES: usize = 256 << 10;
const MAX_TEXT_CHUNK_BYTES: usize = 2 << 20;

/// Chunks that are tokenized before their memory is counted.
const CHUNKS_PER_STEP: usize = 32;

/// Runs above this multiple of `max_build_bytes` are written as a part, and the parts are merged.
/// Text that consists of codes has ten times the terms of prose.
const RUN_BYTES_PER_BUILD_BYTE: usize = 2;

impl SectionFormat for TextReader {
    const KIND: &'static str = "text";
    const FORMAT: Format = TEXT_SECTION;

    fn build(
        builder: SegmentBuilder,
        source: &impl DocumentSource,
        writer: &mut SectionWriter,
    ) -> io::Result<()> {
        let document_count = source.document_count();
        let min_chunk_length = source.estimate_document_count(MIN_TEXT_CHUNK_BYTES);
        let max_chunk_length =
            min_chunk_length * (MAX_TEXT_CHUNK_BYTES / MIN_TEXT_CHUNK_BYTES) as u32;
        let chunk_length = (document_count / 16).clamp(min_chunk_length, max_chunk_length);
        let chunks = split_range(0..document_count, chunk_length);
        let max_run_bytes = builder.files.limits.max_build_bytes * RUN_BYTES_PER_BUILD_BYTE;
        let (mut parts, mut runs, mut part_start) = (Vec::new(), Vec::new(), 0);
        for chunks in chunks.chunks(CHUNKS_PER_STEP) {
            writer.check_cancellation()?;
            let tokenize = |range| io::Result::Ok(tokenize_documents(builder, source, range));
            runs.extend(map_in_parallel(chunks.to_vec(), tokenize)?);
            let end = chunks[chunks.len() - 1].end;
            let ends_part = match end < document_count {
                true => runs.iter().map(TextRun::get_heap_bytes).sum::<usize>() > max_run_bytes,
                false => !parts.is_empty(),
            };
            if ends_part {
                let runs = std::mem::take(&mut runs);
                let part = builder.write_section::<Self>(0, |writer| write_text(&runs, writer))?;
                parts.push((part, Vec::from_iter(std::mem::replace(&mut part_start, end)..end)));
            }
        }
        if parts.is_empty() {
            return write_text(&runs, writer);
        }
        let inputs = parts
            .iter()
            .map(|(part, ordinal_map)| TextMergeInput { reader: &part.reader, ordinal_map });
        merge_text(&Vec::from_iter(inputs), document_count, writer)
    }

    fn merge(
        _: SegmentBuilder,
        source: &MergeSource,
        writer: &mut SectionWriter,
    ) -> io::Result<()> {
        let inputs = source.inputs.iter().enumerate().map(|(index, input)| TextMergeInput {
            reader: input.text(),
            ordinal_map: source.map.get_input_map(index),
        });
        merge_text(&Vec::from_iter(inputs), source.document_count(), writer)
    }

    fn estimate_merge_heap(inputs: &[SegmentView]) -> u64 {
        estimate_text_merge_heap(inputs.iter().map(SegmentView::text))
    }

    fn open(bytes: Blob) -> io::Result<Self> {
        Self::open(bytes)
    }

    fn get_section(segment: &SegmentView) -> &OpenSection<Self> {
        &segment.text
    }
}

fn tokenize_documents(
    SegmentBuilder { schema, primary_key, .. }: SegmentBuilder,
    source: &impl DocumentSource,
    ordinals: Range<u32>,
) -> TextRun {
    let mut builder = TextBuilder::new(&schema.settings, &schema.tokenizer);
    let (mut flattener, buffers) = (Flattener::new(), &mut ReadBuffers::default());
    let scalars = ScalarRules::new(&schema.settings, primary_key);
    for ordinal in ordinals {
        let values = flattener.flatten(source.read_document(ordinal, buffers)).iter();
        builder.add_document(
            values.filter(|value| !scalars.is_some_and(|it| it.contains_value(value))),
        );
    }
    builder.finish()
}
