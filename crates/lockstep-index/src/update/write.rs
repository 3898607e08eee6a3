//! Turns a resolution into deletes, patches and new segments.

use std::io;

use croaring::Bitmap;
use lockstep_types::TimestampMicros;

use super::change::DocumentChange;
use super::late_selection::{correct_floors, correct_selection};
use super::resolution::{NewDocument, Resolution, SegmentChanges};
use super::resolve::{ResolveError, Resolver};
use super::scan::list_live;
use super::summary::{ChangeSummary, DocumentCounts, check_field_count};
use crate::filter::Filter;
use crate::parallel::{map_in_parallel, sort_by_unique_key};
use crate::payload::PREFETCH_DISTANCE;
use crate::segment::{DocumentSource, ReadBuffers, SegmentBuilder, SortedPatches};
use crate::storage::FileStore;
use crate::task_error::{FailureStep, SelectionCounts, TaskError};
use crate::{IndexView, SegmentView};

/// Patches that a task adds to its segments at a time, which bounds its memory.
const MAX_CONCURRENT_PATCH_COUNT: usize = 8_000_000;

/// Applies a change that has no usable preparation.
pub(super) fn apply_change(
    files: &FileStore,
    index: &mut IndexView,
    change: &DocumentChange,
    enqueued_at: TimestampMicros,
) -> Result<DocumentCounts, TaskError> {
    let filter = change.begin_change(index)?;
    change.check_version_lead(enqueued_at)?;
    let task_time =
        change.versions.select_task_time(index, Some(enqueued_at)).expect("the time is known");
    let filters = change.versions.collect_filters(index);
    let resolver = Resolver::new(files, index, (change, &filters), task_time);
    let selection = select_documents(resolver, filter.as_ref())?;
    let resolution = resolver
        .resolve_documents(&change.list_rows(), &selection)
        .map_err(|error| locate_error(change, error))?;
    check_field_count(resolution.summary.totals.count_changed_fields(1))?;
    let summary;
    (index.segments, summary) = write_resolution(resolver, index.segments.clone(), resolution)?;
    finish_change((files, index), (change, &summary), &selection, enqueued_at)
}

/// Makes the changes to the whole `index` that follow those of its segments.
pub(super) fn finish_change(
    (files, index): (&FileStore, &mut IndexView),
    (change, summary): (&DocumentChange, &ChangeSummary),
    selection: &[Bitmap],
    enqueued_at: TimestampMicros,
) -> Result<DocumentCounts, TaskError> {
    let selection = SelectionCounts {
        selected_count: selection.iter().map(Bitmap::cardinality).sum(),
        removed_count: summary.counts.removed as u64,
    };
    change.record_summary((files, index), summary, selection, enqueued_at)?;
    correct_floors((files, index), (change, summary), selection, enqueued_at)?;
    index.changed_ids = Some(Box::new(summary.changed_ids.clone()));
    Ok(DocumentCounts { selection, ..summary.counts })
}

/// Adds the line of the failing row to the message.
pub(super) fn locate_error(change: &DocumentChange, error: ResolveError) -> TaskError {
    match (error, change.get_upload()) {
        (ResolveError::Rejected(Some(row), error), Some(upload)) => {
            FailureStep::Row(row).reject(upload.payload.documents.locate_error(row, error)).into()
        }
        (ResolveError::Rejected(row, error), _) => {
            row.map_or(FailureStep::Selection, FailureStep::Row).reject(error).into()
        }
        (ResolveError::Local(error), _) => error.into(),
    }
}

/// Returns the selected live documents of each segment, or no sets if `change` has no selection.
pub(super) fn select_documents(
    resolver: Resolver,
    filter: Option<&Filter>,
) -> io::Result<Vec<Bitmap>> {
    let Resolver { index, change, .. } = resolver;
    Ok(match filter {
        Some(filter) => {
            let select = |segment| change.rules.select_documents(filter, &index.schema, segment);
            let mut selection = Vec::from_iter(index.segments.iter().map(select));
            correct_selection(resolver, filter, &list_live(index), &mut selection)?;
            selection
        }
        None if change.has_selection() => list_live(index),
        None => Vec::new(),
    })
}

/// Applies `resolution` to `segments`, which have the ordinals of those of `resolver.index`.
/// They keep their indexes, and the new segments follow.
pub(super) fn write_resolution(
    resolver: Resolver,
    segments: Vec<SegmentView>,
    resolution: Resolution,
) -> io::Result<(Vec<SegmentView>, ChangeSummary)> {
    let builder = SegmentBuilder::new(resolver.files, resolver.index);
    let mut changes = Vec::from_iter(segments.into_iter().zip(resolution.segments));
    let mut segments = Vec::with_capacity(changes.len() + 2);
    while !changes.is_empty() {
        let mut patch_count = 0;
        let fitting = changes.iter().take_while(|(_, changes)| {
            patch_count += changes.count_patches();
            patch_count <= MAX_CONCURRENT_PATCH_COUNT
        });
        let changes = changes.drain(..fitting.count().max(1)).collect();
        segments.extend(map_in_parallel(changes, |(segment, changes)| {
            change_segment(builder, segment, changes)
        })?);
    }

    let first_sequence = resolver.index.metadata.next_sequence;
    let outputs = [(resolution.rewrites, 0), (resolution.insertions, first_sequence)];
    for ((mut documents, sequence_base), mut analysis) in
        outputs.into_iter().zip(resolution.analyses)
    {
        sort_by_unique_key(&mut documents, |document| document.sequence);
        let source = ChangeSource { resolver, documents: &documents };
        let limits = &resolver.files.limits;
        let max_length = source
            .estimate_document_count(limits.max_build_bytes)
            .min(limits.max_segment_document_count);
        for documents in documents.chunks(max_length as usize) {
            let source = &ChangeSource { resolver, documents };
            let get_key = |ordinal: u32| documents[ordinal as usize].get_analysis_key();
            let mut segment = match analysis.take() {
                Some(analysis) => builder.build_analyzed_segment(source, *analysis, get_key)?,
                None => builder.build_segment(source)?,
            };
            (segment.metadata.group, segment.metadata.sequence_base) =
                (first_sequence, sequence_base);
            segments.push(segment);
        }
    }
    Ok((segments, resolution.summary))
}

pub(super) fn change_segment(
    builder: SegmentBuilder,
    mut segment: SegmentView,
    changes: SegmentChanges,
) -> io::Result<SegmentView> {
    segment.metadata.garbage_weight += changes.get_garbage_weight();
    segment.delete_documents(&Bitmap::of(&changes.deleted_ordinals));
    segment.add_patches(builder, &SortedPatches::new(changes.patch_buffers))?;
    Ok(segment)
}

#[derive(Clone, Copy)]
pub(super) struct ChangeSource<'a> {
    pub resolver: Resolver<'a>,
    pub documents: &'a [NewDocument],
}

impl DocumentSource for ChangeSource<'_> {
    fn document_count(&self) -> u32 {
        self.documents.len() as u32
    }

    fn get_sequence(&self, ordinal: u32) -> u64 {
        self.documents[ordinal as usize].sequence
    }

    fn read_document<'a>(&'a self, ordinal: u32, buffers: &'a mut ReadBuffers) -> &'a str {
        let document = &self.documents[ordinal as usize];
        match (self.resolver.change.get_upload(), document.get_row()) {
            (Some(upload), Some(row)) if document.is_verbatim => {
                let later = self.documents.get((ordinal + PREFETCH_DISTANCE) as usize);
                if let Some(later_row) = later.and_then(NewDocument::get_row) {
                    upload.payload.documents.prefetch_record(later_row);
                }
                upload.payload.read_document(row, &mut buffers.converter)
            }
            _ => {
                buffers.combined = self.resolver.reproduce_document(document, buffers).document;
                &buffers.combined
            }
        }
    }

    fn find_replaced(&self, ordinal: u32) -> Option<(&SegmentView, u32)> {
        let address = self.documents.get(ordinal as usize)?.get_address()?;
        Some((&self.resolver.index.segments[address.segment_index], address.ordinal))
    }

    fn append_versions(&self, ordinal: u32, buffers: &mut ReadBuffers, output: &mut Vec<u8>) {
        let document = &self.documents[ordinal as usize];
        if document.has_stamp {
            output.extend(self.resolver.reproduce_document(document, buffers).stamp);
        }
    }
}
