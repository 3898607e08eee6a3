//! Finds the documents of one column that have a code in a set.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use croaring::Bitmap;
use lockstep_codec::bitsets::contains_bit;
use lockstep_codec::stored_bitmap::{CONTAINER_WORD_COUNT, StoredBitmap, iterate_containers};

use super::column::Postings;
use super::layout::{OTHER_CODE, QuantileLayout};
use super::{CacheKey, CodeSet, Column};
use crate::text::DocumentSetBuilder;

const LIST_BATCH_LENGTH: usize = 64;
/// Building a bitmap through a bitset costs about one document probe per this many ordinals.
const BITSET_ORDINALS_PER_PROBE: usize = 128;
/// Testing a document with several values costs as much as this many probes.
const MULTI_VALUED_PROBE_COST: usize = 4;
/// Up to this many bitmaps are united as they are.
const MAX_UNITED_BITMAP_COUNT: usize = 8;

enum Method {
    ReadCache(Arc<Bitmap>),
    /// The codes have few bitmaps, which hold most of their postings.
    UniteBitmaps,
    UnitePostings,
    CombineQuantiles,
}

/// The cheapest way to find the documents of a code set from the postings.
pub(super) struct Selection<'a> {
    column: &'a Column<'a>,
    codes: &'a CodeSet,
    method: Method,
    /// In probes of the forward array.
    cost: usize,
}

impl Selection<'_> {
    /// The cost in documents tested, less what searches have spent without a cached result.
    pub fn get_cost(&self) -> usize {
        self.cost.saturating_sub(self.codes.add_spent_cost(0)) / self.column.get_probe_cost()
    }

    /// Iterates over the bitmaps of the codes, and then over one of all their lists.
    fn iterate_parts(&self) -> impl Iterator<Item = Arc<Bitmap>> {
        let postings = self.codes.iterate_ranges().map(|range| self.column.find_postings(range));
        let mut ordinals =
            Vec::from_iter(postings.clone().flat_map(|it| self.column.iterate_lists(it.lists)));
        ordinals.sort();
        let bitmaps = postings.flat_map(|it| it.bitmaps).map(|index| self.column.get_bitmap(index));
        bitmaps.chain((!ordinals.is_empty()).then(|| Arc::new(Bitmap::of(&ordinals))))
    }

    /// Returns the selected documents of `universe`.
    pub fn select_documents(&self, universe: &Bitmap) -> Bitmap {
        match self.method {
            Method::UniteBitmaps if self.codes.key.is_none() => {
                let parts = self.iterate_parts().map(|part| part.and(universe));
                parts.reduce(|left, right| left.or(&right)).unwrap_or_default()
            }
            _ => self.find_documents().and(universe),
        }
    }

    /// Returns the selected documents, deleted ones included.
    pub fn find_documents(&self) -> Arc<Bitmap> {
        let Self { column, codes, .. } = *self;
        let start_time = Instant::now();
        let documents = match &self.method {
            Method::ReadCache(documents) => return documents.clone(),
            Method::UniteBitmaps => self
                .iterate_parts()
                .reduce(|left, right| Arc::new(left.or(&right)))
                .unwrap_or_default(),
            Method::UnitePostings => {
                let document_count = column.layout().document_count;
                let mut builder =
                    DocumentSetBuilder::new(document_count, codes.posting_count as u64);
                for range in codes.iterate_ranges() {
                    column.visit_postings(range, |ordinals| builder.add_ordinals(ordinals));
                }
                Arc::new(builder.finish())
            }
            Method::CombineQuantiles => {
                let bounds = codes.iterate_ranges().flat_map(|range| [range.start, range.end]);
                Arc::new(column.combine_quantiles(bounds))
            }
        };
        if let Some(key) = codes.key {
            column.cache_matches(key, documents.clone(), start_time.elapsed());
            codes.reset_spent_cost();
        }
        documents
    }
}

impl Column<'_> {
    fn get_probe_cost(&self) -> usize {
        if self.layout().forward.is_multi_valued() { MULTI_VALUED_PROBE_COST } else { 1 }
    }

    /// Calls `report` with the index of each of at most [`super::BATCH_SIZE`] `ordinals`, and whether it
    /// has one of `codes`.
    #[inline]
    pub(super) fn test_matches(
        &self,
        codes: &CodeSet,
        ordinals: &[u32],
        mut report: impl FnMut(usize, bool),
    ) {
        if codes.count_ranges() == 0 || ordinals.is_empty() {
            return (0..ordinals.len()).for_each(|index| report(index, false));
        }
        if let Some(key) = codes.key {
            if let Some(matches) = self.find_cached_matches(key) {
                let results = ordinals.iter().map(|&ordinal| matches.contains(ordinal));
                return results.enumerate().for_each(|(index, is_match)| report(index, is_match));
            }
            // Once tests have cost as much as finding all matches, those go to the cache.
            if codes.add_spent_cost(ordinals.len() * self.get_probe_cost()) > codes.posting_count {
                self.plan_selection(codes).find_documents();
            }
        }
        let (forward, bounds) = (self.open_forward(), codes.get_bounds());
        if forward.is_multi_valued() {
            forward.visit_codes(ordinals, |index, row| {
                let mut row = row.take_while(|&code| code < bounds.end);
                report(index, row.any(|code| codes.contains(code)))
            });
        } else if codes.count_ranges() == 1 {
            let (start, length) = (bounds.start as usize, bounds.len());
            forward.visit_slots(ordinals, |index, code| {
                report(index, code.wrapping_sub(start) < length)
            });
        } else {
            forward.visit_slots(ordinals, |index, code| report(index, codes.contains(code as u32)));
        }
    }

    /// Plans to find the documents that have one of `codes` from the postings.
    pub(super) fn plan_selection<'a>(&'a self, codes: &'a CodeSet) -> Selection<'a> {
        let create_plan = |cost, method| Selection { column: self, codes, method, cost };
        if let Some(matches) = codes.key.and_then(|key| self.find_cached_matches(key)) {
            return create_plan(0, Method::ReadCache(matches.bitmap.clone()));
        }
        let (ranges, posting_count) = (codes.iterate_ranges(), codes.posting_count);
        let bitset_cost = self.layout().document_count as usize / BITSET_ORDINALS_PER_PROBE;
        if codes.count_ranges() <= MAX_UNITED_BITMAP_COUNT {
            let postings = ranges.clone().map(|range| self.find_postings(range));
            let (list_length, bitmap_count) = postings.fold((0, 0), |sums, postings| {
                (sums.0 + postings.lists.len(), sums.1 + postings.bitmaps.len())
            });
            if list_length <= posting_count / 4 && bitmap_count <= MAX_UNITED_BITMAP_COUNT {
                let cost = bitmap_count.saturating_sub(1) * bitset_cost.min(posting_count) / 8
                    + list_length * 2;
                return create_plan(cost, Method::UniteBitmaps);
            }
        }
        // Setting a bit costs half a probe.
        let cost = (posting_count * 2).min(posting_count / 2 + bitset_cost);
        if !self.layout().quantiles.is_empty() && cost > 2 * codes.count_ranges() * bitset_cost {
            let bounds = ranges.flat_map(|range| [range.start, range.end]);
            let get_cost =
                |bound| self.count_postings(self.find_quantile(bound).1) / 2 + bitset_cost;
            let quantile_cost = bounds.map(get_cost).sum();
            if quantile_cost < cost {
                return create_plan(quantile_cost, Method::CombineQuantiles);
            }
        }
        create_plan(cost, Method::UnitePostings)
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
        let document_count = self.layout().document_count as usize;
        let mut words = vec![0; document_count.next_multiple_of(1 << 16) / 64];
        for bound in bounds {
            let (quantile, difference) = self.find_quantile(bound);
            let stored = quantile.map_or(&[][..], |it| self.bytes[it.offset..].as_chunks().0);
            for (word, stored) in words[..document_count.div_ceil(64)].iter_mut().zip(stored) {
                *word ^= u64::from_le_bytes(*stored);
            }
            self.visit_postings(difference, |ordinals| {
                ordinals.iter().for_each(|it| words[*it as usize / 64] ^= 1 << (it % 64))
            });
        }
        DocumentSetBuilder::from_bitset(words).finish()
    }

    /// Returns the quantile nearest to `end_code`, or `None` for the empty set, and the codes by
    /// which it differs from `OTHER_CODE..end_code`.
    fn find_quantile(&self, end_code: u32) -> (Option<&QuantileLayout>, Range<u32>) {
        let candidates = self.layout().quantiles.iter().map(|quantile| {
            (Some(quantile), quantile.end_code.min(end_code)..quantile.end_code.max(end_code))
        });
        candidates.fold((None, OTHER_CODE..end_code), |nearest, candidate| {
            std::cmp::min_by_key(nearest, candidate, |(_, codes)| {
                self.count_postings(codes.clone())
            })
        })
    }
}

/// These read the postings in place, without a bitmap on the heap.
impl<'a> Column<'a> {
    /// Identifies the documents of `code` in the column's section.
    pub fn compute_posting_key(&self, code: u32) -> CacheKey {
        CacheKey::new((self.record.offset, code..code + 1))
    }

    /// Returns the ascending documents that have `code`.
    pub fn list_posting(&self, code: u32) -> Vec<u32> {
        let Postings { lists, bitmaps } = self.find_postings(code..code + 1);
        let mut ordinals = Vec::with_capacity(self.count_postings(code..code + 1));
        ordinals.extend(self.iterate_lists(lists));
        for (first, container) in
            bitmaps.flat_map(|it| iterate_containers(self.get_bitmap_bytes(it)))
        {
            container.append_ordinals(first, &mut ordinals);
        }
        ordinals
    }

    /// Returns `None` if the posting of `code` is a short list.
    pub fn open_posting(&self, code: u32) -> Option<StoredBitmap<'a>> {
        let bytes = self.get_bitmap_bytes(self.find_postings(code..code + 1).bitmaps.next()?);
        Some(StoredBitmap::open(bytes, self.count_postings(code..code + 1) as u32))
    }

    /// Calls `visit` with batches of the entries of the postings of `codes`, in no particular order.
    #[inline]
    pub(super) fn visit_postings(&self, codes: Range<u32>, mut visit: impl FnMut(&[u32])) {
        let (Postings { lists, bitmaps }, mut batch) =
            (self.find_postings(codes), [0; LIST_BATCH_LENGTH]);
        for start in lists.clone().step_by(LIST_BATCH_LENGTH) {
            let positions = start..lists.end.min(start + LIST_BATCH_LENGTH);
            let batch = &mut batch[..positions.len()];
            batch.iter_mut().zip(self.iterate_lists(positions)).for_each(|(slot, it)| *slot = it);
            visit(batch);
        }
        let mut batch = Vec::new();
        for (first, container) in
            bitmaps.flat_map(|it| iterate_containers(self.get_bitmap_bytes(it)))
        {
            batch.clear();
            container.append_ordinals(first, &mut batch);
            visit(&batch);
        }
    }

    /// Removes those of the ascending `ordinals` that are in no posting of `codes`.
    pub(super) fn retain_in_postings(&self, codes: &CodeSet, ordinals: &mut Vec<u32>) {
        let postings = Vec::from_iter(codes.iterate_ranges().map(|it| self.find_postings(it)));
        let mut listed =
            Vec::from_iter(postings.iter().flat_map(|it| self.iterate_lists(it.lists.clone())));
        listed.sort();
        let bitmaps = postings.into_iter().flat_map(|it| it.bitmaps);
        let mut bitmaps = Vec::from_iter(
            bitmaps.map(|it| iterate_containers(self.get_bitmap_bytes(it)).peekable()),
        );
        let (mut listed, mut start, mut length) = (listed.into_iter().peekable(), 0, 0);
        while let Some(first) = ordinals.get(start).map(|ordinal| ordinal >> 16 << 16) {
            let (mut words, last) = ([0; CONTAINER_WORD_COUNT], first | 0xffff);
            for containers in &mut bitmaps {
                while let Some((other, container)) = containers.next_if(|it| it.0 <= first) {
                    if other == first {
                        container.add_to_bitset(&mut words);
                    }
                }
            }
            while let Some(ordinal) = listed.next_if(|&it| it <= last) {
                words[ordinal as u16 as usize / 64] |=
                    u64::from(ordinal >= first) << (ordinal % 64);
            }
            let end = start + ordinals[start..].partition_point(|&ordinal| ordinal <= last);
            for position in std::mem::replace(&mut start, end)..end {
                let ordinal = ordinals[position];
                ordinals[length] = ordinal;
                length += usize::from(contains_bit(&words, ordinal & 0xffff));
            }
        }
        ordinals.truncate(length);
    }
}

#[cfg(test)]
mod tests;
