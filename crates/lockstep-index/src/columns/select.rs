//! Finds the documents of one column that have a code in a set.

use std::ops::Range;

use croaring::{Bitmap, Portable};

use super::column::{OTHER_CODE, QuantileLayout};
use super::forward::ForwardArray;
use super::{CodeSet, Column};

/// Ordinals are decoded from bitmaps in batches of this size.
pub(crate) const BATCH_SIZE: usize = 512;
/// The number of `u64` words that one roaring container spans.
const CONTAINER_WORDS: usize = 1024;
/// The largest cardinality of an array container in the portable format.
const MAX_ARRAY_CARDINALITY: u32 = 4096;
/// Starts a portable bitmap that has no run containers.
const PORTABLE_COOKIE: u32 = 12346;
/// Building a bitmap through a bitset costs about one document probe per this many ordinals.
const BITSET_ORDINALS_PER_PROBE: usize = 128;

/// Calls `visit` with ascending batches of the ordinals of `bitmap`.
#[inline]
pub(super) fn visit_batches(bitmap: &Bitmap, mut visit: impl FnMut(&mut [u32])) {
    let mut cursor = bitmap.cursor();
    let mut batch = [0; BATCH_SIZE];
    while let length @ 1.. = cursor.read_many(&mut batch) {
        visit(&mut batch[..length]);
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
                convert_bitset(&words)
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
        convert_bitset(&words)
    }

    fn create_bitset(&self) -> Vec<u64> {
        vec![0; (self.layout.document_count as usize).div_ceil(64)]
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
            for (word, stored) in words.iter_mut().zip(stored_words) {
                *word ^= u64::from_le_bytes(*stored);
            }
        }
        self.visit_postings(difference, |ordinal| {
            words[ordinal as usize / 64] ^= 1 << (ordinal % 64)
        });
    }
}

/// Converts an uncompressed bitset through the portable serialization format, which is the only
/// way to give croaring a whole container at once.
fn convert_bitset(words: &[u64]) -> Bitmap {
    let containers: Vec<(u16, u32, &[u64])> = (words.chunks(CONTAINER_WORDS).zip(0..))
        .map(|(words, key)| (key, words.iter().map(|word| word.count_ones()).sum(), words))
        .filter(|&(_, cardinality, _)| cardinality > 0)
        .collect();
    let get_size = |cardinality: u32| cardinality.min(MAX_ARRAY_CARDINALITY) as usize * 2;

    let mut bytes = Vec::new();
    bytes.extend(PORTABLE_COOKIE.to_le_bytes());
    bytes.extend((containers.len() as u32).to_le_bytes());
    for &(key, cardinality, _) in &containers {
        bytes.extend(key.to_le_bytes());
        bytes.extend(((cardinality - 1) as u16).to_le_bytes());
    }
    let mut end = bytes.len() + containers.len() * 4;
    for &(_, cardinality, _) in &containers {
        bytes.extend((end as u32).to_le_bytes());
        end += get_size(cardinality);
    }
    bytes.reserve_exact(end - bytes.len());
    for &(_, cardinality, words) in &containers {
        let end = bytes.len() + get_size(cardinality);
        if cardinality > MAX_ARRAY_CARDINALITY {
            bytes.extend(words.iter().flat_map(|word| word.to_le_bytes()));
            bytes.resize(end, 0);
            continue;
        }
        for (index, mut word) in words.iter().copied().enumerate() {
            while word != 0 {
                bytes.extend((index as u16 * 64 + word.trailing_zeros() as u16).to_le_bytes());
                word &= word - 1;
            }
        }
    }
    Bitmap::try_deserialize::<Portable>(&bytes).expect("the bytes follow the portable format")
}
