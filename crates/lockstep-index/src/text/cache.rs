//! Derived forms of a section's terms, computed on first use and kept within a memory limit.
//!
//! Queries rarely repeat, but their words do. The entries describe the immutable section and
//! include deleted documents, so no change to the index invalidates them.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use croaring::Bitmap;

use super::kernels::CHUNK_LENGTH;
use super::{
    DocumentSetBuilder, Occurrence, PostingList, TermRange, TextReader, TypoAutomaton,
    retain_by_keys, set_bits,
};
use crate::cache::{SectionCache, estimate_bitmap_bytes};
use crate::columns::AnchorKey;

/// Memory requests, in bytes per document of the section.
const TERM_DOCUMENTS_BYTES: u64 = 52;
const TYPO_MATCHES_BYTES: u64 = 24;
const PHRASE_OCCURRENCES_BYTES: u64 = 12;
const UNION_BITSETS_BYTES: u64 = 32;

pub struct TermDocuments {
    /// Stays the same when the entry is evicted and decoded again.
    pub key: AnchorKey,
    pub documents: Bitmap,
}

/// Some posting lists of one section, each with an optional range of slot indexes.
#[derive(Default)]
pub struct ListUnion<'a> {
    lists: Vec<(PostingList<'a>, Option<Range<u32>>)>,
    key: UnionKey,
}

/// The id and the slots of each list, sorted.
type UnionKey = Vec<(usize, u32, u32)>;

impl<'a> ListUnion<'a> {
    pub fn add_list(&mut self, list: PostingList<'a>, slots: Option<Range<u32>>) {
        let Range { start, end } = slots.clone().unwrap_or(0..u32::MAX);
        let entry = (list.get_id(), start, end);
        if let Err(index) = self.key.binary_search(&entry) {
            self.key.insert(index, entry);
            self.lists.push((list, slots));
        }
    }

    /// The total length of the lists, whatever the slots.
    pub fn count_occurrences(&self) -> u64 {
        self.lists.iter().map(|(list, _)| u64::from(list.occurrence_count)).sum()
    }

    fn build_bitset(&self, document_count: u32) -> Arc<[u64]> {
        let mut bitset =
            Arc::from_iter(std::iter::repeat_n(0, document_count.div_ceil(64) as usize));
        let words = Arc::get_mut(&mut bitset).expect("the bitset is not shared yet");
        let (mut selected, mut slot_indexes) = (Vec::new(), Vec::new());
        for (list, slots) in &self.lists {
            list.find_chunk(CHUNK_LENGTH, |indexes, ordinals| {
                if let Some(slots) = slots {
                    ordinals.clone_into(&mut selected);
                    slot_indexes.clear();
                    list.append_slot_indexes(indexes, &mut slot_indexes);
                    retain_by_keys(&mut selected, &slot_indexes, slots.clone());
                }
                set_bits(words, 0, if slots.is_some() { &selected } else { ordinals });
                false
            });
        }
        bitset
    }
}

/// A word padded with zeros, its maximum typo count, and whether it is a prefix. A word on the heap
/// would add a cache miss to each lookup.
pub(super) type TypoKey = ([u8; 30], u8, bool);

pub(super) struct Caches {
    /// Unique in the process, because facet count tables outlive a reindexed text section.
    section_id: u64,
    term_documents: SectionCache<TermRange, TermDocuments, TERM_DOCUMENTS_BYTES>,
    typo_matches: SectionCache<TypoKey, [(TermRange, u8)], TYPO_MATCHES_BYTES>,
    phrase_occurrences: SectionCache<Vec<(TermRange, u16)>, [Occurrence], PHRASE_OCCURRENCES_BYTES>,
    union_bitsets: SectionCache<UnionKey, [u64], UNION_BITSETS_BYTES>,
}

impl Caches {
    pub fn new() -> Self {
        static NEXT_SECTION_ID: AtomicU64 = AtomicU64::new(0);
        Self {
            section_id: NEXT_SECTION_ID.fetch_add(1, Ordering::Relaxed),
            term_documents: SectionCache::default(),
            typo_matches: SectionCache::default(),
            phrase_occurrences: SectionCache::default(),
            union_bitsets: SectionCache::default(),
        }
    }
}

impl TextReader {
    /// The documents that contain one of `terms` in any field.
    pub fn get_term_documents(&self, terms: TermRange) -> Arc<TermDocuments> {
        self.caches.term_documents.get_or_compute(self.get_document_count(), terms, || {
            let documents = self.decode_documents(terms);
            let byte_count = estimate_bitmap_bytes(&documents);
            let key = AnchorKey::Terms { section_id: self.caches.section_id, terms };
            (Arc::new(TermDocuments { key, documents }), byte_count)
        })
    }

    /// The words that match with at least one typo, and their typo counts. The ranges of a prefix
    /// automaton also contain the words below them that match with fewer typos.
    pub fn get_typo_matches(&self, automaton: &TypoAutomaton) -> Arc<[(TermRange, u8)]> {
        let compute = || {
            let mut matches = Vec::new();
            self.visit_typo_matches(automaton, |terms, typo_count| {
                matches.push((terms, typo_count))
            });
            (matches.into(), 0)
        };
        match automaton.create_cache_key() {
            Some(key) => {
                self.caches.typo_matches.get_or_compute(self.get_document_count(), key, compute)
            }
            None => compute().0,
        }
    }

    /// The result of `compute`, which finds all occurrences of `words` at their relative positions.
    pub fn get_phrase_occurrences(
        &self,
        words: &[(TermRange, u16)],
        compute: impl FnOnce() -> Vec<Occurrence>,
    ) -> Arc<[Occurrence]> {
        self.caches.phrase_occurrences.get_or_compute(
            self.get_document_count(),
            words.to_vec(),
            || (compute().into(), size_of_val(words)),
        )
    }

    /// The result of [`Self::get_union_bitset`], if it is cached.
    pub fn find_union_bitset(&self, union: &ListUnion<'_>) -> Option<Arc<[u64]>> {
        self.caches.union_bitsets.get(&union.key)
    }

    /// Whether another bitset would evict one.
    pub fn is_bitset_cache_full(&self) -> bool {
        self.caches.union_bitsets.lacks_space(u64::from(self.get_document_count()) / 8)
    }

    /// A bit for each document, set if it has an occurrence in `union`.
    pub fn get_union_bitset(&self, union: &ListUnion<'_>) -> Arc<[u64]> {
        let document_count = self.get_document_count();
        self.caches.union_bitsets.get_or_compute(document_count, union.key.clone(), || {
            (union.build_bitset(document_count), size_of_val(&union.key[..]))
        })
    }

    fn decode_documents(&self, terms: TermRange) -> Bitmap {
        let (mut occurrences, mut lists) = (Vec::new(), Vec::new());
        self.read_postings(terms, &mut occurrences, &mut lists);
        let ordinal_count = occurrences.len() as u64
            + lists.iter().map(|list| u64::from(list.occurrence_count)).sum::<u64>();
        let mut builder = DocumentSetBuilder::new(self.get_document_count(), ordinal_count);
        occurrences.iter().for_each(|occurrence| builder.add_ordinals(&[occurrence.ordinal]));
        lists.iter().for_each(|list| builder.add_list(list));
        builder.finish()
    }
}
