//! Prepared changes: a change that ran against an earlier version is rebased onto the current one.
//!
//! The prepared result holds for every document except the conflicts. Those are reverted to their
//! current state and resolved again, so the cost follows the intervening changes and not the size
//! of the task. A preparation that waits for its task is rebased in the background, which leaves
//! only the latest changes to the batch.

use std::io;
use std::sync::Arc;

use croaring::Bitmap;
use lockstep_types::TimestampMicros;

use super::change::DocumentChange;
use super::conflicts::{Conflicts, estimate_changes};
use super::resolution::{NewDocument, Resolution};
use super::resolve::{ResolveError, Resolver};
use super::summary::{ChangeSummary, DocumentCounts, check_field_count};
use super::write::{
    ChangeSource, apply_change, finish_change, locate_error, select_documents, write_resolution,
};
use crate::filter::Filter;
use crate::segment::{DocumentSource, ReadBuffers, SegmentBuilder};
use crate::storage::FileStore;
use crate::task_error::TaskError;
use crate::versioning::{TaskFilters, TaskTime};
use crate::{IndexView, SegmentView, extract_document_id, iterate_fields};

/// Writing this many bytes of JSON costs about as much as a rebase over one changed document.
const INPUT_BYTES_PER_CHANGE: u64 = 32;

/// A rebase over this many changed documents takes a few milliseconds, whatever the task.
const MIN_REBASED_CHANGE_COUNT: usize = 4096;

enum PreparedOutcome {
    /// `result` has the segments of the base at the same indexes, and then the new ones.
    Written { result: Box<IndexView>, summary: Box<ChangeSummary> },
    /// This row is the first that fails the task.
    RejectedRow(u32),
    /// The task adds more fields than an index may have.
    AddedFields(usize),
}

pub(crate) struct PreparedChange {
    pub(super) change: Arc<DocumentChange>,
    filters: Arc<TaskFilters>,
    pub(super) input_bytes: u64,
    task_time: TaskTime,
    /// The index that the change ran against, after `begin_change`.
    base: IndexView,
    selection: Vec<Bitmap>,
    outcome: PreparedOutcome,
}

impl PreparedChange {
    /// Returns `None` if the change fails at once, or needs the time of its task.
    pub(super) fn new(
        files: &FileStore,
        index: &IndexView,
        change: Arc<DocumentChange>,
        input_bytes: u64,
    ) -> io::Result<Option<Self>> {
        let rows = change.list_rows();
        Self::complete_change(
            files,
            index,
            (change.clone(), input_bytes),
            Resolution::new(index),
            &rows,
        )
    }

    /// Like [`Self::new`]. `resolution` is that of all rows except `rows`, against `index`.
    pub(super) fn complete_change(
        files: &FileStore,
        index: &IndexView,
        (change, input_bytes): (Arc<DocumentChange>, u64),
        resolution: Resolution,
        rows: &[u32],
    ) -> io::Result<Option<Self>> {
        let Some((base, filter)) = begin_preparation(&change, index) else { return Ok(None) };
        let Some(task_time) = change.versions.select_task_time(&base, None) else {
            return Ok(None);
        };
        let filters = Arc::new(change.versions.collect_filters(&base));
        let resolver = Resolver::new(files, &base, (&change, &filters), task_time);
        let selection = select_documents(resolver, filter.as_ref())?;
        let outcome = match resolver.complete_resolution(resolution, rows, &selection) {
            Err(ResolveError::Local(error)) => return Err(error),
            Err(ResolveError::Rejected(None, _)) => return Ok(None),
            Err(ResolveError::Rejected(Some(row), _)) => PreparedOutcome::RejectedRow(row),
            Ok(resolution) => match resolution.summary.totals.count_changed_fields(1) {
                field_count if check_field_count(field_count).is_err() => {
                    PreparedOutcome::AddedFields(field_count)
                }
                _ => {
                    let (segments, summary) =
                        write_resolution(resolver, base.segments.clone(), resolution)?;
                    PreparedOutcome::Written {
                        result: Box::new(IndexView { segments, ..base.clone() }),
                        summary: Box::new(summary),
                    }
                }
            },
        };
        Ok(Some(Self { change, filters, input_bytes, task_time, base, selection, outcome }))
    }

    /// Whether `new` gets past the checks of the whole index.
    pub(super) fn is_possible(change: &DocumentChange, index: &IndexView) -> bool {
        begin_preparation(change, index)
            .is_some_and(|(base, _)| change.versions.select_task_time(&base, None).is_some())
    }

    pub(super) fn estimate_changes(&self, index: &IndexView) -> usize {
        estimate_changes(&self.base, index)
    }

    /// Whether a rebase onto `index` is correct, and cheaper than repeating the change.
    pub(super) fn is_valid_for(&self, index: &IndexView) -> bool {
        can_rebase(&self.change, (&self.base, index), self.input_bytes)
    }

    /// Repeats the change against `index` without parsing it again, if that is possible.
    pub(super) fn repeat_change(
        &self,
        files: &FileStore,
        index: &IndexView,
    ) -> io::Result<Option<Self>> {
        if !self.change.is_parsed_for(index) {
            return Ok(None);
        }
        Self::new(files, index, self.change.clone(), self.input_bytes)
    }

    /// Returns the preparation of the same task against `index`, for which this one must be valid.
    /// Returns `None` if the task would fail.
    pub(super) fn refresh(
        &self,
        files: &FileStore,
        index: &IndexView,
    ) -> Result<Option<Self>, TaskError> {
        let PreparedOutcome::Written { result, summary } = &self.outcome else { return Ok(None) };
        let Some((base, filter)) = begin_preparation(&self.change, index) else { return Ok(None) };
        let conflicts = self.find_conflicts(files, filter.as_ref(), &base)?;
        let (segments, summary) = self.rebase_onto(files, (result, summary), &base, &conflicts)?;
        Ok(Some(Self {
            change: self.change.clone(),
            filters: self.filters.clone(),
            outcome: PreparedOutcome::Written {
                result: Box::new(IndexView { segments, ..base.clone() }),
                summary: Box::new(summary),
            },
            selection: conflicts.selection,
            base,
            ..*self
        }))
    }

    /// Has the effect and the result of `apply_change`. Returns `None` if the payload must be
    /// parsed again.
    pub(super) fn apply_to(
        &self,
        files: &FileStore,
        index: &mut IndexView,
        enqueued_at: TimestampMicros,
    ) -> Option<Result<DocumentCounts, TaskError>> {
        if self.is_valid_for(index)
            && let Some(result) = self.try_rebase(files, index, enqueued_at).transpose()
        {
            return Some(result);
        }
        self.change
            .is_parsed_for(index)
            .then(|| apply_change(files, index, &self.change, enqueued_at))
    }

    /// Returns `None` and leaves `published` unchanged if a prepared failure may no longer occur.
    fn try_rebase(
        &self,
        files: &FileStore,
        published: &mut IndexView,
        enqueued_at: TimestampMicros,
    ) -> Result<Option<DocumentCounts>, TaskError> {
        let mut index = published.clone();
        let filter = self.change.begin_change(&mut index)?;
        self.change.check_version_lead(enqueued_at)?;
        let conflicts = self.find_conflicts(files, filter.as_ref(), &index)?;
        match self.outcome {
            PreparedOutcome::Written { ref result, ref summary } => {
                let (segments, summary) =
                    self.rebase_onto(files, (result, summary), &index, &conflicts)?;
                *published = IndexView { segments, ..index };
                let change = (&*self.change, &summary);
                return finish_change(
                    (files, published),
                    change,
                    &conflicts.selection,
                    enqueued_at,
                )
                .map(Some);
            }
            PreparedOutcome::RejectedRow(row) => {
                let earlier_rows =
                    conflicts.rows.iter().copied().take_while(|&conflict| conflict < row);
                self.resolve_documents(
                    files,
                    &index,
                    &Vec::from_iter(earlier_rows.chain([row])),
                    &[],
                )?;
            }
            PreparedOutcome::AddedFields(field_count) => {
                let new = self.resolve_documents(
                    files,
                    &index,
                    &conflicts.rows,
                    &conflicts.new_selected,
                )?;
                let old = self.resolve_documents(
                    files,
                    &self.base,
                    &conflicts.rows,
                    &conflicts.old_selected,
                )?;
                let lost_count = old.summary.totals.count_changed_fields(1)
                    + new.summary.totals.count_changed_fields(-1);
                check_field_count(field_count.saturating_sub(lost_count))?;
            }
        }
        Ok(None)
    }

    fn find_conflicts(
        &self,
        files: &FileStore,
        filter: Option<&Filter>,
        index: &IndexView,
    ) -> io::Result<Conflicts> {
        Conflicts::find(self.create_resolver(files, index), filter, (&self.base, &self.selection))
    }

    fn create_resolver<'a>(&'a self, files: &'a FileStore, index: &'a IndexView) -> Resolver<'a> {
        Resolver::new(files, index, (&self.change, &self.filters), self.task_time)
    }

    fn resolve_documents(
        &self,
        files: &FileStore,
        index: &IndexView,
        rows: &[u32],
        selection: &[Bitmap],
    ) -> Result<Resolution, TaskError> {
        self.create_resolver(files, index)
            .resolve_documents(rows, selection)
            .map_err(|error| locate_error(&self.change, error))
    }

    /// Has the result of `write_resolution` for the whole change against `index`.
    fn rebase_onto(
        &self,
        files: &FileStore,
        (result, summary): (&IndexView, &ChangeSummary),
        index: &IndexView,
        conflicts: &Conflicts,
    ) -> Result<(Vec<SegmentView>, ChangeSummary), TaskError> {
        let base = &self.base;
        let mut repeated =
            self.resolve_documents(files, index, &conflicts.rows, &conflicts.new_selected)?;
        let reverted =
            self.resolve_documents(files, base, &conflicts.rows, &conflicts.old_selected)?;
        let mut reverted_ordinals = self.locate_conflicts(result, conflicts);
        let resolver = self.create_resolver(files, index);
        repeated.rewrites.retain(|document| {
            !self.keep_prepared_rewrite(resolver, document, result, &mut reverted_ordinals)
        });

        let builder = SegmentBuilder::new(files, index);
        let base_indexes = Vec::from_iter(
            index
                .segments
                .iter()
                .map(|current| base.segments.iter().position(|old| old.is_same_segment(current))),
        );
        let mut segments = index.segments.clone();
        for (current, &base_index) in segments.iter_mut().zip(&base_indexes) {
            let Some(base_index) = base_index else { continue };
            let (old, prepared) = (&base.segments[base_index], &result.segments[base_index]);
            rebase_segment(builder, current, (old, prepared), &reverted_ordinals[base_index])?;
            current.metadata.garbage_weight += prepared.metadata.garbage_weight
                - old.metadata.garbage_weight
                - reverted.segments[base_index].get_garbage_weight();
        }
        let (mut segments, repeated_summary) = write_resolution(resolver, segments, repeated)?;
        for (position, base_index) in base_indexes.into_iter().enumerate() {
            let Some(base_index) = base_index else { continue };
            let segment = &mut segments[position];
            let ordinals = find_stale_overlay_entries(
                segment,
                &result.segments[base_index],
                &reverted_ordinals[base_index],
                resolver,
            );
            let moved = super::reindex::move_documents(builder, segment, ordinals)?;
            segments.extend(moved);
        }

        for (segment, ordinals) in
            result.segments.iter().zip(&reverted_ordinals).skip(base.segments.len())
        {
            let mut segment = segment.clone();
            segment.delete_documents(ordinals);
            segment.metadata.group = index.metadata.next_sequence;
            if segment.get_sequence(0) >= base.metadata.next_sequence {
                segment.metadata.sequence_base = index.metadata.next_sequence;
            }
            segments.push(segment);
        }
        let mut summary = summary.clone();
        summary.remove_summary(&reverted.summary);
        summary.add_summary(repeated_summary);
        summary.sort_floors();
        Ok((segments, summary))
    }

    /// Returns the ordinals of the conflicts before and after the prepared change, by segment of
    /// `result`.
    fn locate_conflicts(&self, result: &IndexView, conflicts: &Conflicts) -> Vec<Bitmap> {
        let mut ordinals = conflicts.old_selected.clone();
        ordinals.resize(result.segments.len(), Bitmap::new());
        let ReadBuffers { converter, combined, stored } = &mut ReadBuffers::default();
        let mut add_id = |id: &str| {
            for address in
                [&self.base, result].into_iter().filter_map(|index| index.load_document(id, stored))
            {
                ordinals[address.segment_index].add(address.ordinal);
            }
        };
        conflicts.rows.iter().for_each(|&row| add_id(self.change.read_id(row, converter)));
        for (segment, selected) in self.base.segments.iter().zip(&conflicts.old_selected) {
            for ordinal in selected.iter() {
                segment.load_document(ordinal, combined);
                add_id(
                    extract_document_id(combined, self.base.primary_key().unwrap_or_default())
                        .unwrap_or_default(),
                );
            }
        }
        ordinals
    }

    /// Takes the prepared copy of a repeated rewrite out of `reverted_ordinals`, and returns `true`,
    /// if it is the same document. That saves a segment which every search would pay for.
    fn keep_prepared_rewrite(
        &self,
        resolver: Resolver,
        document: &NewDocument,
        result: &IndexView,
        reverted_ordinals: &mut [Bitmap],
    ) -> bool {
        let (Some(row), true, false) =
            (document.get_row(), document.is_verbatim, document.has_stamp)
        else {
            return false;
        };
        let (buffers, prepared) = (&mut ReadBuffers::default(), &mut String::new());
        let Some(address) =
            result.load_document(self.change.read_id(row, &mut buffers.converter), prepared)
        else {
            return false;
        };
        let segment = &result.segments[address.segment_index];
        let is_same = address.segment_index >= self.base.segments.len()
            && document.sequence < self.base.metadata.next_sequence
            && segment.get_sequence(address.ordinal) == document.sequence
            && segment.get_versions(address.ordinal).is_empty()
            && (ChangeSource { resolver, documents: &[*document] }).read_document(0, buffers)
                == prepared;
        if is_same {
            reverted_ordinals[address.segment_index].remove(address.ordinal);
        }
        is_same
    }
}

/// Whether the result of `change` on `base` can be rebased onto `index`, for less than writing
/// `input_bytes` costs. `begin_change` has run on `base`.
pub(super) fn can_rebase(
    change: &DocumentChange,
    (base, index): (&IndexView, &IndexView),
    input_bytes: u64,
) -> bool {
    let max_change_count =
        MIN_REBASED_CHANGE_COUNT.max((input_bytes / INPUT_BYTES_PER_CHANGE) as usize);
    let has_same_rules = |(index, _): (IndexView, _)| {
        let (oldest, feed_version) =
            (change.versions.get_oldest_version(base), change.versions.get_feed_version());
        base.metadata.versions.has_same_rules(&index.metadata.versions, oldest, feed_version)
    };
    (base.segments.is_empty() || base.metadata.epoch == index.metadata.epoch)
        && base.schema.has_same_text(&index.schema)
        && base.schema.has_same_columns(&index.schema)
        && change.is_parsed_for(index)
        && estimate_changes(base, index) <= max_change_count
        && begin_preparation(change, index).is_some_and(has_same_rules)
}

/// Returns a copy of `index` after `begin_change`, with the change's filter, unless that fails.
pub(super) fn begin_preparation(
    change: &DocumentChange,
    index: &IndexView,
) -> Option<(IndexView, Option<Filter>)> {
    let mut base = index.clone();
    base.pending_merges.clear();
    let filter = change.begin_change(&mut base).ok()?;
    Some((base, filter))
}

/// Adds the changes from `old` to `prepared` to `current`, except those of `conflict_ordinals`.
fn rebase_segment(
    builder: SegmentBuilder,
    current: &mut SegmentView,
    (old, prepared): (&SegmentView, &SegmentView),
    conflict_ordinals: &Bitmap,
) -> io::Result<()> {
    if prepared.patches.get_generation() != old.patches.get_generation() {
        let mut segment = prepared.clone();
        (segment.metadata, segment.live) = (current.metadata, current.live.clone());
        segment.patches.renumber_after(&old.patches, &current.patches);
        segment.add_patches(builder, &current.patches.list_patches_since(&old.patches))?;
        *current = segment;
    }
    if prepared.live_count() != old.live_count() {
        current.delete_documents(&current.live().andnot(prepared.live()).andnot(conflict_ordinals));
    }
    Ok(())
}

/// Returns the conflicts for which the overlay of `segment` may still have a field of a prepared
/// patch. A later patch replaces only the fields that it has.
fn find_stale_overlay_entries(
    segment: &SegmentView,
    prepared: &SegmentView,
    conflict_ordinals: &Bitmap,
    Resolver { index, change, .. }: Resolver,
) -> Bitmap {
    // Only a row patches fields, and a later rebase finds a moved document only through its row.
    let has_row = |ordinal| {
        let ReadBuffers { converter, stored, .. } = &mut ReadBuffers::default();
        segment.load_document(ordinal, stored);
        extract_document_id(stored, index.primary_key().unwrap_or_default())
            .is_ok_and(|id| change.find_row(id, converter).is_some())
    };
    let has_stale_field = |&ordinal: &u32| {
        let [patch, prepared_patch] =
            [segment, prepared].map(|segment| segment.patches.find_patch(ordinal).unwrap_or("{}"));
        let keys =
            std::collections::HashSet::<_>::from_iter(iterate_fields(patch).map(|field| field.key));
        // An earlier rebase may have replaced the prepared patch, and then deleted the ordinal.
        let is_replaced =
            !prepared.live().contains(ordinal) && prepared.patches.find_patch(ordinal).is_some();
        is_replaced && has_row(ordinal)
            || iterate_fields(prepared_patch).any(|field| !keys.contains(field.key))
    };
    conflict_ordinals.and(segment.live()).iter().filter(has_stale_field).collect()
}
