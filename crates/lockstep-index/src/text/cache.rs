//! Derived forms of a section's terms, computed on first use and kept within a memory limit.
//!
//! Queries rarely repeat, but their words do. The entries describe the immutable section and
//! include deleted documents, so no change to the index invalidates them.

use std::hash::Hash;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use croaring::{Bitmap, Portable};
use quick_cache::{OptionsBuilder, Weighter};

use super::{DocumentSetBuilder, Occurrence, TermRange, TextReader, TypoAutomaton};
use crate::columns::AnchorKey;

/// In a smaller section, computing an entry is about as fast as caching it.
const MIN_DOCUMENT_COUNT: u32 = 2048;

/// Memory limits, in bytes per document of the section.
const TERM_DOCUMENTS_BYTES: u64 = 8;
const TYPO_MATCHES_BYTES: u64 = 3;
const PHRASE_OCCURRENCES_BYTES: u64 = 2;
/// Frequent words do not become fewer in a smaller section, so it gets the limit of this size.
const MIN_BUDGETED_DOCUMENT_COUNT: u32 = 100_000;

/// The approximate size of a key and its bookkeeping.
const ENTRY_OVERHEAD_BYTES: u64 = 160;

/// What is left of the limit for all caches of the process together.
static UNRESERVED_BYTES: AtomicU64 = AtomicU64::new(1 << 30);

/// A part of a shared memory limit, returned when it is dropped.
struct Reservation<'a> {
    unreserved_bytes: &'a AtomicU64,
    byte_count: u64,
}

impl<'a> Reservation<'a> {
    /// Takes at most a quarter of `unreserved_bytes`, so that later caches get a part too.
    fn new(unreserved_bytes: &'a AtomicU64, requested_bytes: u64) -> Self {
        let get_share = |unreserved: u64| requested_bytes.min(unreserved / 4);
        let previous =
            unreserved_bytes.update(Ordering::Relaxed, Ordering::Relaxed, |unreserved| {
                unreserved - get_share(unreserved)
            });
        Self { unreserved_bytes, byte_count: get_share(previous) }
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.unreserved_bytes.fetch_add(self.byte_count, Ordering::Relaxed);
    }
}

pub struct TermDocuments {
    /// Stays the same when the entry is evicted and decoded again.
    pub key: AnchorKey,
    pub documents: Bitmap,
}

#[derive(Clone)]
struct ByteWeighter;

impl<Key, Value> Weighter<Key, (Value, usize)> for ByteWeighter {
    fn weight(&self, _: &Key, (_, byte_count): &(Value, usize)) -> u64 {
        *byte_count as u64 + ENTRY_OVERHEAD_BYTES
    }
}

type WeightedCache<Key, Value> = quick_cache::sync::Cache<Key, (Arc<Value>, usize), ByteWeighter>;

struct LazyCache<Key, Value: ?Sized, const BYTES_PER_DOCUMENT: u64>(
    OnceLock<(WeightedCache<Key, Value>, Reservation<'static>)>,
);

impl<Key: Hash + Eq, Value: ?Sized, const BYTES_PER_DOCUMENT: u64>
    LazyCache<Key, Value, BYTES_PER_DOCUMENT>
{
    /// `compute` also returns the size of what the value owns on the heap.
    fn get_or_compute(
        &self,
        document_count: u32,
        key: Key,
        compute: impl FnOnce() -> (Arc<Value>, usize),
    ) -> Arc<Value> {
        if document_count < MIN_DOCUMENT_COUNT {
            return compute().0;
        }
        let (cache, _) = self.0.get_or_init(|| {
            let requested_bytes =
                u64::from(document_count.max(MIN_BUDGETED_DOCUMENT_COUNT)) * BYTES_PER_DOCUMENT;
            let reservation = Reservation::new(&UNRESERVED_BYTES, requested_bytes);
            let byte_limit = reservation.byte_count.max(1);
            let entry_count = (byte_limit / ENTRY_OVERHEAD_BYTES / 4) as usize + 1;
            let options = OptionsBuilder::new()
                .shards(1)
                .weight_capacity(byte_limit)
                .estimated_items_capacity(entry_count)
                .build();
            let cache = WeightedCache::with_options(
                options.expect("both capacities are set"),
                ByteWeighter,
                Default::default(),
                Default::default(),
            );
            (cache, reservation)
        });
        cache.get(&key).map(|(value, _)| value).unwrap_or_else(|| {
            let (value, owned_bytes) = compute();
            cache.insert(key, (value.clone(), size_of_val(&*value) + owned_bytes));
            value
        })
    }
}

/// A word, its maximum typo count, and whether it is a prefix.
pub(super) type TypoKey = (Arc<[u8]>, u8, bool);

pub(super) struct Caches {
    /// Unique in the process, because facet count tables outlive a reindexed text section.
    section_id: u64,
    term_documents: LazyCache<TermRange, TermDocuments, TERM_DOCUMENTS_BYTES>,
    typo_matches: LazyCache<TypoKey, [(TermRange, u8)], TYPO_MATCHES_BYTES>,
    phrase_occurrences: LazyCache<Vec<(TermRange, u16)>, [Occurrence], PHRASE_OCCURRENCES_BYTES>,
}

impl Caches {
    pub fn new() -> Self {
        static NEXT_SECTION_ID: AtomicU64 = AtomicU64::new(0);
        Self {
            section_id: NEXT_SECTION_ID.fetch_add(1, Ordering::Relaxed),
            term_documents: LazyCache(OnceLock::new()),
            typo_matches: LazyCache(OnceLock::new()),
            phrase_occurrences: LazyCache(OnceLock::new()),
        }
    }
}

impl TextReader {
    /// The documents that contain one of `terms` in any field.
    pub fn get_term_documents(&self, terms: TermRange) -> Arc<TermDocuments> {
        self.caches.term_documents.get_or_compute(self.get_document_count(), terms, || {
            let documents = self.decode_documents(terms);
            let byte_count = documents.get_serialized_size_in_bytes::<Portable>();
            let key = AnchorKey::Terms { section_id: self.caches.section_id, terms };
            (Arc::new(TermDocuments { key, documents }), byte_count)
        })
    }

    /// The words that match with at least one typo, and their typo counts. The ranges of a prefix
    /// automaton also contain the words below them that match with fewer typos.
    pub fn get_typo_matches(&self, automaton: &TypoAutomaton) -> Arc<[(TermRange, u8)]> {
        self.caches.typo_matches.get_or_compute(
            self.get_document_count(),
            automaton.create_cache_key(),
            || {
                let mut matches = Vec::new();
                self.visit_typo_matches(automaton, |terms, typo_count| {
                    matches.push((terms, typo_count))
                });
                (matches.into(), 0)
            },
        )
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservations_stay_within_the_limit_and_are_returned() {
        let unreserved_bytes = AtomicU64::new(1000);
        let reservations = [200, 900, 900].map(|bytes| Reservation::new(&unreserved_bytes, bytes));
        assert_eq!(
            reservations.each_ref().map(|reservation| reservation.byte_count),
            [200, 200, 150]
        );
        drop(reservations);
        assert_eq!(unreserved_bytes.into_inner(), 1000);
    }
}
