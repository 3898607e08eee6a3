//! Tests documents against an Elias-Fano list without decoding it.

use super::elias_fano::{DropSetBits, EliasFano, MAX_LOW_BITS, SAMPLE_INTERVAL};
use crate::encoding::{prefetch_line, prefetch_u64};
use crate::kernels::{self, WINDOW_BITS, read_bits, read_window};

/// The entries of a probe are prefetched this many probes ahead, and its sample twice as many.
const PREFETCH_DISTANCE: usize = 16;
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

impl EliasFano<'_> {
    #[inline(always)]
    pub fn prefetch_sample(&self, ordinal: u32) {
        prefetch_u64(self.bytes, self.get_sample_bit(ordinal.min(self.last_ordinal)) / 8);
    }

    #[inline(always)]
    pub fn prefetch_entries(&self, ordinal: u32) {
        let ordinal = ordinal.min(self.last_ordinal);
        let (index, unary_bit) = self.read_sample(ordinal);
        let index = index + (ordinal >> self.low_bits) % SAMPLE_INTERVAL * 5 / 4;
        prefetch_u64(self.bytes, unary_bit / 8);
        prefetch_line(self.bytes, (self.get_low_bit(index) / 8).wrapping_sub(4));
        prefetch_line(self.bytes, self.get_low_bit(index) / 8 + 12);
    }

    /// Calls `visit` with an index into the ascending `ordinals`, the index of that document's first
    /// entry, and its number of entries, which may be zero.
    #[inline]
    pub fn probe_ordinals(&self, ordinals: &[u32], visit: impl FnMut(usize, u32, u32)) {
        #[cfg(target_arch = "x86_64")]
        if crate::instruction_set::InstructionSet::Avx2.is_available() {
            // SAFETY: the processor has the features that the function enables.
            return unsafe { self.probe_with_bmi2(ordinals, visit) };
        }
        self.probe_with(ordinals, visit, kernels::drop_set_bits)
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "bmi1,bmi2,popcnt")]
    fn probe_with_bmi2(&self, ordinals: &[u32], visit: impl FnMut(usize, u32, u32)) {
        self.probe_with(ordinals, visit, |word, count| kernels::bmi2::drop_set_bits(word, count))
    }

    /// Compares all low bits of a bucket at once, without a branch that depends on the result.
    #[inline(always)]
    pub fn probe_with(
        &self,
        ordinals: &[u32],
        mut visit: impl FnMut(usize, u32, u32),
        drop_set_bits: impl DropSetBits,
    ) {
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
        let prefetched = if is_sparse { ordinals } else { &[] };
        prefetched
            .iter()
            .take(2 * PREFETCH_DISTANCE)
            .for_each(|&first| list.prefetch_sample(first));
        prefetched.iter().take(PREFETCH_DISTANCE).for_each(|&first| list.prefetch_entries(first));
        for (candidate, &ordinal) in ordinals.iter().enumerate() {
            if let Some(&later) = prefetched.get(candidate + PREFETCH_DISTANCE) {
                list.prefetch_entries(later);
                if let Some(&later) = prefetched.get(candidate + 2 * PREFETCH_DISTANCE) {
                    list.prefetch_sample(later);
                }
            }
            if ordinal > list.last_ordinal {
                break;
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
            visit(candidate, index, count);
        }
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
