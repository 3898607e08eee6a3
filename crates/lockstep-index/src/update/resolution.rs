//! What a change does to the segments of one version of an index.

use croaring::Bitmap;

use super::summary::ChangeSummary;
use crate::changes::ChangedIds;
use crate::merge::{DELETE_GARBAGE_WEIGHT, PATCH_GARBAGE_WEIGHT};
use crate::segment::{Analysis, Patch, PatchBuffer};
use crate::versioning::{Decision, StoredDocument, WriteResult};
use crate::{DocumentAddress, IndexView, apply_patch};

/// A document for a new segment. A payload can have millions, so absent parts are `u32::MAX`.
#[derive(Clone, Copy)]
pub(super) struct NewDocument {
    /// Relative to the payload for an insertion, and absolute for a rewrite.
    pub sequence: u64,
    row: u32,
    segment_index: u32,
    ordinal: u32,
    /// Whether the document is its row as it is.
    pub is_verbatim: bool,
    pub has_stamp: bool,
    /// Whether it was resolved before the payload was complete. See `PreparedPrefix`.
    pub is_from_prefix: bool,
}

impl NewDocument {
    pub fn get_row(&self) -> Option<u32> {
        Some(self.row).filter(|&row| row != u32::MAX)
    }

    /// The key of the document in an [`Analysis`]. Documents with equal keys have equal JSON: one that
    /// is not its row depends on a stored document, and has a key only in the resolution of the prefix.
    pub fn get_analysis_key(&self) -> Option<u32> {
        let row = self.get_row().filter(|_| self.is_verbatim || self.is_from_prefix)?;
        Some(2 * row + u32::from(self.is_verbatim))
    }

    /// The stored document that this one replaces.
    pub fn get_address(&self) -> Option<DocumentAddress> {
        let address =
            DocumentAddress { segment_index: self.segment_index as usize, ordinal: self.ordinal };
        (self.ordinal != u32::MAX).then_some(address)
    }
}

#[derive(Default)]
pub(super) struct SegmentChanges {
    pub deleted_ordinals: Vec<u32>,
    /// The documents that rows name, if the change has a selection.
    named_ordinals: Vec<u32>,
    pub patch_buffers: Vec<PatchBuffer>,
}

impl SegmentChanges {
    pub fn list_named(&self) -> Bitmap {
        Bitmap::of(&self.named_ordinals)
    }

    pub fn count_patches(&self) -> usize {
        self.patch_buffers.iter().map(PatchBuffer::get_length).sum()
    }

    pub fn get_garbage_weight(&self) -> u64 {
        self.deleted_ordinals.len() as u64 * DELETE_GARBAGE_WEIGHT
            + self.count_patches() as u64 * PATCH_GARBAGE_WEIGHT
    }

    fn push_patch(&mut self, patch: Patch) {
        if self.patch_buffers.is_empty() {
            self.patch_buffers.push(PatchBuffer::default());
        }
        self.patch_buffers[0].push_patch(patch);
    }
}

/// An id that a change writes or deletes.
pub(super) struct Target<'a> {
    pub row: Option<u32>,
    pub id: &'a str,
    pub id_hash: u64,
    pub stored: Option<(DocumentAddress, StoredDocument<'a>)>,
}

#[derive(Default)]
pub(super) struct Resolution {
    pub summary: ChangeSummary,
    /// By segment index.
    pub segments: Vec<SegmentChanges>,
    pub insertions: Vec<NewDocument>,
    /// The changed documents that the overlay cannot hold. They keep their sequence.
    pub rewrites: Vec<NewDocument>,
    /// The work on the sections of `rewrites` and of `insertions` that is already done.
    pub analyses: [Option<Box<Analysis>>; 2],
    patch: String,
}

impl Resolution {
    pub fn new(index: &IndexView) -> Self {
        Self {
            segments: index.segments.iter().map(|_| SegmentChanges::default()).collect(),
            ..Self::default()
        }
    }

    pub fn append(&mut self, other: Self) {
        self.summary.add_summary(other.summary);
        self.insertions.extend(other.insertions);
        self.rewrites.extend(other.rewrites);
        for (changes, other) in self.segments.iter_mut().zip(other.segments) {
            changes.deleted_ordinals.extend(other.deleted_ordinals);
            changes.named_ordinals.extend(other.named_ordinals);
            changes.patch_buffers.extend(other.patch_buffers);
        }
    }

    /// Whether every document keeps its address, and no id gets a floor.
    pub fn has_only_patches(&self) -> bool {
        self.insertions.is_empty()
            && self.summary.floors.is_empty()
            && self.segments.iter().all(|changes| changes.deleted_ordinals.is_empty())
    }

    pub fn shrink_buffers(&mut self) {
        for buffer in self.segments.iter_mut().flat_map(|changes| &mut changes.patch_buffers) {
            buffer.shrink_to_fit();
        }
    }

    pub fn mark_named(&mut self, address: DocumentAddress) {
        self.segments[address.segment_index].named_ordinals.push(address.ordinal);
    }

    /// `row_document` is the document of the target's row, or empty for a deletion.
    pub fn record_decision(
        &mut self,
        index: &IndexView,
        target: Target,
        decision: Decision,
        (row_document, result): (&str, &WriteResult),
    ) {
        let (counts, is_deletion) = (&mut self.summary.counts, row_document.is_empty());
        counts.indexed += i64::from(result.is_applied && !is_deletion);
        counts.outdated +=
            i64::from(result.is_outdated && (target.stored.is_some() || !is_deletion));
        let document = if result.is_verbatim { row_document } else { &result.document };
        record_changed_id(&mut self.summary.changed_ids, index, &target, decision, document);
        match (decision, target.stored) {
            (Decision::Skip, _) => {}
            (Decision::Tombstone(floor), stored) => {
                let condition = result.floor_condition.clone().map(Box::new);
                self.summary.floors.extend(floor.map(|floor| (target.id.into(), floor, condition)));
                if let Some((address, stored)) = stored {
                    counts.deleted += 1;
                    counts.removed += i64::from(is_deletion);
                    self.summary.totals.count_document(stored.json, -1);
                    let sequence = self.delete_document(index, address, stored, target.id_hash);
                    self.summary.totals.count_sequence(target.id_hash, sequence, -1);
                }
            }
            (Decision::Patch, Some(stored)) => {
                self.patch_document(index, stored, target.id_hash, (document, result))
            }
            (_, stored) => {
                counts.removed += i64::from(is_deletion);
                match stored {
                    Some((_, stored)) => self
                        .summary
                        .totals
                        .count_replacement([stored.json, document], result.keeps_fields),
                    None => self.summary.totals.count_document(document, 1),
                }
                self.summary.totals.count_stamp(target.id_hash, &result.stamp, 1);
                let row = target.row.unwrap_or(u32::MAX);
                let mut new_document = NewDocument {
                    sequence: row.into(),
                    row,
                    segment_index: u32::MAX,
                    ordinal: u32::MAX,
                    is_verbatim: result.is_verbatim,
                    has_stamp: !result.stamp.is_empty(),
                    is_from_prefix: false,
                };
                if let Some((address, stored)) = stored {
                    new_document.sequence =
                        self.delete_document(index, address, stored, target.id_hash);
                    (new_document.segment_index, new_document.ordinal) =
                        (address.segment_index as u32, address.ordinal);
                    self.rewrites.push(new_document);
                } else {
                    self.summary.totals.count_insertion(target.id_hash, new_document.sequence);
                    self.insertions.push(new_document);
                }
            }
        }
    }

    /// Returns the sequence of the document, which stays in the totals like its JSON.
    fn delete_document(
        &mut self,
        index: &IndexView,
        address: DocumentAddress,
        stored: StoredDocument,
        id_hash: u64,
    ) -> u64 {
        self.summary.totals.count_stamp(id_hash, stored.stamp, -1);
        self.segments[address.segment_index].deleted_ordinals.push(address.ordinal);
        index.segments[address.segment_index].get_sequence(address.ordinal)
    }

    fn patch_document(
        &mut self,
        index: &IndexView,
        (DocumentAddress { segment_index, ordinal }, stored): (DocumentAddress, StoredDocument),
        id_hash: u64,
        (document, result): (&str, &WriteResult),
    ) {
        let totals = &mut self.summary.totals;
        totals.count_stamp(id_hash, stored.stamp, -1);
        totals.count_stamp(id_hash, &result.stamp, 1);
        totals.count_replacement([stored.json, document], !result.adds_fields);
        let patch = match index.segments[segment_index].patches.find_patch(ordinal) {
            Some(old_patch) => {
                old_patch.clone_into(&mut self.patch);
                apply_patch(&mut self.patch, &result.changed_fields, |_, _| {});
                &self.patch
            }
            None => &result.changed_fields,
        };
        self.segments[segment_index].push_patch(Patch {
            ordinal,
            json: patch,
            versions: &result.stamp,
        });
    }
}

/// Adds `target` to `ids`, unless `decision` leaves its JSON as it is. `document` is the new JSON.
#[inline]
fn record_changed_id(
    ids: &mut ChangedIds,
    index: &IndexView,
    target: &Target,
    decision: Decision,
    document: &str,
) {
    let is_deleted = match (decision, target.stored) {
        (Decision::Skip, _) | (Decision::Tombstone(_), None) => return,
        (Decision::Tombstone(_), Some(_)) => true,
        (_, Some((_, stored))) if stored.json == document => return,
        _ => false,
    };
    match (target.row, target.stored) {
        (Some(row), _) => ids.push_row(row, target.id, is_deleted),
        (None, Some((DocumentAddress { segment_index, ordinal }, _))) => {
            let sequence = index.segments[segment_index].get_sequence(ordinal);
            ids.push_selected(sequence, target.id, is_deleted);
        }
        (None, None) => unreachable!("a target has a row or a stored document"),
    }
}
