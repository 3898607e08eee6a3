//! Segments: immutable sections for documents, text and columns, plus the deletes and partial
//! updates since they were built.

mod ascending;
pub mod columns;
mod delete_log;
mod documents;
mod floors;
mod index_dictionary;
mod keys;
mod live_set;
mod overlay_deferral;
mod patch_list;
mod patches;
pub(crate) mod prices;
mod record;
pub mod scalars;
pub(crate) mod schema;
mod sections;
mod source;
pub mod text;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use croaring::{Bitmap, Bitset};
use delete_log::DeleteLog;
pub(crate) use delete_log::LiveSetId;
pub(crate) use documents::Dictionary;
pub use floors::FloorTable;
pub(crate) use index_dictionary::{DictionaryAge, IndexDictionary};
pub(crate) use keys::hash_document_id;
pub(crate) use live_set::LiveSet;
pub(crate) use patch_list::{Patch, PatchBuffer, PatchList, SortedPatches};
pub(crate) use patches::{Generation, PatchStack};
pub(crate) use sections::{
    Analysis, DerivedSections, OpenSection, SectionFormat, SegmentBuilder, estimate_merge_heap,
};
use serde::{Deserialize, Serialize};
pub(crate) use source::{DocumentSource, MergeSource, ReadBuffers};

use self::documents::DocumentStore;
use self::prices::PriceSection;
use self::sections::extend_overlay;
use crate::columns::{ColumnOverlay, Columns, CompactedLayers, SegmentPrices};
use crate::parallel::run_both;
use crate::scalars::{ScalarMatch, ScalarOverlay, ScalarTable, find_matches};
use crate::schema::Schema;
use crate::storage::{FileStore, Section, StoredFile};
use crate::text::TextReader;

/// Identifies a group of segments that the merge policy treats as one.
pub(crate) type GroupId = u64;

/// Identifies one numbering of documents in this process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct SegmentId(u64);

impl SegmentId {
    pub fn generate() -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Self(NEXT_ID.fetch_add(1, Relaxed))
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

/// One segment in one version. Ordinals ascend with the documents' sequences.
///
/// Reading a document or patch verifies its checksum. A mismatch unwinds to `catch_failures`.
#[derive(Clone)]
pub struct SegmentView {
    pub(crate) id: SegmentId,
    pub(crate) metadata: SegmentMetadata,
    pub(crate) documents: Arc<OpenSection<DocumentStore>>,
    pub(crate) text: Arc<OpenSection<TextReader>>,
    pub(crate) columns: Arc<OpenSection<Columns>>,
    pub(crate) scalars: Arc<OpenSection<ScalarTable>>,
    /// Present if the index has `priceListFormat` or `priceListIndex`.
    pub(crate) prices: Option<Arc<OpenSection<PriceSection>>>,
    pub(crate) live: Arc<LiveSet>,
    pub(crate) patches: PatchStack,
    /// Set only within a batch, and in the merge inputs that it pins: `overlay` lacks the patches
    /// after this generation.
    overlay_generation: Option<patches::Generation>,
    /// Derived from `patches`.
    overlay: Arc<ColumnOverlay>,
    scalar_overlay: Arc<ScalarOverlay>,
    /// Present only in the view of one search with price lists.
    pub(crate) effective_prices: Option<Arc<SegmentPrices>>,
}

impl SegmentView {
    /// More documents in one call of [`Self::prefetch_documents`] would evict each other.
    pub const PREFETCH_BATCH_LENGTH: usize = 32;

    pub(crate) fn new(
        documents: Arc<OpenSection<DocumentStore>>,
        text: Arc<OpenSection<TextReader>>,
        columns: Arc<OpenSection<Columns>>,
        scalars: Arc<OpenSection<ScalarTable>>,
    ) -> Self {
        Self {
            id: SegmentId::generate(),
            metadata: SegmentMetadata::default(),
            live: LiveSet::new(Bitmap::from_range(0..documents.reader.document_count())),
            documents,
            text,
            columns,
            patches: PatchStack::default(),
            overlay_generation: None,
            overlay: Arc::default(),
            scalars,
            prices: None,
            effective_prices: None,
            scalar_overlay: Arc::default(),
        }
    }

    /// The exclusive upper bound of ordinals, deleted documents included.
    pub fn document_count(&self) -> u32 {
        self.documents.reader.document_count()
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

    /// Returns the fields that have `word` as a number or boolean outside the text section. With
    /// `is_prefix`, returns instead those with a longer integer that begins with it.
    pub fn find_scalar_matches(&self, word: &str, is_prefix: bool) -> Vec<ScalarMatch<'_>> {
        find_matches(&self.scalars.reader, &self.scalar_overlay, word, is_prefix)
    }

    pub(crate) fn get_price_section(&self) -> &PriceSection {
        &PriceSection::get_section(self).reader
    }

    pub fn overlay(&self) -> &ColumnOverlay {
        assert!(self.overlay_generation.is_none(), "the overlay is deferred");
        &self.overlay
    }

    /// The tie-break order of a document: unique within its index, and equal on every replica.
    #[inline]
    pub fn get_sequence(&self, ordinal: u32) -> u64 {
        self.metadata.sequence_base + self.documents.reader.get_sequence(ordinal)
    }

    /// Starts to load `documents` into the CPU cache, so that their cache misses overlap. Each
    /// loop reads the addresses that the previous one has prefetched.
    pub fn prefetch_documents<'a>(documents: impl Iterator<Item = (&'a Self, u32)> + Clone) {
        for (segment, ordinal) in documents.clone() {
            segment.documents.reader.prefetch_offsets(ordinal);
        }
        for (segment, ordinal) in documents.clone() {
            segment.documents.reader.prefetch_document(ordinal);
            segment.patches.prefetch_offsets(ordinal);
        }
        for (segment, ordinal) in documents {
            segment.patches.prefetch_patch(ordinal);
            segment.documents.reader.prefetch_tokens(ordinal);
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
        if let Some(patch) = self.patches.read_patch(ordinal) {
            patch.apply_to(document);
        }
    }

    pub(crate) fn load_unpatched_document(&self, ordinal: u32, document: &mut String) {
        let store = &self.documents.reader;
        store.decode_record(store.read_record(ordinal), document);
    }

    /// The versions that were last stored with a document or its patch.
    pub fn get_versions(&self, ordinal: u32) -> &[u8] {
        match self.patches.read_patch(ordinal) {
            Some(patch) => patch.versions,
            None => self.documents.reader.read_record(ordinal).versions,
        }
    }

    /// The live ordinals whose id may have `id_hash`.
    #[inline]
    pub(crate) fn find_candidates(&self, id_hash: u64) -> impl Iterator<Item = u32> {
        self.documents
            .reader
            .find_candidates(id_hash)
            .filter(|&ordinal| self.live().contains(ordinal))
    }

    /// Whether both views have the same ordinals. Their deletes and patches may differ.
    pub(crate) fn is_same_segment(&self, other: &Self) -> bool {
        self.id == other.id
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
        patches: &impl PatchList,
    ) -> io::Result<()> {
        if patches.get_length() == 0 {
            return Ok(());
        }
        ScalarOverlay::add_patches(&mut self.scalar_overlay, builder.schema, patches);
        if self.overlay_generation.is_some() {
            return self.patches.add_patches(builder.create_writer(), patches);
        }
        let update_columns = || {
            extend_overlay(
                &mut self.overlay,
                &self.columns.reader,
                builder.files,
                builder.schema,
                patches,
            )
        };
        run_both(|| self.patches.add_patches(builder.create_writer(), patches), update_columns).0
    }

    pub(crate) fn rebuild_overlay(&mut self, files: &FileStore, schema: &Schema) {
        (self.overlay, self.scalar_overlay) = Default::default();
        let patches = std::mem::take(&mut self.patches);
        self.advance_patches(patches, files, schema);
    }

    /// Replaces the patches by a stack that descends from them.
    pub(crate) fn advance_patches(
        &mut self,
        patches: PatchStack,
        files: &FileStore,
        schema: &Schema,
    ) {
        let new_patches = patches.list_patches_since(&self.patches);
        extend_overlay(&mut self.overlay, &self.columns.reader, files, schema, &new_patches);
        ScalarOverlay::add_patches(&mut self.scalar_overlay, schema, &new_patches);
        self.patches = patches;
    }

    pub(crate) fn replace_overlay_layers(&mut self, layers: &CompactedLayers) {
        Arc::make_mut(&mut self.overlay).replace_layers(layers);
    }

    /// Whether [`Self::map_relocated_sections`] would change something.
    pub(crate) fn has_relocated_sections(&self) -> bool {
        self.iterate_sections().any(|section| section.is_relocated())
    }

    /// Replaces the sections that a checkpoint has copied to a pack by maps of those copies.
    pub(crate) fn map_relocated_sections(&mut self) -> io::Result<()> {
        self.documents = self.documents.map_relocated()?;
        self.text = self.text.map_relocated()?;
        self.columns = self.columns.map_relocated()?;
        self.scalars = self.scalars.map_relocated()?;
        self.prices = self.prices.as_ref().map(OpenSection::map_relocated).transpose()?;
        self.patches.map_relocated_layers();
        Ok(())
    }

    /// Every section except that of the live set.
    fn iterate_sections(&self) -> impl Iterator<Item = &Arc<Section>> {
        [&self.documents.section, &self.text.section, &self.columns.section, &self.scalars.section]
            .into_iter()
            .chain(self.prices.as_ref().map(|prices| &prices.section))
            .chain(self.patches.iterate_layers().map(|(section, _)| section))
    }

    /// The files of the sections that are not on the heap.
    pub(crate) fn iterate_mapped_files(&self) -> impl Iterator<Item = Arc<StoredFile>> {
        self.iterate_sections().filter_map(|section| section.mapped_file.clone())
    }

    pub(crate) fn get_size_bytes(&self) -> u64 {
        self.iterate_sections().map(|section| section.bytes.len() as u64).sum()
    }
}
