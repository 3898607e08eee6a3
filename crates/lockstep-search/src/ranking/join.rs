//! Joins a batch with the postings of sources.
//!
//! A source that is short for the batch is decoded and tested against it. In a longer one, each
//! candidate is probed. A cache miss that overlaps with others costs a small fraction of one that is
//! waited for, so the first reads of all sources are prefetched together.

use std::ops::Range;

use lockstep_index::text::{
    PREFETCHED_PROBE_COUNT, ProbeMatch, contains_bit, flag_set_bits, intersect_bits,
    is_search_vectorized, locate_values, radix_sort_by_key, retain_by_keys, retain_values,
    set_bits,
};

use super::batch::Batch;
use super::clauses::{Clause, ClauseSource};
use super::dense::DenseClause;
use super::sources::{Postings, SourceSet};

/// A probe costs about as much as decoding and intersecting this many occurrences.
const VECTORIZED_PROBE_COST: u64 = 20;
const PORTABLE_PROBE_COST: u64 = 4;

/// The first cache misses in a source cost about as much as decoding this many occurrences.
const JOIN_SETUP_COST: u64 = 256;

/// Locating a range of a list costs about as much as decoding this many occurrences.
const DECODING_SETUP_COST: u64 = 32;

/// Bounds the memory of a batch when the estimate for a range of slots is too low.
const MAX_DRIVER_LENGTH: usize = 1 << 16;

/// Shorter parts of a union are sorted together instead of merged one by one.
const MIN_MERGED_LENGTH: usize = 32;
const MAX_MERGED_PART_COUNT: usize = 16;

#[inline]
fn get_probe_cost() -> u64 {
    if is_search_vectorized() { VECTORIZED_PROBE_COST } else { PORTABLE_PROBE_COST }
}

#[derive(Default)]
pub(super) struct Joiner {
    /// The range of the batch.
    pub range: Range<u32>,
    ordinals: Vec<u32>,
    slot_indexes: Vec<u32>,
    short_parts: Vec<u32>,
    /// For each source of a clause, its occurrences in `range`.
    index_ranges: Vec<Range<u32>>,
    locations: Vec<u32>,
    matches: Vec<ProbeMatch>,
    /// The candidates in `range` while bitsets are intersected, from a multiple of 64 on.
    pub words: Vec<u64>,
    /// The cost of the joins since it was last reset, in decoded occurrences.
    pub work: u64,
}

impl Joiner {
    /// The occurrences of `source` in the range of the batch, if its ordinals are uniform.
    fn estimate_count(&self, set: &SourceSet<'_>, source: u32) -> u64 {
        u64::from(set.sources[source as usize].occurrence_count) * self.range.len() as u64
            / u64::from(set.text.get_document_count())
    }

    /// The indexes of the occurrences of `source` in the range of the batch.
    fn find_indexes(&self, set: &SourceSet<'_>, source: u32) -> Range<u32> {
        let source = &set.sources[source as usize];
        set.find_index(source, self.range.start)..set.find_index(source, self.range.end)
    }

    /// Starts loading what a join of `sources` with `candidates` reads first. Without candidates,
    /// the sources will be decoded.
    fn prefetch_sources(
        &self,
        set: &SourceSet<'_>,
        sources: impl Iterator<Item = u32> + Clone,
        candidates: &[u32],
        includes_slots: bool,
        probe_cost: u64,
    ) {
        let bounds = [self.range.start, self.range.end];
        let lists = sources.filter_map(|source| {
            let Postings::List(list) = &set.sources[source as usize].postings else { return None };
            let is_probed = !candidates.is_empty()
                && self.estimate_count(set, source) + DECODING_SETUP_COST
                    > candidates.len() as u64 * probe_cost;
            let ordinals = if is_probed { candidates } else { &bounds };
            Some((list, &ordinals[..ordinals.len().min(PREFETCHED_PROBE_COUNT)]))
        });
        for (list, ordinals) in lists.clone() {
            list.prefetch_samples(ordinals);
        }
        for (list, ordinals) in lists {
            list.prefetch_probes(ordinals, includes_slots);
        }
    }

    fn prefetch_entries(&self, set: &SourceSet<'_>, entries: &[ClauseSource], candidates: &[u32]) {
        let includes_slots = entries.iter().any(|entry| entry.slots.is_some());
        let sources = entries.iter().map(|entry| entry.source);
        self.prefetch_sources(set, sources, candidates, includes_slots, get_probe_cost());
    }

    /// The ordinal of the first bit of `words`.
    pub fn get_first_ordinal(&self) -> u32 {
        self.range.start / 64 * 64
    }

    /// Fills `words` with the documents of `clause`.
    pub fn read_bitset(&mut self, set: &SourceSet<'_>, clause: &DenseClause) {
        let Range { start, end } = self.range;
        self.prefetch_entries(set, &clause.remainder, &[]);
        clause.words[start as usize / 64..end.div_ceil(64) as usize].clone_into(&mut self.words);
        self.words[0] &= u64::MAX << (start % 64);
        self.words[(end - 1) as usize / 64 - start as usize / 64] &=
            u64::MAX >> (end.wrapping_neg() % 64);
        self.decode_remainder(set, clause);
        let first_ordinal = self.get_first_ordinal();
        set_bits(&mut self.words, first_ordinal, &self.short_parts);
    }

    /// Intersects `words` with `clause`. Returns about how many candidates there were, and remain.
    pub fn intersect_bitset(
        &mut self,
        set: &SourceSet<'_>,
        clause: &DenseClause,
    ) -> (usize, usize) {
        let first_ordinal = self.get_first_ordinal();
        self.prefetch_entries(set, &clause.remainder, &[]);
        self.decode_remainder(set, clause);
        retain_values(&mut self.short_parts, |_, ordinal| {
            contains_bit(&self.words, ordinal - first_ordinal)
        });
        let (previous_count, count) =
            intersect_bits(&mut self.words, &clause.words[first_ordinal as usize / 64..]);
        set_bits(&mut self.words, first_ordinal, &self.short_parts);
        (previous_count, previous_count.min(count + self.short_parts.len()))
    }

    /// Fills `short_parts` with the documents of the sources outside the bitset, in any order.
    fn decode_remainder(&mut self, set: &SourceSet<'_>, clause: &DenseClause) {
        self.short_parts.clear();
        for entry in &clause.remainder {
            self.decode_entry(set, entry, self.find_indexes(set, entry.source));
            self.short_parts.extend_from_slice(&self.ordinals);
        }
    }

    /// Fills the empty `batch` with the documents of `clause`. Narrows the range while it has far more
    /// than `target_length` of them, as clustered postings do.
    pub fn read_clause(
        &mut self,
        set: &SourceSet<'_>,
        clause: &Clause,
        target_length: usize,
        batch: &mut Batch,
    ) {
        self.prefetch_entries(set, &clause.sources, &[]);
        let mut index_ranges = std::mem::take(&mut self.index_ranges);
        loop {
            index_ranges
                .extend(clause.sources.iter().map(|entry| self.find_indexes(set, entry.source)));
            let counts = clause.sources.iter().zip(&index_ranges).map(|(entry, indexes)| {
                indexes.len() as u64 * u64::from(entry.occurrence_count)
                    / u64::from(set.sources[entry.source as usize].occurrence_count)
            });
            let is_small = counts.sum::<u64>() <= target_length as u64 * 2 + 16
                && index_ranges.iter().map(Range::len).sum::<usize>() <= MAX_DRIVER_LENGTH;
            if is_small || self.range.len() == 1 {
                break;
            }
            self.range.end -= self.range.len() as u32 / 2;
            index_ranges.clear();
        }
        // Each merge moves the whole batch, so the parts of many sources are sorted instead.
        let total_length: usize = index_ranges.iter().map(Range::len).sum();
        let min_merged_length = MIN_MERGED_LENGTH.max(total_length / MAX_MERGED_PART_COUNT);
        self.short_parts.clear();
        for (entry, indexes) in clause.sources.iter().zip(index_ranges.drain(..)) {
            let source = &set.sources[entry.source as usize];
            self.decode_entry(set, entry, indexes);
            if self.ordinals.len() < min_merged_length {
                self.short_parts.extend_from_slice(&self.ordinals);
            } else {
                let may_repeat = !matches!(source.postings, Postings::List(list) if list.document_count == list.occurrence_count);
                batch.add_ordinals(&mut self.ordinals, may_repeat);
            }
        }
        self.index_ranges = index_ranges;
        radix_sort_by_key(&mut self.short_parts, |ordinal| ordinal - self.range.start);
        batch.add_ordinals(&mut self.short_parts, true);
    }

    /// Sets the flags of the candidates that satisfy `clause`.
    pub fn flag_matches(&mut self, set: &SourceSet<'_>, clause: &Clause, batch: &mut Batch) {
        let (candidates, flags) = (&batch.ordinals[..], &mut batch.flags[..]);
        let entries = clause.get_dense().map_or(&clause.sources, |dense| &dense.remainder);
        self.prefetch_entries(set, entries, candidates);
        if let Some(DenseClause { words, .. }) = clause.get_dense() {
            flag_set_bits(words, candidates, flags);
        }
        for entry in entries {
            let source = &set.sources[entry.source as usize];
            if let Some(indexes) =
                self.plan_decoding(set, entry.source, candidates.len(), get_probe_cost())
            {
                self.decode_entry(set, entry, indexes);
                locate_values(candidates, &self.ordinals, flags);
                continue;
            }
            for found in self.probe_source(set, entry.source, candidates, entry.slots.is_some()) {
                let is_within = |slots: &Range<u32>| {
                    (found.index..found.index + found.count)
                        .any(|index| slots.contains(&set.get_slot_index(source, index)))
                };
                flags[found.candidate as usize] |=
                    u32::from(entry.slots.as_ref().is_none_or(is_within));
            }
        }
    }

    /// Fills `ordinals` from those occurrences `indexes` of `entry` that lie in its slots.
    fn decode_entry(&mut self, set: &SourceSet<'_>, entry: &ClauseSource, indexes: Range<u32>) {
        let source = &set.sources[entry.source as usize];
        self.work += indexes.len() as u64 + JOIN_SETUP_COST;
        self.ordinals.clear();
        set.append_ordinals(source, self.range.start, indexes.clone(), &mut self.ordinals);
        if let Some(slots) = &entry.slots {
            self.slot_indexes.clear();
            set.append_slot_indexes(source, indexes, &mut self.slot_indexes);
            retain_by_keys(&mut self.ordinals, &self.slot_indexes, slots.clone());
        }
    }

    /// Calls `visit(index in sources, candidate index, slot index)` for each occurrence of one of
    /// `candidates`, in the order of `sources`.
    #[inline]
    pub fn visit_occurrences(
        &mut self,
        set: &SourceSet<'_>,
        sources: impl Iterator<Item = u32> + Clone,
        candidates: &[u32],
        mut visit: impl FnMut(usize, usize, u32),
    ) {
        if !candidates.is_empty() {
            self.prefetch_sources(set, sources.clone(), candidates, true, get_probe_cost() / 2);
            for (number, source) in sources.enumerate() {
                self.visit_slots(set, source, candidates, |candidate, slot_index| {
                    visit(number, candidate, slot_index)
                });
            }
        }
    }

    #[inline]
    fn visit_slots(
        &mut self,
        set: &SourceSet<'_>,
        source_index: u32,
        candidates: &[u32],
        mut visit: impl FnMut(usize, u32),
    ) {
        let source = &set.sources[source_index as usize];
        // Slot indexes double the cost of decoding.
        let probe_cost = get_probe_cost() / 2;
        let Some(indexes) = self.plan_decoding(set, source_index, candidates.len(), probe_cost)
        else {
            for found in self.probe_source(set, source_index, candidates, true) {
                for index in found.index..found.index + found.count {
                    visit(found.candidate as usize, set.get_slot_index(source, index));
                }
            }
            return;
        };
        if indexes.is_empty() {
            return;
        }
        self.locations.clear();
        self.locations.resize(indexes.len(), 0);
        if let Postings::Decoded(offset) = source.postings {
            let range = offset + indexes.start as usize..offset + indexes.end as usize;
            locate_values(&set.decoded_ordinals[range.clone()], candidates, &mut self.locations);
            for (&location, &slot_index) in
                self.locations.iter().zip(&set.decoded_slot_indexes[range])
            {
                if location != 0 {
                    visit(location as usize - 1, slot_index);
                }
            }
            return;
        }
        self.decode_entry(set, &ClauseSource::new(set, source_index), indexes.clone());
        locate_values(&self.ordinals, candidates, &mut self.locations);
        if self.locations.iter().all(|&location| location == 0) {
            return;
        }
        self.slot_indexes.clear();
        set.append_slot_indexes(source, indexes, &mut self.slot_indexes);
        retain_by_keys(&mut self.slot_indexes, &self.locations, 1..u32::MAX);
        self.ordinals.clone_from(&self.locations);
        retain_by_keys(&mut self.ordinals, &self.locations, 1..u32::MAX);
        for (&location, &slot_index) in self.ordinals.iter().zip(&self.slot_indexes) {
            visit(location as usize - 1, slot_index);
        }
    }

    /// Returns the occurrences of `source` in the range, unless it is cheaper to probe
    /// `candidate_count` candidates at the cost of decoding `probe_cost` occurrences each.
    fn plan_decoding(
        &self,
        set: &SourceSet<'_>,
        source: u32,
        candidate_count: usize,
        probe_cost: u64,
    ) -> Option<Range<u32>> {
        let max_count = candidate_count as u64 * probe_cost;
        let is_list = matches!(set.sources[source as usize].postings, Postings::List(_));
        (self.estimate_count(set, source) + u64::from(is_list) * DECODING_SETUP_COST <= max_count)
            .then(|| self.find_indexes(set, source))
            .filter(|indexes| indexes.len() as u64 <= max_count * 2)
    }

    fn probe_source(
        &mut self,
        set: &SourceSet<'_>,
        source_index: u32,
        candidates: &[u32],
        includes_slots: bool,
    ) -> &[ProbeMatch] {
        self.work += candidates.len() as u64 * VECTORIZED_PROBE_COST + JOIN_SETUP_COST;
        if self.matches.len() < candidates.len() {
            self.matches.resize(candidates.len(), ProbeMatch::default());
        }
        let source = &set.sources[source_index as usize];
        let match_count = match &source.postings {
            Postings::List(list) => {
                list.probe_ordinals(candidates, includes_slots, &mut self.matches)
            }
            &Postings::Decoded(offset) => {
                let ordinals = &set.decoded_ordinals[offset..][..source.occurrence_count as usize];
                let mut match_count = 0;
                for (candidate, ordinal) in (0..).zip(candidates) {
                    let index = ordinals.partition_point(|other| other < ordinal);
                    let count = ordinals[index..].iter().take_while(|&other| other == ordinal);
                    let (index, count) = (index as u32, count.count() as u32);
                    self.matches[match_count] = ProbeMatch { candidate, index, count };
                    match_count += usize::from(count != 0);
                }
                match_count
            }
        };
        &self.matches[..match_count]
    }
}
