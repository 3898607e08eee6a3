//! Segments: immutable sections for documents, text and columns, plus the deletes and partial
//! updates since they were built.

mod ascending;
mod builder;
mod compression;
mod delete_log;
mod keys;
mod ordinal_set;
mod patches;
mod source;
mod store;

use std::convert::Infallible;
use std::io;
use std::sync::{Arc, OnceLock};

pub(crate) use builder::{MAX_SEGMENT_DOCUMENT_COUNT, MAX_TEXT_BUILD_BYTES, SegmentBuilder};
use croaring::{Bitmap, Bitset, Portable};
use delete_log::DeleteLog;
pub(crate) use delete_log::LiveSetId;
pub(crate) use keys::hash_document_id;
pub(crate) use patches::{Generation, Patch, PatchStack};
use serde::{Deserialize, Serialize};
pub(crate) use source::{DocumentSource, ReadBuffers};
pub(crate) use store::DocumentStore;

use self::builder::{COLUMN_CHUNK_LENGTH, COLUMN_CHUNKS_IN_MEMORY};
use self::patches::prefetch_patch_texts;
use crate::columns::{ColumnOverlay, Columns, CompactedLayers, OverlayPatch};
use crate::parallel::{map_in_parallel, run_both};
use crate::storage::{FileStore, Section, StoredFile, create_corruption_error};
use crate::text::TextReader;
use crate::{Blob, Flattener, Settings, apply_patch};

/// Identifies a group of segments that the merge policy treats as one.
pub(crate) type GroupId = u64;

/// A section with its reader.
pub(crate) struct OpenSection<Reader> {
    pub section: Arc<Section>,
    pub reader: Reader,
}

impl<Reader> OpenSection<Reader> {
    pub fn open(
        section: Arc<Section>,
        open_reader: fn(Blob) -> io::Result<Reader>,
    ) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self { reader: open_reader(section.bytes.clone())?, section }))
    }
}

/// The ordinals that are not deleted.
pub(crate) struct LiveSet {
    pub bitmap: Bitmap,
    count: u32,
    pub log: Arc<DeleteLog>,
    /// Built by the first search that needs it.
    bitset: OnceLock<Bitset>,
    deleted: OnceLock<Bitmap>,
    /// Serialized by the first checkpoint that needs it.
    section: OnceLock<Arc<Section>>,
}

impl LiveSet {
    pub fn new(bitmap: Bitmap) -> Arc<Self> {
        Self::with_log(bitmap, DeleteLog::new(None))
    }

    fn with_log(bitmap: Bitmap, log: Arc<DeleteLog>) -> Arc<Self> {
        Arc::new(Self {
            log,
            count: bitmap.cardinality() as u32,
            bitmap,
            bitset: OnceLock::new(),
            deleted: OnceLock::new(),
            section: OnceLock::new(),
        })
    }

    pub fn open(section: Arc<Section>) -> io::Result<Arc<Self>> {
        let bitmap = Bitmap::try_deserialize::<Portable>(&section.bytes);
        let live = Self::new(bitmap.ok_or_else(|| create_corruption_error("invalid bitmap"))?);
        live.section.get_or_init(|| section);
        Ok(live)
    }

    pub fn get_section(&self) -> &Arc<Section> {
        self.section.get_or_init(|| Section::from_heap(self.bitmap.serialize::<Portable>()))
    }
}

/// The part of a segment that the manifest stores as it is.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct SegmentMetadata {
    /// Added to the stored sequences, so that a segment can be built before its task has a uid.
    pub sequence_base: u64,
    pub group: GroupId,
    /// Weighted count of the deletes and patches since a merge of the group was last planned.
    pub garbage_weight: u64,
}

/// One segment in one version. Ordinals ascend with the sequence of a document's last full write.
#[derive(Clone)]
pub struct SegmentView {
    pub(crate) metadata: SegmentMetadata,
    pub(crate) documents: Arc<DocumentStore>,
    pub(crate) text: Arc<OpenSection<TextReader>>,
    pub(crate) columns: Arc<OpenSection<Columns>>,
    pub(crate) live: Arc<LiveSet>,
    pub(crate) patches: PatchStack,
    /// Derived from `patches`.
    overlay: Arc<ColumnOverlay>,
}

impl SegmentView {
    /// More documents in one call of [`Self::prefetch_documents`] would evict each other.
    pub const PREFETCH_BATCH_LENGTH: usize = 32;

    pub(crate) fn new(
        documents: Arc<DocumentStore>,
        text: Arc<OpenSection<TextReader>>,
        columns: Arc<OpenSection<Columns>>,
    ) -> Self {
        Self {
            metadata: SegmentMetadata::default(),
            live: LiveSet::new(Bitmap::from_range(0..documents.document_count())),
            documents,
            text,
            columns,
            patches: PatchStack::default(),
            overlay: Arc::default(),
        }
    }

    /// The exclusive upper bound of ordinals, deleted documents included.
    pub fn document_count(&self) -> u32 {
        self.documents.document_count()
    }

    pub fn live(&self) -> &Bitmap {
        &self.live.bitmap
    }

    /// The live ordinals in a form that is faster to probe.
    pub fn get_live_bitset(&self) -> &Bitset {
        self.live.bitset.get_or_init(|| self.live().to_bitset().expect("allocation succeeds"))
    }

    /// The complement of [`Self::live`]. It is usually sparse, and then faster to combine with.
    pub fn get_deleted(&self) -> &Bitmap {
        self.live.deleted.get_or_init(|| self.live().flip(0..self.document_count()))
    }

    pub fn live_count(&self) -> u32 {
        self.live.count
    }

    pub fn text(&self) -> &TextReader {
        &self.text.reader
    }

    pub fn columns(&self) -> &Columns {
        &self.columns.reader
    }

    pub fn overlay(&self) -> &ColumnOverlay {
        &self.overlay
    }

    /// The tie-break order of a document, unique within its index (I14).
    #[inline]
    pub fn get_sequence(&self, ordinal: u32) -> u64 {
        self.metadata.sequence_base + self.documents.get_sequence(ordinal)
    }

    /// Starts to load `documents` into the CPU cache, so that their cache misses overlap. Each
    /// loop reads the addresses that the previous one has prefetched.
    pub fn prefetch_documents<'a>(documents: impl Iterator<Item = (&'a Self, u32)> + Clone) {
        for (segment, ordinal) in documents.clone() {
            segment.documents.prefetch_offsets(ordinal);
            segment.patches.prefetch_buckets(ordinal);
        }
        for (segment, ordinal) in documents.clone() {
            segment.documents.prefetch_document(ordinal);
            segment.patches.prefetch_entries(ordinal);
        }
        for (segment, ordinal) in documents {
            segment.patches.prefetch_patch(ordinal);
            segment.documents.prefetch_tokens(ordinal);
        }
    }

    /// Returns the canonical JSON of a document, overlay applied. Overwrites `buffer`.
    pub fn read_document<'a>(&self, ordinal: u32, buffer: &'a mut Vec<u8>) -> &'a str {
        buffer.clear();
        let mut document = String::from_utf8(std::mem::take(buffer)).unwrap_or_default();
        self.load_document(ordinal, &mut document);
        *buffer = document.into_bytes();
        // SAFETY: `buffer` holds exactly the bytes of a `String`.
        unsafe { str::from_utf8_unchecked(buffer) }
    }

    /// Like `read_document`, for callers that own a `String`.
    pub(crate) fn load_document(&self, ordinal: u32, document: &mut String) {
        self.load_unpatched_document(ordinal, document);
        if let Some(patch) = self.patches.find_patch(ordinal) {
            apply_patch(document, patch, |_, _| {});
        }
    }

    pub(crate) fn load_unpatched_document(&self, ordinal: u32, document: &mut String) {
        let mut bytes = std::mem::take(document).into_bytes();
        bytes.clear();
        self.documents.append_document(ordinal, &mut bytes);
        *document = String::from_utf8(bytes).expect("a stored document is UTF-8");
    }

    /// The live ordinals whose id may have `id_hash`.
    #[inline]
    pub(crate) fn find_candidates(&self, id_hash: u64) -> impl Iterator<Item = u32> {
        self.documents.find_candidates(id_hash).filter(|&ordinal| self.live().contains(ordinal))
    }

    /// Whether both views have the same ordinals. Their deletes and patches may differ.
    pub(crate) fn is_same_segment(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.documents.section, &other.documents.section)
    }

    pub(crate) fn delete_documents(&mut self, ordinals: &Bitmap) {
        if !ordinals.is_empty() {
            let log = DeleteLog::new(Some((&self.live.log, &ordinals.and(self.live()))));
            self.live = LiveSet::with_log(self.live().andnot(ordinals), log);
        }
    }

    /// Replaces the patches of some documents. Ordinals must ascend.
    pub(crate) fn add_patches(
        &mut self,
        builder: SegmentBuilder,
        patches: &[Patch],
    ) -> io::Result<()> {
        if patches.is_empty() {
            return Ok(());
        }
        let update_columns =
            || extend_overlay(&mut self.overlay, builder.files, &builder.schema.settings, patches);
        run_both(|| self.patches.add_patches(builder.create_writer(), patches), update_columns).0
    }

    pub(crate) fn rebuild_overlay(&mut self, files: &FileStore, settings: &Settings) {
        self.overlay = Arc::default();
        let patches = std::mem::take(&mut self.patches);
        self.advance_patches(patches, files, settings);
    }

    /// Replaces the patches by a stack that descends from them.
    pub(crate) fn advance_patches(
        &mut self,
        patches: PatchStack,
        files: &FileStore,
        settings: &Settings,
    ) {
        extend_overlay(
            &mut self.overlay,
            files,
            settings,
            &patches.list_patches_since(&self.patches),
        );
        self.patches = patches;
    }

    pub(crate) fn replace_overlay_layers(&mut self, layers: &CompactedLayers) {
        Arc::make_mut(&mut self.overlay).replace_layers(layers);
    }

    /// Every section except that of the live set.
    fn iterate_sections(&self) -> impl Iterator<Item = &Arc<Section>> {
        [&self.documents.section, &self.text.section, &self.columns.section]
            .into_iter()
            .chain(self.patches.iterate_layers().map(|(section, _)| section))
    }

    /// The files of the sections that are not on the heap.
    pub(crate) fn iterate_mapped_files(&self) -> impl Iterator<Item = Arc<StoredFile>> {
        let sections = self.iterate_sections().filter(|section| section.is_mapped);
        sections.filter_map(|section| Some(section.get_location()?.file))
    }

    pub(crate) fn get_size_bytes(&self) -> u64 {
        self.iterate_sections().map(|section| section.bytes.len() as u64).sum()
    }
}

fn extend_overlay(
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
        Arc::make_mut(overlay).apply(column_patch, &files.directory);
    }
}
