//! Compares payload documents with stored ones and decides how each is written.

use lockstep_types::{ApiError, ErrorCode, WriteMethod};

use super::keyed_payload::KeyedPayload;
use crate::limits::MAX_DOCUMENT_BYTES;
use crate::segment::{Patch, ReadBuffers, hash_document_id};
use crate::totals::TotalsDelta;
use crate::{DocumentAddress, IndexView, apply_patch, iterate_fields, push_field};

/// Documents whose lookups overlap their cache misses.
const PREFETCH_BATCH_LENGTH: usize = 32;

const MAX_CACHED_KEY_COUNT: usize = 8;

/// A document for a new segment.
#[derive(Clone, Copy)]
pub(super) struct NewDocument {
    /// Relative to the payload for an insertion, and absolute for a rewrite.
    pub sequence: u64,
    pub representative: u32,
}

#[derive(Clone, Default)]
pub(super) struct SegmentChanges {
    pub deleted_ordinals: Vec<u32>,
    /// Each ordinal with the length of its patch in `patch_text`.
    patch_lengths: Vec<(u32, u32)>,
    patch_text: String,
}

impl SegmentChanges {
    pub fn get_patch_count(&self) -> usize {
        self.patch_lengths.len()
    }

    pub fn iterate_patches(&self) -> impl Iterator<Item = Patch<'_>> {
        let mut remaining_text = self.patch_text.as_str();
        self.patch_lengths.iter().map(move |&(ordinal, length)| {
            let json;
            (json, remaining_text) = remaining_text.split_at(length as usize);
            Patch { ordinal, json, versions: &[] }
        })
    }
}

/// The changes that some documents of a payload make.
#[derive(Default)]
pub(super) struct Resolution {
    pub delta: TotalsDelta,
    /// By segment index.
    pub segments: Vec<SegmentChanges>,
    /// New and replaced documents.
    pub insertions: Vec<NewDocument>,
    /// Partial updates that the overlay cannot hold. They keep their sequence.
    pub rewrites: Vec<NewDocument>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WriteScope {
    Complete,
    /// Only deletes the stored documents, because their replacements are already built.
    DeletionsOnly,
}

#[derive(Default)]
struct UpdateBuffers {
    document: String,
    changed_fields: String,
    /// Some keys whose changes the overlay can hold.
    patchable_keys: Vec<String>,
}

pub(super) struct Resolver<'a> {
    index: &'a IndexView,
    payload: &'a KeyedPayload,
    scope: WriteScope,
    has_dotted_fields: bool,
}

impl<'a> Resolver<'a> {
    pub fn new(index: &'a IndexView, payload: &'a KeyedPayload, scope: WriteScope) -> Self {
        let has_dotted_fields = index.field_distribution().keys().any(|name| name.contains('.'));
        Self { index, payload, scope, has_dotted_fields }
    }

    pub fn resolve_documents(&self, representatives: &[u32]) -> Result<Resolution, ApiError> {
        let Self { index, payload, .. } = *self;
        let segments = vec![SegmentChanges::default(); index.segments.len()];
        let mut resolution = Resolution { segments, ..Resolution::default() };
        let ReadBuffers { converter, combined, stored } = &mut ReadBuffers::default();
        let update_buffers = &mut Default::default();
        let (mut candidates, mut last_segment_index) = (Vec::new(), 0);
        for (position, &representative) in representatives.iter().enumerate() {
            if position % PREFETCH_BATCH_LENGTH == 0 {
                let batch = representatives[position..].iter().take(PREFETCH_BATCH_LENGTH);
                let id_hashes = Vec::from_iter(batch.map(|&representative| {
                    hash_document_id(payload.get_id(payload.read_document(
                        representative,
                        converter,
                        combined,
                    )))
                }));
                candidates = index.find_candidates(&id_hashes, last_segment_index);
            }
            let document = payload.read_document(representative, converter, combined);
            let address = candidates[position % PREFETCH_BATCH_LENGTH].and_then(|candidate| {
                last_segment_index = candidate.segment_index;
                index.confirm_candidate(payload.get_id(document), candidate, stored)
            });
            match address {
                Some(address) if payload.method == WriteMethod::Update => {
                    self.resolve_update(
                        &mut resolution,
                        (representative, document),
                        (address, stored),
                        update_buffers,
                    )?;
                    continue;
                }
                Some(DocumentAddress { segment_index, ordinal }) => {
                    resolution.delta.remove_document(stored);
                    resolution.segments[segment_index].deleted_ordinals.push(ordinal);
                }
                None if payload.skip_creation => continue,
                None => {}
            }
            if self.scope == WriteScope::DeletionsOnly {
                continue;
            }
            resolution.delta.add_document(document);
            let sequence = payload.get_sequence_position(representative).into();
            resolution.insertions.push(NewDocument { sequence, representative });
        }
        for changes in &mut resolution.segments {
            changes.patch_text.shrink_to_fit();
            changes.patch_lengths.shrink_to_fit();
        }
        Ok(resolution)
    }

    fn resolve_update(
        &self,
        resolution: &mut Resolution,
        (representative, update): (u32, &str),
        (DocumentAddress { segment_index, ordinal }, stored): (DocumentAddress, &str),
        UpdateBuffers { document, changed_fields, patchable_keys }: &mut UpdateBuffers,
    ) -> Result<(), ApiError> {
        stored.clone_into(document);
        "{}".clone_into(changed_fields);
        let mut needs_rewrite = false;
        apply_patch(document, update, |field, is_new| {
            if !patchable_keys.iter().any(|key| key == field.key) {
                if field.key.contains('.') || self.index.schema.affects_text(&field.name()) {
                    needs_rewrite = true;
                } else if patchable_keys.len() < MAX_CACHED_KEY_COUNT {
                    patchable_keys.push(field.key.to_owned());
                }
            }
            push_field(changed_fields, field);
            if is_new {
                resolution.delta.count_field(field.key, 1);
            }
        });
        if changed_fields == "{}" {
            return Ok(());
        }
        if document.len() > MAX_DOCUMENT_BYTES {
            let id = self.payload.get_id(update);
            let message =
                format!("Document `{id}` would exceed the limit of {MAX_DOCUMENT_BYTES} bytes.");
            return Err(ApiError::new(ErrorCode::PayloadTooLarge, message));
        }
        resolution.delta.replace_content(stored, document);

        // The keys `a` and `a.b` feed the same columns, and the overlay replaces whole columns.
        needs_rewrite |=
            self.has_dotted_fields && iterate_fields(stored).any(|field| field.key.contains('.'));
        let segment = &self.index.segments[segment_index];
        let changes = &mut resolution.segments[segment_index];
        if needs_rewrite {
            changes.deleted_ordinals.push(ordinal);
            resolution
                .rewrites
                .push(NewDocument { sequence: segment.get_sequence(ordinal), representative });
            return Ok(());
        }
        let patch = match segment.patches.find_patch(ordinal) {
            Some(old_patch) => {
                old_patch.clone_into(document);
                apply_patch(document, changed_fields, |_, _| {});
                document
            }
            None => changed_fields,
        };
        changes.patch_text.push_str(patch);
        changes.patch_lengths.push((ordinal, patch.len() as u32));
        Ok(())
    }
}
