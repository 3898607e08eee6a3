//! The pieces of each distinct element as a bit mask, and the counts of documents by piece.

use std::sync::Arc;

use croaring::Bitmap;
use itertools::Itertools;
use lockstep_codec::bitsets::contains_bit;

use super::{RangeBounds, Span};
use crate::cache::ANY_SECTION_SIZE;
use crate::columns::anchor::CodeCounter;
use crate::columns::batches::create_bitset;
use crate::columns::elements::ElementCounter;
use crate::columns::layout::FIRST_VALUE_CODE;
use crate::columns::{BATCH_SIZE, CacheKey, CodeSet, Column, visit_batches};

type PieceMask = u128;

/// Reading the spans of one document without a table costs as much as adding this many elements to one.
const TABLE_ELEMENTS_PER_DOCUMENT: u64 = 32;

/// Each bit of the index as a byte.
const SPREAD_BITS: [u64; 256] = {
    let (mut table, mut index) = ([0; 256], 1);
    while index < table.len() {
        table[index] = table[index >> 1] << 8 | (index & 1) as u64;
        index += 1;
    }
    table
};

pub(crate) struct SpanTable {
    /// Identifies the table in its section.
    id: usize,
    /// Piece `n` has the integers from boundary `n` up to the next one.
    boundaries: Vec<i64>,
    /// By element code, an index into `masks`.
    mask_indexes: Vec<u16>,
    masks: Vec<PieceMask>,
}

impl SpanTable {
    /// Returns the table of the column `elements`, unless it is not cached and costs more than
    /// reading `document_count` documents. It is `None` if the pieces exceed a mask.
    pub(super) fn find(
        elements: &Column,
        bounds: &RangeBounds,
        document_count: u64,
    ) -> Option<Arc<Option<Self>>> {
        let [lower, upper] =
            bounds.0.each_ref().map(|it| it.base.as_ref().map_or(0, Column::get_id));
        let (cache, key) = (&elements.owner.caches.span_tables, [elements.get_id(), lower, upper]);
        if document_count * TABLE_ELEMENTS_PER_DOCUMENT < elements.get_code_count().into() {
            let table = cache.get(&key);
            // Searches that repeat pay for a table in the end.
            if table.is_some() || !cache.would_admit(&key, 8, f32::MAX) {
                return table;
            }
        }
        Some(cache.get_or_compute(ANY_SECTION_SIZE, key, || {
            // No column has an offset with the highest bit.
            let id = CacheKey::new(key).0[0] as usize | 1 << (usize::BITS - 1);
            let table = Self::new(id, elements.get_code_count(), bounds);
            let get_bytes = |it: &Self| size_of_val(&*it.mask_indexes) + size_of_val(&*it.masks);
            let byte_count = table.as_ref().map_or(0, get_bytes);
            (Arc::new(table), byte_count)
        }))
    }

    fn new(id: usize, code_count: u32, bounds: &RangeBounds) -> Option<Self> {
        const MAX_PIECE_COUNT: usize = PieceMask::BITS as usize;
        let mut spans = indexmap::IndexSet::<_, foldhash::fast::RandomState>::from_iter([None]);
        let mut mask_indexes = vec![0; FIRST_VALUE_CODE as usize];
        mask_indexes.reserve_exact((code_count - FIRST_VALUE_CODE) as usize);
        for start in (FIRST_VALUE_CODE..code_count).step_by(BATCH_SIZE) {
            let batch = Vec::from_iter((start..code_count).take(BATCH_SIZE));
            let batch = bounds.read_spans(&batch).into_iter();
            mask_indexes.extend(batch.map(|span| spans.insert_full(span.get_counted()).0 as u16));
            if spans.len() > MAX_PIECE_COUNT * MAX_PIECE_COUNT {
                return None;
            }
        }
        let boundaries = spans.iter().flatten().flat_map(|span| [span.first, span.last + 1]);
        let boundaries = Vec::from_iter(boundaries.sorted_unstable().dedup());
        let select_pieces_below = |boundary: i64| {
            let piece_count = boundaries.partition_point(|&it| it < boundary);
            !PieceMask::MAX.unbounded_shl(piece_count as u32)
        };
        let create_mask =
            |it: Span| select_pieces_below(it.last + 1) ^ select_pieces_below(it.first);
        let masks = spans.iter().map(|span| span.map_or(0, create_mask)).collect();
        (boundaries.len() <= MAX_PIECE_COUNT + 1).then_some(Self {
            id,
            boundaries,
            mask_indexes,
            masks,
        })
    }

    pub(super) fn get_piece(&self, piece: u32) -> Span {
        let piece = piece as usize;
        Span { first: self.boundaries[piece], last: self.boundaries[piece + 1] - 1 }
    }

    #[inline]
    fn get_mask(&self, element: u32) -> PieceMask {
        self.masks[usize::from(self.mask_indexes[element as usize])]
    }
}

/// Counts documents by the pieces of their elements.
pub(super) struct PieceCounter<'a> {
    pub table: &'a SpanTable,
    pub elements: &'a Column<'a>,
    /// `None` allows all elements.
    pub allowed: Option<&'a CodeSet>,
}

impl PieceCounter<'_> {
    /// Adds `delta` to the count of each piece of each of `masks`, eight pieces in one addition.
    fn add_masks(masks: &[PieceMask], delta: i32, counts: &mut [u32]) {
        for (counts, byte_index) in counts.chunks_mut(8).zip(0..size_of::<PieceMask>()) {
            for masks in bytemuck::cast_slice::<_, [u8; 16]>(masks).chunks(u8::MAX.into()) {
                let byte_index =
                    if cfg!(target_endian = "big") { 15 - byte_index } else { byte_index };
                let sums: u64 =
                    masks.iter().map(|it| SPREAD_BITS[usize::from(it[byte_index])]).sum();
                for (count, sum) in counts.iter_mut().zip(sums.to_le_bytes()) {
                    *count = count.wrapping_add_signed(delta * i32::from(sum));
                }
            }
        }
    }

    /// Like `adjust_counts`. With `skips_first`, the pieces of a document's first allowed element do
    /// not count.
    fn add_documents(&self, documents: &Bitmap, skips_first: bool, delta: i32, counts: &mut [u32]) {
        let (forward, mut masks) = (self.elements.open_forward(), Vec::with_capacity(BATCH_SIZE));
        visit_batches(documents, |batch| {
            masks.clear();
            let unite_masks = |mask, element| mask | self.table.get_mask(element);
            match self.allowed {
                None => {
                    forward.visit_codes(batch, |_, codes| masks.push(codes.fold(0, unite_masks)))
                }
                Some(allowed) => forward.visit_codes(batch, |_, codes| {
                    let codes = codes.take_while(|&code| code < allowed.bounds.end);
                    let mut codes = codes.filter(|&code| allowed.contains(code));
                    let first = skips_first.then(|| codes.next()).flatten();
                    masks
                        .push(codes.fold(0, unite_masks) & !first.into_iter().fold(0, unite_masks));
                }),
            }
            Self::add_masks(&masks, delta, counts);
        });
    }
}

pub(super) fn list_counted_pieces(counts: Vec<u32>) -> Vec<(u32, u32)> {
    (0..).zip(counts).filter(|&(_, count)| count > 0).collect()
}

/// The codes are pieces. Only a counter that allows all elements may use an anchor.
impl CodeCounter for PieceCounter<'_> {
    fn get_id(&self) -> usize {
        self.table.id
    }

    fn count_codes(&self) -> usize {
        self.table.boundaries.len().saturating_sub(1)
    }

    fn count_all_documents(&self) -> Option<Vec<u32>> {
        None
    }

    fn adjust_counts(&self, documents: &Bitmap, delta: i32, counts: &mut [u32]) {
        self.add_documents(documents, false, delta, counts);
    }
}

impl ElementCounter for PieceCounter<'_> {
    fn get_cached_counts(&self, key: CacheKey, matches: &Bitmap) -> Arc<[(u32, u32)]> {
        let key = CacheKey::new((key, self.table.id));
        self.elements.get_cached_counts(key, || self.count_by_value(matches))
    }

    fn count_by_document(&self, documents: &Bitmap) -> Vec<(u32, u32)> {
        let mut counts = vec![0; self.count_codes()];
        self.adjust_counts(documents, 1, &mut counts);
        list_counted_pieces(counts)
    }

    /// A posting counts a document for its first allowed element. Few documents have another one,
    /// and only those are read.
    fn count_by_value(&self, documents: &Bitmap) -> Vec<(u32, u32)> {
        let Some(allowed) = self.allowed else { return self.count_by_document(documents) };
        let end = documents.maximum().map_or(0, |last| last + 1);
        let mut uncounted = create_bitset(documents, end);
        let (candidates, mut repeated) = (uncounted.clone(), Vec::new());
        let mut mask_counts = vec![0; self.table.masks.len()];
        for element in allowed.iterate_ranges().flatten() {
            let count = &mut mask_counts[usize::from(self.table.mask_indexes[element as usize])];
            self.elements.visit_postings(element..element + 1, |ordinals| {
                for &ordinal in ordinals.iter().filter(|&&ordinal| ordinal < end) {
                    let (word, bit) = (&mut uncounted[ordinal as usize / 64], 1 << (ordinal % 64));
                    let is_first = std::mem::replace(word, *word & !bit) & bit != 0;
                    *count += u32::from(is_first);
                    if !is_first & contains_bit(&candidates, ordinal) {
                        repeated.push(ordinal);
                    }
                }
            });
        }
        let mut counts = vec![0; self.count_codes()];
        for (mask, count) in self.table.masks.iter().zip(mask_counts).filter(|it| it.1 > 0) {
            let pieces = counts.iter_mut().skip(mask.trailing_zeros() as usize);
            pieces.take(mask.count_ones() as usize).for_each(|total| *total += count);
        }
        crate::text::radix_sort_by_key(&mut repeated, |&ordinal| ordinal);
        self.add_documents(&Bitmap::of(&repeated), true, 1, &mut counts);
        list_counted_pieces(counts)
    }
}
