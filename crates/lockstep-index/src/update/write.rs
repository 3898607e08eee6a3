//! Document additions, replacements and partial updates.

use std::io;

use croaring::Bitmap;
use lockstep_types::{
    ApiError, DocumentFormat, ErrorCode, IndexOperation, SharedBytes, WriteMethod,
};

use super::TaskError;
use super::indexes::create_primary_key_conflict;
use super::keyed_payload::KeyedPayload;
use super::resolve::{NewDocument, Resolver, SegmentChanges, WriteScope};
use crate::limits::MAX_FIELD_COUNT;
use crate::merge::{DELETE_GARBAGE_WEIGHT, PATCH_GARBAGE_WEIGHT};
use crate::parallel::{map_in_parallel, sort_by_unique_key};
use crate::payload::{DocumentPayload, RecordConverter};
use crate::segment::{DocumentSource, ReadBuffers, SegmentBuilder};
use crate::storage::FileStore;
use crate::totals::TotalsDelta;
use crate::{IndexView, SegmentView, apply_patch, infer_primary_key};

/// Documents that one thread resolves at a time.
const CHUNK_LENGTH: usize = 2048;

/// Patches that a task adds to its segments at a time, which bounds its memory.
const MAX_CONCURRENT_PATCH_COUNT: usize = 8_000_000;

pub(super) struct WriteRequest<'a> {
    pub payload: &'a SharedBytes,
    format: DocumentFormat,
    method: WriteMethod,
    pub primary_key: Option<&'a str>,
    skip_creation: bool,
}

impl<'a> WriteRequest<'a> {
    /// Returns `None` if `operation` writes no documents.
    pub fn new(operation: &'a IndexOperation, payload: &'a SharedBytes) -> Option<Self> {
        let IndexOperation::WriteDocuments {
            method, format, ref primary_key, skip_creation, ..
        } = *operation
        else {
            return None;
        };
        Some(Self { payload, format, method, primary_key: primary_key.as_deref(), skip_creation })
    }

    /// Validates the payload and sets the primary key of `index`.
    pub fn parse_payload(&self, index: &mut IndexView) -> Result<KeyedPayload, ApiError> {
        let documents = DocumentPayload::split(self.format, self.payload.clone())?;
        index.metadata.primary_key = select_primary_key(index, self.primary_key, &documents)?;
        let primary_key = index.metadata.primary_key.clone().unwrap_or_default();
        KeyedPayload::new(documents, primary_key, self.method, self.skip_creation)
    }

    /// Returns the task's `indexedDocuments`.
    pub fn apply_to(&self, files: &FileStore, index: &mut IndexView) -> Result<u64, TaskError> {
        let payload = self.parse_payload(index)?;
        let delta = write_documents(
            files,
            index,
            &payload,
            &payload.representatives,
            WriteScope::Complete,
        )?;
        finish_write(index, &payload, &delta)
    }
}

/// Returns `None` only if there is no document to infer the primary key from.
pub(super) fn select_primary_key(
    index: &IndexView,
    requested: Option<&str>,
    documents: &DocumentPayload,
) -> Result<Option<String>, ApiError> {
    match (index.primary_key(), requested) {
        (Some(current), Some(requested)) if current != requested => {
            Err(create_primary_key_conflict(current))
        }
        (Some(primary_key), _) | (None, Some(primary_key)) => Ok(Some(primary_key.to_owned())),
        (None, None) if documents.document_count() == 0 => Ok(None),
        (None, None) => {
            infer_primary_key(documents.read_document(0, &mut RecordConverter::default())?)
                .map(Some)
        }
    }
}

/// Accounts for a payload whose documents are all written. Returns the task's `indexedDocuments`.
pub(super) fn finish_write(
    index: &mut IndexView,
    payload: &KeyedPayload,
    delta: &TotalsDelta,
) -> Result<u64, TaskError> {
    index.metadata.next_sequence += u64::from(payload.documents.document_count());
    index.metadata.totals.apply_delta(delta);
    if index.field_distribution().len() > MAX_FIELD_COUNT {
        let message =
            format!("An index cannot contain more than {MAX_FIELD_COUNT} top-level fields.");
        return Err(ApiError::new(ErrorCode::DocumentFieldsLimitReached, message).into());
    }
    Ok(payload.representatives.len() as u64)
}

/// Writes some documents of `payload`. Existing segments keep their indexes, and new ones follow.
pub(super) fn write_documents(
    files: &FileStore,
    index: &mut IndexView,
    payload: &KeyedPayload,
    representatives: &[u32],
    scope: WriteScope,
) -> Result<TotalsDelta, TaskError> {
    let resolver = Resolver::new(index, payload, scope);
    let chunks = representatives.chunks(CHUNK_LENGTH).collect();
    let resolutions = map_in_parallel(chunks, |chunk| resolver.resolve_documents(chunk))?;

    let mut delta = TotalsDelta::default();
    let (mut insertions, mut rewrites) = (Vec::new(), Vec::new());
    let mut changes = Vec::from_iter(index.segments.iter().map(|segment| (segment, Vec::new())));
    for resolution in resolutions {
        delta.add_delta(&resolution.delta);
        insertions.extend(resolution.insertions);
        rewrites.extend(resolution.rewrites);
        for ((_, chunks), chunk) in changes.iter_mut().zip(resolution.segments) {
            chunks.push(chunk);
        }
    }

    let builder = SegmentBuilder::new(files, index);
    let mut segments = Vec::with_capacity(changes.len() + 1);
    while !changes.is_empty() {
        let mut patch_count = 0;
        let fitting = changes.iter().take_while(|(_, chunks)| {
            patch_count += count_patches(chunks);
            patch_count <= MAX_CONCURRENT_PATCH_COUNT
        });
        let changes = changes.drain(..fitting.count().max(1)).collect();
        segments.extend(map_in_parallel(changes, |(segment, chunks)| {
            change_segment(builder, segment.clone(), &chunks)
        })?);
    }

    for (mut documents, is_rewrite) in [(rewrites, true), (insertions, false)] {
        sort_by_unique_key(&mut documents, |document| document.sequence);
        let source = PayloadSource { index, payload, documents: &documents, is_rewrite };
        let max_length = source
            .estimate_document_count(files.limits.max_build_bytes)
            .min(files.limits.max_segment_document_count);
        for documents in documents.chunks(max_length as usize) {
            let mut segment = builder.build_segment(&PayloadSource { documents, ..source })?;
            segment.metadata.group = index.metadata.next_sequence;
            segment.metadata.sequence_base =
                if is_rewrite { 0 } else { index.metadata.next_sequence };
            segments.push(segment);
        }
    }
    index.segments = segments;
    Ok(delta)
}

fn count_patches(chunks: &[SegmentChanges]) -> usize {
    chunks.iter().map(SegmentChanges::get_patch_count).sum()
}

fn change_segment(
    builder: SegmentBuilder,
    mut segment: SegmentView,
    chunks: &[SegmentChanges],
) -> io::Result<SegmentView> {
    let mut deleted = Bitmap::new();
    let mut patches = Vec::with_capacity(count_patches(chunks));
    for changes in chunks {
        deleted.add_many(&changes.deleted_ordinals);
        patches.extend(changes.iterate_patches());
    }
    sort_by_unique_key(&mut patches, |patch| patch.ordinal);
    segment.delete_documents(&deleted);
    segment.add_patches(builder, &patches)?;
    segment.metadata.garbage_weight +=
        deleted.cardinality() * DELETE_GARBAGE_WEIGHT + patches.len() as u64 * PATCH_GARBAGE_WEIGHT;
    Ok(segment)
}

#[derive(Clone, Copy)]
struct PayloadSource<'a> {
    index: &'a IndexView,
    payload: &'a KeyedPayload,
    documents: &'a [NewDocument],
    /// Whether each payload document is merged into the stored document with its id.
    is_rewrite: bool,
}

impl DocumentSource for PayloadSource<'_> {
    fn document_count(&self) -> u32 {
        self.documents.len() as u32
    }

    fn get_sequence(&self, ordinal: u32) -> u64 {
        self.documents[ordinal as usize].sequence
    }

    fn read_document<'a>(&'a self, ordinal: u32, buffers: &'a mut ReadBuffers) -> &'a str {
        let ReadBuffers { converter, combined, stored } = buffers;
        let representative = self.documents[ordinal as usize].representative;
        let document = self.payload.read_document(representative, converter, combined);
        if !self.is_rewrite {
            return document;
        }
        let id = self.payload.get_id(document);
        self.index.load_document(id, stored).expect("a rewrite has a stored document");
        apply_patch(stored, document, |_, _| {});
        stored
    }
}
