//! Prepared writes: a write that ran against an earlier version is rebased onto the current one.
//!
//! A payload document is a *conflict* if its id was written, deleted or moved by a merge between
//! the two versions. The prepared result holds for all other documents. Conflicts are reverted to
//! their current state and written again, so the cost follows the intervening changes and not the
//! size of the payload. A preparation that waits for its task is rebased in the background, which
//! leaves only the latest changes to the batch.

use std::io;
use std::sync::Arc;

use croaring::Bitmap;
use lockstep_types::WriteMethod;

use super::keyed_payload::KeyedPayload;
use super::resolve::WriteScope;
use super::write::{WriteRequest, finish_write, select_primary_key, write_documents};
use super::{MIN_BULK_INPUT_BYTES, TaskError};
use crate::merge::{DELETE_GARBAGE_WEIGHT, PATCH_GARBAGE_WEIGHT};
use crate::parallel::map_in_parallel;
use crate::segment::{ReadBuffers, SegmentBuilder};
use crate::storage::FileStore;
use crate::totals::TotalsDelta;
use crate::{DocumentAddress, IndexView, SegmentView};

/// Changed documents that one thread compares with the payload at a time.
const CHUNK_LENGTH: usize = 1024;

/// Writing this many payload bytes costs about as much as a rebase over one changed document.
const PAYLOAD_BYTES_PER_CHANGE: usize = 32;

/// A rebase over this many changed documents takes a few milliseconds, whatever the payload.
const MIN_REBASED_CHANGE_COUNT: usize = 4096;

/// What stays the same when a preparation is rebased or repeated.
struct PreparedRequest {
    payload: KeyedPayload,
    payload_bytes: usize,
    primary_key: Option<String>,
}

pub(crate) struct PreparedWrite {
    request: Arc<PreparedRequest>,
    base: IndexView,
    /// Has the segments of `base` at the same indexes, and then the new ones.
    result: IndexView,
    delta: TotalsDelta,
}

impl PreparedWrite {
    pub(super) fn new(
        files: &FileStore,
        mut base: IndexView,
        request: &WriteRequest,
    ) -> Result<Self, TaskError> {
        let request = Arc::new(PreparedRequest {
            payload: request.parse_payload(&mut base)?,
            payload_bytes: (**request.payload).as_ref().len(),
            primary_key: request.primary_key.map(str::to_owned),
        });
        Self::build(files, request, base, None)
    }

    /// Rebases `previous` onto `base`, or else writes every document.
    fn build(
        files: &FileStore,
        request: Arc<PreparedRequest>,
        mut base: IndexView,
        previous: Option<&Self>,
    ) -> Result<Self, TaskError> {
        base.pending_merges.clear();
        let (mut result, payload) = (base.clone(), &request.payload);
        let delta = match previous {
            Some(previous) => previous.rebase_onto(files, &mut result)?,
            None => write_documents(
                files,
                &mut result,
                payload,
                &payload.representatives,
                WriteScope::Complete,
            )?,
        };
        Ok(Self { request, base, result, delta })
    }

    /// Whether the preparation used the settings and primary key that its task gets in `index`.
    pub(super) fn is_valid_for(&self, index: &IndexView) -> bool {
        let base = &self.base;
        // After a bulk task or a large merge, repeating a small write is faster than rebasing it.
        let max_change_count =
            MIN_REBASED_CHANGE_COUNT.max(self.request.payload_bytes / PAYLOAD_BYTES_PER_CHANGE);
        (base.segments.is_empty() || base.metadata.epoch == index.metadata.epoch)
            && self.estimate_changes(index) <= max_change_count
            && base.schema.has_same_text(&index.schema)
            && base.schema.has_same_columns(&index.schema)
            && self.has_primary_key_of(index)
    }

    fn has_primary_key_of(&self, index: &IndexView) -> bool {
        let PreparedRequest { payload, primary_key, .. } = &*self.request;
        select_primary_key(index, primary_key.as_deref(), &payload.documents)
            .is_ok_and(|primary_key| primary_key == self.base.metadata.primary_key)
    }

    /// A bulk payload is never repeated, because only one may be indexed at a time.
    pub(super) fn can_refresh(&self, index: &IndexView) -> bool {
        if (self.request.payload_bytes as u64) < MIN_BULK_INPUT_BYTES {
            self.has_primary_key_of(index)
        } else {
            self.is_valid_for(index)
        }
    }

    /// Estimates how many documents of `index` were written, deleted or moved since `base`.
    pub(super) fn estimate_changes(&self, index: &IndexView) -> usize {
        let estimate_segment = |segment: &SegmentView| match self.base.find_segment(segment) {
            Some(old) => {
                old.live_count().abs_diff(segment.live_count()) as usize
                    + segment.patches.estimate_patches_since(&old.patches)
            }
            None => segment.live_count() as usize,
        };
        let removed = self.base.segments.iter().filter(|old| index.find_segment(old).is_none());
        index.segments.iter().map(estimate_segment).sum::<usize>()
            + removed.map(|old| old.live_count() as usize).sum::<usize>()
    }

    /// Returns the preparation of the same task against `index`, if `can_refresh` allows it.
    pub(super) fn refresh(&self, files: &FileStore, index: &IndexView) -> Result<Self, TaskError> {
        let mut base = index.clone();
        base.metadata.primary_key.clone_from(&self.base.metadata.primary_key);
        Self::build(files, self.request.clone(), base, self.is_valid_for(index).then_some(self))
    }

    /// Has the effect and the result of `WriteRequest::apply_to`.
    pub(super) fn apply_to(
        &self,
        files: &FileStore,
        index: &mut IndexView,
    ) -> Result<u64, TaskError> {
        index.metadata.primary_key.clone_from(&self.base.metadata.primary_key);
        let delta = self.rebase_onto(files, index)?;
        finish_write(index, &self.request.payload, &delta)
    }

    /// Whether the new documents are the same whatever the index contains. A conflict then repeats
    /// only the deletion of the stored document.
    fn has_fixed_insertions(&self) -> bool {
        self.request.payload.method == WriteMethod::Replace && !self.request.payload.skip_creation
    }

    /// Has the effect and the result of `write_documents` for the whole payload.
    fn rebase_onto(
        &self,
        files: &FileStore,
        index: &mut IndexView,
    ) -> Result<TotalsDelta, TaskError> {
        let (Self { base, result, .. }, payload) = (self, &self.request.payload);
        let conflicts = self.find_conflicts(index)?;

        let mut delta = self.delta.clone();
        let mut conflict_ordinals = vec![Bitmap::new(); result.segments.len()];
        let revert = |conflicts| io::Result::Ok(self.revert_conflicts(conflicts));
        for (reversal, addresses) in
            map_in_parallel(conflicts.chunks(CHUNK_LENGTH).collect(), revert)?
        {
            delta.add_delta(&reversal);
            for address in addresses {
                conflict_ordinals[address.segment_index].add(address.ordinal);
            }
        }

        let builder = SegmentBuilder::new(files, base);
        for current in &mut index.segments {
            if let Some(segment_index) =
                base.segments.iter().position(|old| old.is_same_segment(current))
            {
                *current = self.rebase_segment(
                    builder,
                    segment_index,
                    current,
                    &conflict_ordinals[segment_index],
                )?;
            }
        }
        let scope = if self.has_fixed_insertions() {
            WriteScope::DeletionsOnly
        } else {
            WriteScope::Complete
        };
        delta.add_delta(&write_documents(files, index, payload, &conflicts, scope)?);

        for (segment, ordinals) in
            result.segments.iter().zip(&conflict_ordinals).skip(base.segments.len())
        {
            let mut segment = segment.clone();
            segment.delete_documents(ordinals);
            segment.metadata.group = index.metadata.next_sequence;
            let has_insertions = segment.get_sequence(0) >= base.metadata.next_sequence;
            if has_insertions {
                segment.metadata.sequence_base = index.metadata.next_sequence;
            }
            index.segments.push(segment);
        }
        Ok(delta)
    }

    /// Returns the delta that cancels the prepared writes of `conflicts`, and their addresses before
    /// and after those writes.
    fn revert_conflicts(&self, conflicts: &[u32]) -> (TotalsDelta, Vec<DocumentAddress>) {
        let (Self { base, result, .. }, payload) = (self, &self.request.payload);
        let (mut delta, mut addresses) = (TotalsDelta::default(), Vec::new());
        let ReadBuffers { converter, combined, stored } = &mut ReadBuffers::default();
        for &representative in conflicts {
            let id = payload.get_id(payload.read_document(representative, converter, combined));
            if !self.has_fixed_insertions() {
                addresses.extend(
                    result.load_document(id, stored).inspect(|_| delta.remove_document(stored)),
                );
            }
            addresses
                .extend(base.load_document(id, stored).inspect(|_| delta.add_document(stored)));
        }
        (delta, addresses)
    }

    /// Returns the representatives of the conflicts, ascending.
    fn find_conflicts(&self, index: &IndexView) -> io::Result<Vec<u32>> {
        let mut changes: Vec<(&SegmentView, Vec<u32>)> = Vec::new();
        for old in &self.base.segments {
            let mut ordinals = old.live().clone();
            if let Some(current) = index.find_segment(old) {
                ordinals.andnot_inplace(current.live());
                let patches = current.patches.list_patches_since(&old.patches);
                ordinals.extend(patches.iter().map(|patch| patch.ordinal));
                // An earlier rebase can leave patches on deleted documents, which change nothing.
                ordinals.and_inplace(old.live());
            }
            changes.push((old, ordinals.to_vec()));
        }
        let new_segments =
            index.segments.iter().filter(|segment| self.base.find_segment(segment).is_none());
        changes.extend(new_segments.map(|segment| (segment, segment.live().to_vec())));

        let chunks = changes.iter().flat_map(|(segment, ordinals)| {
            ordinals.chunks(CHUNK_LENGTH).map(move |ordinals| (*segment, ordinals))
        });
        let find_in_chunk = |(segment, ordinals): (&SegmentView, &[u32])| {
            let ReadBuffers { converter, stored, .. } = &mut ReadBuffers::default();
            let find_representative = |&ordinal| {
                segment.load_unpatched_document(ordinal, stored);
                self.request
                    .payload
                    .find_representative(self.request.payload.get_id(stored), converter)
            };
            io::Result::Ok(Vec::from_iter(ordinals.iter().filter_map(find_representative)))
        };
        Ok(Bitmap::of(&map_in_parallel(chunks.collect(), find_in_chunk)?.concat()).to_vec())
    }

    /// Combines the prepared and the intervening changes to one segment. The documents at
    /// `conflict_ordinals` get only the intervening ones.
    fn rebase_segment(
        &self,
        builder: SegmentBuilder,
        segment_index: usize,
        current: &SegmentView,
        conflict_ordinals: &Bitmap,
    ) -> io::Result<SegmentView> {
        let (old, prepared) =
            (&self.base.segments[segment_index], &self.result.segments[segment_index]);
        let prepared_weight = prepared.metadata.garbage_weight - old.metadata.garbage_weight;
        if prepared_weight == 0 {
            return Ok(current.clone());
        }
        let get_weight = |ordinal| {
            let is_patched =
                prepared.patches.find_patch(ordinal) != old.patches.find_patch(ordinal);
            u64::from(!prepared.live().contains(ordinal)) * DELETE_GARBAGE_WEIGHT
                + u64::from(is_patched) * PATCH_GARBAGE_WEIGHT
        };
        let mut segment = current.clone();
        if prepared.patches.get_generation() != old.patches.get_generation() {
            segment = prepared.clone();
            segment.metadata = current.metadata;
            segment.patches.renumber_after(&old.patches, &current.patches);
            segment.add_patches(builder, &current.patches.list_patches_since(&old.patches))?;
        }
        segment.metadata.garbage_weight +=
            prepared_weight - conflict_ordinals.iter().map(get_weight).sum::<u64>();
        segment.live = current.live.clone();
        segment.delete_documents(&current.live().andnot(prepared.live()).andnot(conflict_ordinals));
        Ok(segment)
    }
}
