//! Joins a batch with the postings of sources.
//!
//! A source that is short for the batch is decoded and tested against it. In a longer one, each
//! candidate is probed. A cache miss that overlaps with others costs a small fraction of one that is
//! waited for, so the first reads of all sources are prefetched together.

use std::ops::Range;

use lockstep_index::text::{PostingList, ProbeMatch};

use super::batch::{Batch, retain_values};
use super::clauses::ClauseSource;
use super::sources::{Postings, SourceSet};

/// A probe costs about as much as decoding and testing this many occurrences.
const PROBE_COST: u64 = 5;
/// The same for a binary search in a decoded source.
const SEARCH_COST: u64 = 32;

/// Candidates are probed in chunks of this length, while the next two chunks are prefetched.
const PROBE_CHUNK_LENGTH: usize = 16;
/// With fewer occurrences per candidate, probes read a list almost sequentially.
const MIN_PREFETCHED_GAP: u64 = 24;

#[derive(Default)]
pub(super) struct Joiner {
    /// The range of the batch.
    pub range: Range<u32>,
    ordinals: Vec<u32>,
    slot_indexes: Vec<u32>,
    offsets: Vec<u32>,
    matches: Vec<ProbeMatch>,
}

impl Joiner {
    /// The occurrences of `source` in the range of the batch, if its ordinals are uniform.
    fn estimate_count(&self, set: &SourceSet<'_>, source: u32) -> u64 {
        u64::from(set.sources[source as usize].occurrence_count) * self.range.len() as u64
            / u64::from(set.text.get_document_count())
    }

    /// The indexes of the occurrences of `source` in the range of the batch.
    pub fn find_indexes(&self, set: &SourceSet<'_>, source: u32) -> Range<u32> {
        let source = &set.sources[source as usize];
        set.find_index(source, self.range.start)..set.find_index(source, self.range.end)
    }

    /// Starts loading what a join of `sources` with `candidates` reads first. Without candidates,
    /// the sources will be decoded.
    pub fn prefetch_sources(
        &self,
        set: &SourceSet<'_>,
        sources: impl Iterator<Item = u32> + Clone,
        candidates: &[u32],
        includes_slots: bool,
    ) {
        let bounds = [self.range.start, self.range.end];
        let lists = sources.filter_map(|source| {
            let Postings::List(list) = &set.sources[source as usize].postings else { return None };
            let is_probed = !candidates.is_empty()
                && self.estimate_count(set, source) > candidates.len() as u64 * PROBE_COST;
            let ordinals = if is_probed { candidates } else { &bounds };
            Some((list, &ordinals[..ordinals.len().min(PROBE_CHUNK_LENGTH)]))
        });
        for (list, ordinals) in lists.clone() {
            ordinals.iter().for_each(|&ordinal| list.prefetch_sample(ordinal));
        }
        for (list, ordinals) in lists {
            ordinals.iter().for_each(|&ordinal| list.prefetch_occurrences(ordinal, includes_slots));
        }
    }

    /// Appends to `output` the ordinals of the occurrences `indexes` of `entry` that lie in its slots.
    pub fn append_ordinals(
        &mut self,
        set: &SourceSet<'_>,
        entry: &ClauseSource,
        indexes: Range<u32>,
        output: &mut Vec<u32>,
    ) {
        let (source, start) = (&set.sources[entry.source as usize], output.len());
        set.append_ordinals(source, self.range.start, indexes.clone(), output);
        if let Some(slots) = &entry.slots {
            self.slot_indexes.clear();
            set.append_slot_indexes(source, indexes, &mut self.slot_indexes);
            let (first, count) = (slots.start, slots.len() as u32);
            let slot_indexes = &self.slot_indexes[..output.len() - start];
            retain_values(output, start, |offset, _| {
                slot_indexes[offset].wrapping_sub(first) < count
            });
        }
    }

    /// Returns the indexes to decode, or `None` if probing `candidate_count` candidates is cheaper.
    fn plan_join(
        &self,
        set: &SourceSet<'_>,
        source: u32,
        candidate_count: usize,
    ) -> Option<Range<u32>> {
        let max_count = candidate_count as u64
            * match set.sources[source as usize].postings {
                Postings::List(_) => PROBE_COST,
                Postings::Decoded(_) => SEARCH_COST,
            };
        (self.estimate_count(set, source) <= max_count)
            .then(|| self.find_indexes(set, source))
            .filter(|indexes| indexes.len() as u64 <= max_count * 4)
    }

    /// Appends to `output` the candidates that `entry` contains. They may repeat.
    pub fn append_matches(
        &mut self,
        set: &SourceSet<'_>,
        entry: &ClauseSource,
        batch: &mut Batch,
        output: &mut Vec<u32>,
    ) {
        if let Some(indexes) = self.plan_join(set, entry.source, batch.get_ordinals().len()) {
            if !indexes.is_empty() {
                let start = output.len();
                self.append_ordinals(set, entry, indexes, output);
                let is_candidate = batch.create_membership_test();
                retain_values(output, start, |_, ordinal| is_candidate(ordinal));
            }
            return;
        }
        let (source, candidates) = (&set.sources[entry.source as usize], batch.get_ordinals());
        let matches = self.probe_source(set, entry.source, candidates, entry.slots.is_some());
        let start = output.len();
        output.extend(matches.iter().map(|found| candidates[found.candidate as usize]));
        if let Some(slots) = &entry.slots {
            retain_values(output, start, |offset, _| {
                let ProbeMatch { index, count, .. } = matches[offset];
                (index..index + count).fold(false, |is_found, index| {
                    is_found | slots.contains(&set.get_slot_index(source, index))
                })
            });
        }
    }

    /// Calls `visit(candidate index, slot index)` for each occurrence of a candidate of the sorted
    /// `batch` in `source`.
    #[inline]
    pub fn visit_occurrences(
        &mut self,
        set: &SourceSet<'_>,
        source_index: u32,
        batch: &mut Batch,
        mut visit: impl FnMut(usize, u32),
    ) {
        let source = &set.sources[source_index as usize];
        let Some(indexes) = self.plan_join(set, source_index, batch.get_ordinals().len()) else {
            for found in self.probe_source(set, source_index, batch.get_ordinals(), true) {
                for index in found.index..found.index + found.count {
                    visit(found.candidate as usize, set.get_slot_index(source, index));
                }
            }
            return;
        };
        if indexes.is_empty() {
            return;
        }
        self.ordinals.clear();
        set.append_ordinals(source, self.range.start, indexes.clone(), &mut self.ordinals);
        self.offsets.clear();
        self.offsets.resize(indexes.len(), 0);
        let (is_candidate, mut match_count) = (batch.create_membership_test(), 0);
        for (offset, &ordinal) in (0..).zip(&self.ordinals) {
            self.offsets[match_count] = offset;
            match_count += usize::from(is_candidate(ordinal));
        }
        drop(is_candidate);
        if match_count > 0 {
            let get_candidate = batch.create_index_map();
            for &offset in &self.offsets[..match_count] {
                let slot_index = set.get_slot_index(source, indexes.start + offset);
                visit(get_candidate(self.ordinals[offset as usize]), slot_index);
            }
        }
    }

    fn probe_source(
        &mut self,
        set: &SourceSet<'_>,
        source_index: u32,
        candidates: &[u32],
        includes_slots: bool,
    ) -> &[ProbeMatch] {
        if self.matches.len() < candidates.len() {
            self.matches.resize(candidates.len(), ProbeMatch::default());
        }
        let source = &set.sources[source_index as usize];
        let gap = self.estimate_count(set, source_index) / candidates.len().max(1) as u64;
        let match_count = match &source.postings {
            Postings::List(list) if gap < MIN_PREFETCHED_GAP => {
                list.probe_ordinals(candidates, &mut self.matches)
            }
            Postings::List(list) => {
                probe_sparsely(list, candidates, includes_slots, &mut self.matches)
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

/// [`PostingList::probe_ordinals`] for candidates that do not share cache lines. The first chunk is
/// already prefetched.
fn probe_sparsely(
    list: &PostingList<'_>,
    candidates: &[u32],
    includes_slots: bool,
    matches: &mut [ProbeMatch],
) -> usize {
    let get_chunk = |number| candidates.chunks(PROBE_CHUNK_LENGTH).nth(number).unwrap_or_default();
    get_chunk(1).iter().for_each(|&ordinal| list.prefetch_sample(ordinal));
    let mut match_count = 0;
    for (number, chunk) in candidates.chunks(PROBE_CHUNK_LENGTH).enumerate() {
        get_chunk(number + 2).iter().for_each(|&ordinal| list.prefetch_sample(ordinal));
        for &ordinal in get_chunk(number + 1) {
            list.prefetch_occurrences(ordinal, includes_slots);
        }
        let start = match_count;
        match_count += list.probe_ordinals(chunk, &mut matches[start..]);
        for found in &mut matches[start..match_count] {
            found.candidate += (number * PROBE_CHUNK_LENGTH) as u32;
        }
    }
    match_count
}
