//! Builds and merges column sections, and derives their overlays from patches.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use lockstep_types::versions::{COLUMN_SECTION, Format};

use super::{OpenSection, SectionFormat};
use crate::columns::{ChunkWriter, ColumnOverlay, Columns, merge_columns};
use crate::segment::{
    DocumentSource, MergeSource, PatchList, ReadBuffers, Schema, SegmentBuilder, SegmentView,
};
use crate::storage::{FileStore, SectionWriter, write_spilled};
use crate::{Blob, get_top_level_name};

/// A merge has up to six scratch arrays, each of which moves to a file above 64 MiB.
const MAX_SCRATCH_HEAP_BYTES: u64 = 6 * (64 << 20);
/// The lane codes of the row table, which are collected before it is written.
const LANE_BYTES_PER_DOCUMENT: u64 = 16;
/// Less JSON is not worth a thread and a merge.
const MIN_TASK_BYTES: usize = 4 << 20;
/// A build checks for cancellation after this many documents.
const DOCUMENTS_PER_CANCELLATION_CHECK: u32 = 1 << 14;

impl SectionFormat for Columns {
    const KIND: &'static str = "columns";
    const FORMAT: Format = COLUMN_SECTION;

    fn build(
        builder: SegmentBuilder,
        source: &impl DocumentSource,
        writer: &mut SectionWriter,
    ) -> io::Result<()> {
        let add_documents = |chunks: &mut ChunkWriter, ordinals: Range<u32>| {
            let (buffers, monitor) = (&mut ReadBuffers::default(), builder.create_writer());
            for ordinal in ordinals {
                if ordinal % DOCUMENTS_PER_CANCELLATION_CHECK == 0 {
                    monitor.check_cancellation()?;
                }
                chunks.add_document(ordinal, source.read_document(ordinal, buffers));
            }
            Ok(())
        };
        let context = (builder.files, builder.schema);
        let min_task_length = source.estimate_document_count(MIN_TASK_BYTES);
        let documents = (source.document_count(), std::convert::identity);
        ChunkWriter::write_section(writer, context, true, documents, min_task_length, add_documents)
            .map(drop)
    }

    fn merge(
        builder: SegmentBuilder,
        source: &MergeSource,
        writer: &mut SectionWriter,
    ) -> io::Result<()> {
        let inputs = source.inputs.iter().enumerate();
        let inputs =
            inputs.map(|(index, it)| (it.columns(), it.overlay(), source.map.get_input_map(index)));
        let context = (builder.files, &builder.schema.settings);
        merge_columns(writer, context, inputs, source.map.document_count())
    }

    fn estimate_merge_heap(inputs: &[SegmentView]) -> u64 {
        let section_bytes: u64 =
            inputs.iter().map(|it| it.columns.section.bytes.len() as u64).sum();
        let document_count: u64 = inputs.iter().map(|it| u64::from(it.document_count())).sum();
        (2 * section_bytes).min(MAX_SCRATCH_HEAP_BYTES) + document_count * LANE_BYTES_PER_DOCUMENT
    }

    fn open(bytes: Blob) -> io::Result<Self> {
        Self::open(bytes)
    }

    fn get_section(segment: &SegmentView) -> &OpenSection<Self> {
        &segment.columns
    }
}

/// Replaces the top-level fields that each of `patches` has. Their ordinals must ascend.
pub(in crate::segment) fn extend_overlay(
    overlay: &mut Arc<ColumnOverlay>,
    base: &Columns,
    files: &FileStore,
    schema: &Schema,
    patches: &impl PatchList,
) {
    let add_patches = |chunks: &mut ChunkWriter, positions: Range<u32>| {
        // By top-level name. `None` for a field that cannot have columns.
        let mut fields = foldhash::HashMap::<String, Option<Vec<u32>>>::default();
        for patch in patches.iterate_patches(positions.start as usize..positions.end as usize) {
            for field in chunks.add_document(patch.ordinal, patch.json).iter() {
                let name = get_top_level_name(field.path);
                match fields.get_mut(name) {
                    Some(Some(list)) if list.last() != Some(&patch.ordinal) => {
                        list.push(patch.ordinal)
                    }
                    Some(_) => {}
                    None => {
                        let list =
                            schema.settings.may_have_columns(name).then(|| vec![patch.ordinal]);
                        fields.insert(name.to_owned(), list);
                    }
                }
            }
        }
        Ok(fields)
    };
    let mut ordinals = BTreeMap::<_, Vec<Vec<u32>>>::new();
    let total_bytes = patches.count_json_bytes();
    let min_task_length =
        (patches.get_length() * MIN_TASK_BYTES / total_bytes.max(1)).clamp(1, 1 << 30) as u32;
    let documents =
        (patches.get_length() as u32, |position| patches.get_patch(position as usize).ordinal);
    let (section, chunks) = write_spilled(files, |sink| {
        let context = (files, schema);
        ChunkWriter::write_section(sink, context, false, documents, min_task_length, add_patches)
    });
    for (name, list) in chunks.into_iter().flatten() {
        if let Some(list) = list {
            ordinals.entry(name).or_default().push(list);
        }
    }
    if !ordinals.is_empty() {
        let ordinals = ordinals.into_iter().map(|(name, lists)| (name, lists.concat())).collect();
        Arc::make_mut(overlay).apply_section(base, section, ordinals, files);
    }
}
