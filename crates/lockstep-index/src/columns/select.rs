//! Finds the documents of one column that have a code in a set.

use std::ops::Range;

use croaring::Bitmap;

use super::column::{OTHER_CODE, QuantileLayout};
use super::forward::ForwardArray;
use super::{CodeSet, Column};
use crate::text::DocumentSetBuilder;

/// Ordinals are decoded from bitmaps in batches of this size.
pub(crate) const BATCH_SIZE: usize = 512;
/// At most this many ordinals are decoded at once, so that they stay in the level 2 cache.
const MAX_DECODED_ORDINALS: u32 = 1 << 16;
/// Building a bitmap through a bitset costs about one document probe per this many ordinals.
const BITSET_ORDINALS_PER_PROBE: usize = 128;

/// Calls `visit` with ascending batches of the ordinals of `bitmap`.
#[inline]
pub(super) fn visit_batches(bitmap: &Bitmap, mut visit: impl FnMut(&mut [u32])) {
    // Unlike a cursor, `to_vec` is vectorized.
    let mut visit_all =
        |bitmap: &Bitmap| bitmap.to_vec().chunks_mut(BATCH_SIZE).for_each(&mut visit);
    if bitmap.cardinality() <= MAX_DECODED_ORDINALS.into() {
        return visit_all(bitmap);
    }
    for start in (0..=bitmap.maximum().unwrap_or(0)).step_by(MAX_DECODED_ORDINALS as usize) {
        visit_all(&bitmap.and(&Bitmap::from_range(start..start + MAX_DECODED_ORDINALS)));
    }
}

/// Returns the members of `documents` that `retain` moves to the front of their batch.
pub(crate) fn filter_bitmap(documents: &Bitmap, retain: impl Fn(&mut [u32]) -> usize) -> Bitmap {
    let mut matches = Bitmap::new();
    visit_batches(documents, |batch| {
        let length = retain(batch);
        matches.add_many(&batch[..length]);
    });
    matches
}

/// Moves the ordinals that satisfy `predicate` to the front and returns their count.
#[inline]
pub(crate) fn compact_ordinals(
    ordinals: &mut [u32],
    mut predicate: impl FnMut(u32) -> bool,
) -> usize {
    let mut length = 0;
    for index in 0..ordinals.len() {
        let ordinal = ordinals[index];
        ordinals[length] = ordinal;
        length += usize::from(predicate(ordinal));
    }
    length
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Method {
    /// The only code has a bitmap.
    ReadBitmap,
    SortPostings,
    UnitePostings,
    CombineQuantiles,
}

/// The cheapest way to find the documents of a code set from the postings.
pub(super) struct Selection<'a> {
    column: &'a Column,
    ranges: &'a [Range<u32>],
    posting_count: usize,
    method: Method,
    /// In probes of the forward array.
    pub cost: usize,
}

impl Selection<'_> {
    /// Returns the selected documents of `universe`.
    pub fn select_documents(&self, universe: &Bitmap) -> Bitmap {
        let Self { column, ranges, .. } = *self;
        let mut documents = match self.method {
            Method::ReadBitmap => {
                let bitmap = column.iterate_bitmaps(ranges[0].clone()).next();
                return bitmap.expect("a posting without a list has a bitmap").and(universe);
            }
            Method::SortPostings => {
                let mut ordinals = Vec::with_capacity(self.posting_count);
                for range in ranges {
                    column.visit_postings(range.clone(), |ordinal| ordinals.push(ordinal));
                }
                ordinals.sort_unstable();
                Bitmap::of(&ordinals)
            }
            Method::UnitePostings => {
                let mut words = column.create_bitset();
                for range in ranges {
                    column.visit_postings(range.clone(), |ordinal| {
                        words[ordinal as usize / 64] |= 1 << (ordinal % 64);
                    });
                }
                DocumentSetBuilder::from_bitset(words).finish()
            }
            Method::CombineQuantiles => {
                column.combine_quantiles(ranges.iter().flat_map(|range| [range.start, range.end]))
            }
        };
        documents.and_inplace(universe);
        documents
    }
}

impl ForwardArray<'_> {
    /// Calls `report` with the index of each of `ordinals` and whether it has one of `codes`.
    #[inline]
    pub(super) fn test_matches(
        self,
        codes: &CodeSet,
        ordinals: &[u32],
        mut report: impl FnMut(usize, bool),
    ) {
        if self.is_multi_valued() {
            self.visit_slots(ordinals, |index, slot| {
                report(index, self.decode_slot(slot).any(|code| codes.contains(code)))
            });
        } else if let [range] = codes.ranges() {
            let (start, length) = (range.start as usize, range.len());
            self.visit_slots(ordinals, |index, code| {
                report(index, code.wrapping_sub(start) < length)
            });
        } else {
            self.visit_slots(ordinals, |index, code| report(index, codes.contains(code as u32)));
        }
    }
}

impl Column {
    /// An upper bound on the number of documents that have one of `codes`.
    pub fn estimate_matches(&self, codes: &CodeSet) -> usize {
        codes.ranges().iter().map(|range| self.count_postings(range.clone())).sum()
    }

    /// Plans to find the documents that have one of `codes` from the postings.
    pub(super) fn plan_selection<'a>(&'a self, codes: &'a CodeSet) -> Selection<'a> {
        let (ranges, posting_count) = (codes.ranges(), self.estimate_matches(codes));
        let create_plan =
            |(cost, method)| Selection { column: self, ranges, posting_count, method, cost };
        if let [range] = ranges
            && range.len() == 1
            && posting_count > 0
            && self.iterate_lists(range.clone()).len() == 0
        {
            return create_plan((0, Method::ReadBitmap));
        }
        // Setting a bit costs half a probe.
        let bitset_cost = self.layout.document_count as usize / BITSET_ORDINALS_PER_PROBE;
        let mut plan = (posting_count * 4, Method::SortPostings)
            .min((posting_count / 2 + bitset_cost, Method::UnitePostings));
        if !self.layout.quantiles.is_empty() && plan.0 > 2 * ranges.len() * bitset_cost {
            let bounds = ranges.iter().flat_map(|range| [range.start, range.end]);
            let get_cost =
                |bound| self.count_postings(self.find_quantile(bound).1) / 2 + bitset_cost;
            plan = plan.min((bounds.map(get_cost).sum(), Method::CombineQuantiles));
        }
        create_plan(plan)
    }

    /// Calls `visit` with every entry of the postings of `codes`, in no particular order.
    #[inline]
    pub(super) fn visit_postings(&self, codes: Range<u32>, mut visit: impl FnMut(u32)) {
        self.iterate_lists(codes.clone()).for_each(&mut visit);
        for bitmap in self.iterate_bitmaps(codes) {
            visit_batches(&bitmap, |batch| batch.iter().copied().for_each(&mut visit));
        }
    }

    /// Rounds the bounds of `codes` to quantiles. Returns that range and its documents, unless it is
    /// empty or much larger than `codes`.
    pub(super) fn select_nearest_quantiles(
        &self,
        codes: &Range<u32>,
    ) -> Option<(Range<u32>, Bitmap)> {
        let [start, end] = [codes.start, codes.end].map(|bound| {
            self.find_quantile(bound).0.map_or(OTHER_CODE, |quantile| quantile.end_code)
        });
        if start == end || self.count_postings(start..end) / 2 >= self.count_postings(codes.clone())
        {
            return None;
        }
        Some((start..end, self.combine_quantiles([start, end].into_iter())))
    }

    /// Returns the documents whose code is below an odd number of `bounds`.
    fn combine_quantiles(&self, bounds: impl Iterator<Item = u32>) -> Bitmap {
        let mut words = self.create_bitset();
        bounds.for_each(|bound| self.toggle_codes_below(bound, &mut words));
        DocumentSetBuilder::from_bitset(words).finish()
    }

    fn create_bitset(&self) -> Vec<u64> {
        vec![0; (self.layout.document_count as usize).next_multiple_of(1 << 16) / 64]
    }

    /// Returns the quantile nearest to `end_code`, or `None` for the empty set, and the codes by
    /// which it differs from `OTHER_CODE..end_code`.
    fn find_quantile(&self, end_code: u32) -> (Option<&QuantileLayout>, Range<u32>) {
        let candidates = self.layout.quantiles.iter().map(|quantile| {
            (Some(quantile), quantile.end_code.min(end_code)..quantile.end_code.max(end_code))
        });
        candidates.fold((None, OTHER_CODE..end_code), |nearest, candidate| {
            std::cmp::min_by_key(nearest, candidate, |(_, codes)| {
                self.count_postings(codes.clone())
            })
        })
    }

    /// Inverts the bit of each document whose code is in `OTHER_CODE..end_code`.
    fn toggle_codes_below(&self, end_code: u32, words: &mut [u64]) {
        let (quantile, difference) = self.find_quantile(end_code);
        if let Some(quantile) = quantile {
            let (stored_words, _) = self.section[quantile.offset..].as_chunks();
            let word_count = (self.layout.document_count as usize).div_ceil(64);
            for (word, stored) in words[..word_count].iter_mut().zip(stored_words) {
                *word ^= u64::from_le_bytes(*stored);
            }
        }
        self.visit_postings(difference, |ordinal| {
            words[ordinal as usize / 64] ^= 1 << (ordinal % 64)
        });
    }
}
