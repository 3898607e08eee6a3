//! Sets of documents in one segment, which can be read in order and probed in batches.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::ops::Range;

use croaring::Bitmap;
use lockstep_codec::bitsets::set_bits;
use lockstep_codec::marks::{mark_set_bits, remove_repeats, retain_marked};
use lockstep_codec::postings::PostingList;
use lockstep_codec::sorted_arrays::{mark_members, merge_sorted};
use lockstep_codec::sorting::try_sort_with_vectors;
use lockstep_codec::stored_bitmap::StoredBitmap;
use lockstep_index::scalars::ScalarMatch;
use lockstep_index::text::radix_sort_by_key;

/// Up to this many of the longest runs are merged, and the others are sorted.
const MAX_MERGED_RUNS: usize = 4;
/// Fewer short runs are compared with a batch one by one.
const MIN_UNITED_RUNS: usize = 3;
/// More ordinals than this overlap enough cache misses within one list.
const MAX_PREFETCHED_LENGTH: usize = 32;
/// Testing one document against a roaring bitmap costs as much as reading and comparing this many.
const ROARING_TEST_COST: u64 = 24;

/// Memory that reading and probing reuses.
#[derive(Default)]
pub(crate) struct Scratch {
    pub marks: Vec<u32>,
    pub budgets: Vec<u64>,
    pub scan_buffers: ScanBuffers,
    decoded: Vec<u32>,
    merged: Vec<u32>,
    words: Vec<u64>,
}

thread_local!(static SCRATCH: RefCell<Scratch> = RefCell::default());

/// Calls `run` with the memory of this thread. `run` must not call this function.
pub(crate) fn with_scratch<T>(run: impl FnOnce(&mut Scratch) -> T) -> T {
    SCRATCH.with_borrow_mut(run)
}

/// What a scan holds while it reads one batch.
#[derive(Default)]
pub(crate) struct ScanBuffers {
    pub matches: Vec<u32>,
    pub candidates: Vec<u32>,
    pub words: Vec<u64>,
}

/// Ascending ordinals.
#[derive(Clone, Copy)]
pub(crate) enum Run<'s> {
    List(&'s PostingList<'s>),
    Array(&'s [u32]),
    Scalars(&'s ScalarMatch<'s>),
    Posting(&'s StoredBitmap<'s>),
    /// With its cardinality.
    Roaring(&'s Bitmap, u32),
}

fn select_range(ordinals: &[u32], range: Range<u32>) -> &[u32] {
    let ordinals = &ordinals[ordinals.partition_point(|&ordinal| ordinal < range.start)..];
    &ordinals[..ordinals.partition_point(|&ordinal| ordinal < range.end)]
}

impl Run<'_> {
    /// An upper bound.
    #[inline]
    pub fn count_documents(self) -> u64 {
        match self {
            Self::List(list) => list.document_count.into(),
            Self::Array(ordinals) => ordinals.len() as u64,
            Self::Scalars(scalars) => scalars.estimate_count().into(),
            Self::Posting(posting) => posting.cardinality.into(),
            Self::Roaring(_, count) => count.into(),
        }
    }

    #[inline]
    pub fn is_bitmap(self) -> bool {
        matches!(self, Self::List(list) if list.is_bitmap())
    }

    #[inline]
    pub fn prefetch_samples(self, ordinals: &[u32]) {
        if let Self::List(list) = self {
            list.prefetch_samples(ordinals);
        }
    }

    #[inline]
    pub fn prefetch_entries(self, ordinals: &[u32]) {
        if let Self::List(list) = self {
            list.prefetch_entries(ordinals);
        }
    }

    /// A list repeats a document for each of its positions.
    pub fn append_ordinals(self, range: Range<u32>, output: &mut Vec<u32>) {
        match self {
            Self::List(list) => list.append_ordinals(range, output),
            Self::Array(ordinals) => output.extend_from_slice(select_range(ordinals, range)),
            Self::Scalars(scalars) => scalars.append_ordinals(range, output),
            Self::Posting(posting) => posting.append_ordinals(range, output),
            Self::Roaring(bitmap, _) => {
                let (start, mut cursor) = (output.len(), bitmap.cursor());
                output.resize(start + bitmap.range_cardinality(range.clone()) as usize, 0);
                cursor.reset_at_or_after(range.start);
                let length = cursor.read_many(&mut output[start..]);
                output.truncate(start + length);
            }
        }
    }

    /// For each of the ascending `ordinals` in the run, sets its element of `scratch.marks` to `mark`.
    #[inline]
    pub fn mark_members(self, ordinals: &[u32], mark: u32, scratch: &mut Scratch) {
        let Scratch { marks, decoded, .. } = scratch;
        let (Some(&first), Some(&last)) = (ordinals.first(), ordinals.last()) else { return };
        let range = first..last + 1;
        match self {
            Self::List(list) => list.mark_members(ordinals, marks, mark, decoded),
            Self::Array(members) => {
                mark_members(ordinals, select_range(members, range), marks, mark)
            }
            Self::Scalars(scalars) => scalars.mark_members(ordinals, marks, mark, decoded),
            Self::Posting(posting) => posting.mark_members(ordinals, marks, mark, decoded),
            Self::Roaring(bitmap, count) => {
                let end = u64::from(bitmap.maximum().unwrap_or(0)) + 1;
                let member_count = u64::from(count) * range.len() as u64 / end;
                if member_count + 4 * ROARING_TEST_COST > ordinals.len() as u64 * ROARING_TEST_COST
                {
                    let members =
                        marks.iter_mut().zip(ordinals).filter(|it| bitmap.contains(*it.1));
                    return members.for_each(|(element, _)| *element = mark);
                }
                decoded.clear();
                self.append_ordinals(range, decoded);
                mark_members(ordinals, decoded, marks, mark);
            }
        }
    }

    /// Sets the bits of the run's documents. The first bit stands for `first_ordinal`.
    fn add_to_bitset(self, first_ordinal: u32, words: &mut [u64], buffer: &mut Vec<u32>) {
        if let Self::List(list) = self {
            return list.add_to_bitset(first_ordinal, words, buffer);
        }
        buffer.clear();
        self.append_ordinals(first_ordinal..first_ordinal + words.len() as u32 * 64, buffer);
        set_bits(words, first_ordinal, buffer);
    }
}

impl Scratch {
    pub fn clear_marks(&mut self, length: usize) {
        self.marks.clear();
        self.marks.resize(length, 0);
    }
}

/// The documents of some runs. Its costs are in nanoseconds, as journal/intersections.md measures them.
#[derive(Clone, Default)]
pub(crate) struct Union<'s> {
    /// From the longest. None is empty.
    runs: Vec<Run<'s>>,
    /// An upper bound.
    pub document_count: u64,
}

impl<'s> FromIterator<Run<'s>> for Union<'s> {
    fn from_iter<Runs: IntoIterator<Item = Run<'s>>>(runs: Runs) -> Self {
        let mut runs = Vec::from_iter(runs.into_iter().filter(|run| run.count_documents() > 0));
        runs.sort_unstable_by_key(|run| Reverse(run.count_documents()));
        Self { document_count: runs.iter().map(|run| run.count_documents()).sum(), runs }
    }
}

impl<'s> Union<'s> {
    pub fn from_run(run: Run<'s>) -> Self {
        Self::from_iter([run])
    }

    pub fn get_runs(&self) -> &[Run<'s>] {
        &self.runs
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// The cost of [`Self::add_to_bitset`] for a whole segment.
    pub fn estimate_bitset_cost(&self, segment_length: u32) -> f32 {
        let estimate_cost = |run: &Run<'_>| match run.is_bitmap() {
            true => segment_length as f32 / 128.0,
            false => run.count_documents() as f32 * 1.4,
        };
        self.runs.iter().map(estimate_cost).sum::<f32>() + segment_length as f32 / 512.0
    }

    /// The cost of testing one of `candidate_count` documents that are spread over the segment.
    pub fn estimate_probe_cost(&self, candidate_count: u64) -> f32 {
        let estimate_cost = |run: &Run<'_>| match run.is_bitmap() {
            true => 1.0,
            false => (0.3 + 0.6 * run.count_documents() as f32 / candidate_count as f32).min(1.8),
        };
        self.runs.iter().map(estimate_cost).sum()
    }

    /// Replaces `output` by the documents in `range`, in order.
    pub fn read_range(&self, range: Range<u32>, output: &mut Vec<u32>, scratch: &mut Scratch) {
        let is_long = |run: &&Run<'_>| run.count_documents() * 16 >= self.document_count;
        let long_count = match self.runs.len() {
            count @ ..=MAX_MERGED_RUNS => count,
            _ => self.runs[..MAX_MERGED_RUNS].iter().take_while(is_long).count(),
        };
        let (long, short) = self.runs.split_at(long_count);
        output.clear();
        if !short.is_empty() {
            short.iter().for_each(|run| run.append_ordinals(range.clone(), output));
            sort_ordinals(output);
        }
        for run in long.iter().rev() {
            let start = output.len();
            run.append_ordinals(range.clone(), output);
            merge_halves(output, start, scratch);
        }
        let has_repeats = match self.runs[..] {
            [Run::List(list)] => list.entry_count > list.document_count,
            _ => self.runs.len() > 1,
        };
        if has_repeats {
            remove_repeats(output);
        }
    }

    /// Sets the bits of the documents. The first bit stands for `first_ordinal`, a multiple of 64.
    pub fn add_to_bitset(&self, first_ordinal: u32, words: &mut [u64], scratch: &mut Scratch) {
        for run in &self.runs {
            run.add_to_bitset(first_ordinal, words, &mut scratch.decoded);
        }
    }

    /// Sets `scratch.marks` to whether each of the ascending `ordinals` is a member. Many short runs
    /// are united in a bitset first, so that the ordinals are read once for all of them.
    pub fn mark_members(&self, ordinals: &[u32], scratch: &mut Scratch) {
        scratch.clear_marks(ordinals.len());
        let (Some(&first), Some(&last)) = (ordinals.first(), ordinals.last()) else { return };
        let word_count = (last / 64 - first / 64) as usize + 1;
        let is_short = |run: &&Run<'_>| match run {
            Run::List(list) => {
                !list.is_bitmap() && list.estimate_entries(ordinals) < ordinals.len() as u64 / 2
            }
            _ => run.count_documents() < ordinals.len() as u64 / 2,
        };
        let mut short_count = 0;
        if self.runs.len() >= MIN_UNITED_RUNS && word_count < ordinals.len() * 8 {
            short_count = self.runs.iter().rev().take_while(is_short).count();
            short_count *= usize::from(short_count >= MIN_UNITED_RUNS);
        }
        let (long, short) = self.runs.split_at(self.runs.len() - short_count);
        if long.len() > 1 && ordinals.len() <= MAX_PREFETCHED_LENGTH {
            long.iter().for_each(|run| run.prefetch_samples(ordinals));
            long.iter().for_each(|run| run.prefetch_entries(ordinals));
        }
        long.iter().for_each(|run| run.mark_members(ordinals, 1, scratch));
        if !short.is_empty() {
            let Scratch { marks, decoded, words, .. } = scratch;
            words.clear();
            words.resize(word_count, 0);
            short.iter().for_each(|run| run.add_to_bitset(first / 64 * 64, words, decoded));
            mark_set_bits((words, first / 64 * 64), ordinals, marks, 1);
        }
    }

    /// Keeps the ascending `ordinals` whose membership equals `is_member`.
    pub fn retain_members(&self, is_member: bool, ordinals: &mut Vec<u32>, scratch: &mut Scratch) {
        if is_member || !self.is_empty() {
            self.mark_members(ordinals, scratch);
            retain_marked(ordinals, &scratch.marks, is_member);
        }
    }

    /// Appends bytes that determine the documents within the segment's text section.
    pub fn append_description(&self, output: &mut Vec<u8>) {
        output.extend(self.runs.len().to_le_bytes());
        for &run in &self.runs {
            match run {
                Run::List(list) => output.extend((!list.get_id()).to_le_bytes()),
                Run::Scalars(scalars) => {
                    // No other run begins with a length of zero.
                    output.extend(0_usize.to_le_bytes());
                    scalars.append_description(output);
                }
                Run::Array(_) | Run::Posting(_) | Run::Roaring(..) => {
                    let mut ordinals = Vec::new();
                    run.append_ordinals(0..u32::MAX, &mut ordinals);
                    output.extend(ordinals.len().to_le_bytes());
                    output.extend(ordinals.iter().flat_map(|ordinal| ordinal.to_le_bytes()));
                }
            }
        }
    }
}

#[inline]
pub(crate) fn sort_ordinals(ordinals: &mut Vec<u32>) {
    if !try_sort_with_vectors(ordinals) {
        radix_sort_by_key(ordinals, |&ordinal| ordinal);
    }
}

/// Sorts `ordinals`, of which those before `start` and the others each ascend.
pub(crate) fn merge_halves(ordinals: &mut Vec<u32>, start: usize, scratch: &mut Scratch) {
    let (left, right) = ordinals.split_at(start);
    if !left.is_empty() && !right.is_empty() {
        let (long, short) = if left.len() > right.len() { (left, right) } else { (right, left) };
        scratch.merged.clear();
        merge_sorted(long, short, &mut scratch.merged);
        std::mem::swap(ordinals, &mut scratch.merged);
    }
}
