//! Builds and merges column sections, and derives their overlays from patches.

use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use lockstep_types::versions::{COLUMN_SECTION, Format};

use super::{OpenSection, SectionFormat};
use crate::columns::{ColumnOverlay, Columns, ColumnsBuilder, OverlayPatch};
use crate::parallel::{map_in_parallel, split_range};
use crate::segment::patches::prefetch_patch_texts;
use crate::segment::{
    DocumentSource, MergeSource, Patch, ReadBuffers, SegmentBuilder, SegmentView,
};
use crate::storage::{FileStore, SectionWriter};
use crate::{Blob, Flattener, Settings};

/// Documents or patches whose column values one thread collects at a time.
const COLUMN_CHUNK_LENGTH: u32 = 1 << 16;
const COLUMN_CHUNKS_IN_MEMORY: usize = 16;

impl SectionFormat for Columns {
    const KIND: &'static str = "columns";
    const FORMAT: Format = COLUMN_SECTION;

    fn build(
        builder: SegmentBuilder,
        source: &impl DocumentSource,
        writer: &mut SectionWriter,
    ) -> io::Result<()> {
        let settings = &builder.schema.settings;
        let read_chunk = |ordinals: Range<u32>| {
            writer.check_cancellation()?;
            let mut builder = ColumnsBuilder::new(settings);
            let (mut flattener, buffers) = (Flattener::new(), &mut ReadBuffers::default());
            for ordinal in ordinals {
                builder.add_document(&flattener.flatten(source.read_document(ordinal, buffers)));
            }
            io::Result::Ok(builder)
        };
        let mut builder = ColumnsBuilder::new(settings);
        let ranges = split_range(0..source.document_count(), COLUMN_CHUNK_LENGTH);
        for ranges in ranges.chunks(COLUMN_CHUNKS_IN_MEMORY) {
            map_in_parallel(ranges.to_vec(), read_chunk)?
                .into_iter()
                .for_each(|chunk| builder.append(chunk));
        }
        writer.append_bytes(&builder.finish())?;
        Ok(())
    }

    fn merge(
        builder: SegmentBuilder,
        source: &MergeSource,
        writer: &mut SectionWriter,
    ) -> io::Result<()> {
        Self::build(builder, source, writer)
    }

    fn estimate_merge_heap(inputs: &[SegmentView]) -> u64 {
        inputs.iter().map(|input| input.columns.section.bytes.len() as u64 * 4).sum()
    }

    fn open(bytes: Blob) -> io::Result<Self> {
        Self::open(bytes)
    }

    fn get_section(segment: &SegmentView) -> &OpenSection<Self> {
        &segment.columns
    }
}

pub(in crate::segment) fn extend_overlay(
    overlay: &mut Arc<ColumnOverlay>,
    files: &FileStore,
    settings: &Settings,
    patches: &[Patch],
) {
    let read_chunk = |patches: &[Patch]| {
        let (mut chunk, mut flattener) = (OverlayPatch::new(settings), Flattener::new());
        for patch in prefetch_patch_texts(patches) {
            chunk.add_document(patch.ordinal, &flattener.flatten(patch.json));
        }
        Ok::<_, Infallible>(chunk)
    };
    let mut column_patch = None::<OverlayPatch>;
    let chunk_length = COLUMN_CHUNK_LENGTH as usize;
    for patches in patches.chunks(chunk_length * COLUMN_CHUNKS_IN_MEMORY) {
        let Ok(chunks) = map_in_parallel(patches.chunks(chunk_length).collect(), read_chunk);
        for chunk in chunks {
            match &mut column_patch {
                Some(column_patch) => column_patch.append(chunk),
                None => column_patch = Some(chunk),
            }
        }
    }
    if let Some(column_patch) = column_patch {
        Arc::make_mut(overlay).apply(column_patch, files);
    }
}
