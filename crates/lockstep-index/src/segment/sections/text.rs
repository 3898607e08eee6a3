//! Builds and merges text sections.

use std::io;

use lockstep_types::versions::{Format, TEXT_SECTION};

use super::text_chunks::ChunkQueue;
use super::{OpenSection, SectionFormat};
use crate::Blob;
use crate::segment::{DocumentSource, MergeSource, SegmentBuilder, SegmentView};
use crate::storage::SectionWriter;
use crate::text::{TextMergeInput, TextReader, estimate_text_merge_heap, merge_text, write_text};

/// Runs above this multiple of `max_build_bytes` are written as a part, and the parts are merged.
/// Text that consists of codes has ten times the terms of prose.
pub(super) const RUN_BYTES_PER_BUILD_BYTE: usize = 2;

impl SectionFormat for TextReader {
    const KIND: &'static str = "text";
    const FORMAT: Format = TEXT_SECTION;

    fn build(
        builder: SegmentBuilder,
        source: &impl DocumentSource,
        writer: &mut SectionWriter,
    ) -> io::Result<()> {
        let document_count = source.document_count();
        let max_run_bytes = builder.files.limits.max_build_bytes * RUN_BYTES_PER_BUILD_BYTE;
        let (mut queue, mut parts, mut runs) = (ChunkQueue::new(source), Vec::new(), Vec::new());
        let (mut part_start, mut run_bytes) = (0, 0);
        while !queue.is_empty() {
            writer.check_cancellation()?;
            for run in queue.tokenize_chunks(builder, source) {
                run_bytes += run.estimate_heap_bytes();
                runs.push(run);
            }
            let ends_part =
                if queue.is_empty() { !parts.is_empty() } else { run_bytes > max_run_bytes };
            if ends_part {
                let runs = std::mem::take(&mut runs);
                run_bytes = 0;
                let part = builder.write_section::<Self>(0, |writer| write_text(&runs, writer))?;
                let end = part_start + runs.iter().map(|run| run.document_count).sum::<u32>();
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
