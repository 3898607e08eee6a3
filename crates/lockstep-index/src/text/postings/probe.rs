//! Tests documents against a posting list without decoding it.

use super::{DropSetBits, MAX_LOW_BITS, PostingList, SAMPLE_INTERVAL};
use crate::text::encoding::{prefetch_line, prefetch_u64};
use crate::text::kernels::{self, WINDOW_BITS, read_bits, read_window};

/// A probe expects its caller to have prefetched this many of its first ordinals.
pub const PREFETCHED_PROBE_COUNT: usize = 32;
/// A sample is prefetched this many probes before the occurrences that it locates.
const SAMPLE_LEAD: usize = 16;
/// In buckets per probe.
const MAX_UNPREFETCHED_GAP: usize = 32;

/// For each number of low bits, a word with the lowest bit of each array element set.
const ELEMENT_STARTS: [u64; MAX_LOW_BITS as usize + 1] = {
    let (mut words, mut bits) = ([0; MAX_LOW_BITS as usize + 1], 1);
    while bits < words.len() {
        words[bits] = (((1u128 << (64usize.div_ceil(bits) * bits)) - 1) / ((1 << bits) - 1)) as u64;
        bits += 1;
    }
    words
};

/// The occurrences of one probed document.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProbeMatch {
    /// Index into the probed ordinals.
    pub candidate: u32,
    /// The index of the first occurrence in the list.
    pub index: u32,
    pub count: u32,
}

impl PostingList<'_> {
    /// Starts loading what [`Self::prefetch_occurrences`] reads.
    #[inline(always)]
    pub fn prefetch_sample(&self, ordinal: u32) {
        prefetch_u64(self.bytes, self.get_sample_bit(ordinal.min(self.last_ordinal)) / 8);
    }

    /// Starts loading the occurrences near `ordinal`, and with `includes_slots` their slot indexes.
    #[inline(always)]
    pub fn prefetch_occurrences(&self, ordinal: u32, includes_slots: bool) {
        let ordinal = ordinal.min(self.last_ordinal);
        let (index, unary_bit) = self.read_sample(ordinal);
        let index = index + (ordinal >> self.low_bits) % SAMPLE_INTERVAL * 5 / 4;
        prefetch_u64(self.bytes, unary_bit / 8);
        prefetch_line(self.bytes, (self.get_low_bit(index) / 8).wrapping_sub(4));
        prefetch_line(self.bytes, self.get_low_bit(index) / 8 + 12);
        if includes_slots {
            prefetch_line(self.bytes, (self.get_slot_bit(index) / 8).wrapping_sub(4));
            prefetch_line(self.bytes, self.get_slot_bit(index) / 8 + 12);
        }
    }

    #[inline]
    pub fn prefetch_samples(&self, ordinals: &[u32]) {
        ordinals.iter().for_each(|&ordinal| self.prefetch_sample(ordinal));
    }

    #[inline]
    pub fn prefetch_probes(&self, ordinals: &[u32], includes_slots: bool) {
        ordinals.iter().for_each(|&ordinal| self.prefetch_occurrences(ordinal, includes_slots));
    }

    /// Writes a match for each of `ordinals` that occurs in the list, and returns their number.
    /// `matches` is at least as long as `ordinals`. With `includes_slots`, also prefetches the slot
    /// indexes of the matches.
    pub fn probe_ordinals(
        &self,
        ordinals: &[u32],
        includes_slots: bool,
        matches: &mut [ProbeMatch],
    ) -> usize {
        #[cfg(target_arch = "x86_64")]
        if kernels::bmi2::is_available() {
            // SAFETY: the processor has the features that the function enables.
            return unsafe { self.probe_with_bmi2(ordinals, includes_slots, matches) };
        }
        self.probe_with(ordinals, includes_slots, matches, kernels::drop_set_bits)
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "bmi1,bmi2,popcnt")]
    fn probe_with_bmi2(
        &self,
        ordinals: &[u32],
        includes_slots: bool,
        matches: &mut [ProbeMatch],
    ) -> usize {
        self.probe_with(ordinals, includes_slots, matches, |word, count| {
            kernels::bmi2::drop_set_bits(word, count)
        })
    }

    /// Compares all low bits of a bucket at once, without a branch that depends on the result.
    #[inline(always)]
    pub(super) fn probe_with(
        &self,
        ordinals: &[u32],
        includes_slots: bool,
        matches: &mut [ProbeMatch],
        drop_set_bits: impl DropSetBits,
    ) -> usize {
        let list = *self;
        let low_bits = u32::from(list.low_bits);
        let element_starts = ELEMENT_STARTS[low_bits as usize];
        let element_ends = element_starts << (low_bits - 1);
        // The hardware prefetcher follows probes that are close to each other.
        let span = ordinals
            .last()
            .zip(ordinals.first())
            .map_or(0, |(last, first)| last.wrapping_sub(*first));
        let is_sparse = (span >> low_bits) as usize > ordinals.len() * MAX_UNPREFETCHED_GAP;
        let later_ordinals =
            ordinals.get(PREFETCHED_PROBE_COUNT..).filter(|_| is_sparse).unwrap_or_default();
        later_ordinals.iter().take(SAMPLE_LEAD).for_each(|&ordinal| list.prefetch_sample(ordinal));
        let mut match_count = 0;
        for (candidate, &ordinal) in (0..).zip(ordinals) {
            if let Some(&later) = later_ordinals.get(candidate as usize) {
                list.prefetch_occurrences(later, includes_slots);
                if let Some(&later) = later_ordinals.get(candidate as usize + SAMPLE_LEAD) {
                    list.prefetch_sample(later);
                }
            }
            if ordinal > list.last_ordinal {
                continue;
            }
            let (sample_index, unary_bit) = list.read_sample(ordinal);
            let skipped_count = (ordinal >> low_bits) % SAMPLE_INTERVAL;
            // A set bit at the start of each bucket.
            let starts = drop_set_bits(!read_window(list.bytes, unary_bit) << 1 | 1, skipped_count);
            let (start, end) =
                (starts.trailing_zeros(), (starts & starts.wrapping_sub(1)).trailing_zeros());
            let bucket_bits = end.wrapping_sub(start + 1).wrapping_mul(low_bits);
            let (index, count) = if end <= WINDOW_BITS && bucket_bits <= WINDOW_BITS {
                let index = sample_index + start - skipped_count;
                let low = u64::from(ordinal & ((1 << low_bits) - 1));
                let differences = read_window(list.bytes, list.get_low_bit(index))
                    ^ low.wrapping_mul(element_starts);
                // The highest bit of an element tells whether it is equal to, or before, `low`.
                let nonzero =
                    (differences & !element_ends).wrapping_add(!element_ends) | differences;
                let equal = !nonzero & element_ends & ((1 << bucket_bits) - 1);
                let before = element_ends & !equal & equal.wrapping_sub(1);
                (index + before.count_ones(), equal.count_ones())
            } else {
                list.probe_large_bucket(ordinal, &drop_set_bits)
            };
            matches[match_count] = ProbeMatch { candidate, index, count };
            match_count += usize::from(count != 0);
        }
        match_count
    }

    /// Frequent in a catalog whose similar documents are adjacent.
    #[inline(always)]
    fn probe_large_bucket(&self, ordinal: u32, drop_set_bits: &impl DropSetBits) -> (u32, u32) {
        let (bucket, low) =
            (self.find_bucket(ordinal, drop_set_bits), ordinal & ((1 << self.low_bits) - 1));
        let index = self.search_bucket(bucket.clone(), low);
        let is_equal =
            |&index: &u32| read_bits(self.bytes, self.get_low_bit(index), self.low_bits) == low;
        (index, (index..bucket.end).take_while(is_equal).count() as u32)
    }
}
