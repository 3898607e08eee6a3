//! The approximate net price of each net candidate of one search, by ordinal.

use std::sync::Arc;

use lockstep_codec::bitsets::contains_bit;
use lockstep_codec::row_kernels::visit_set_bits;

use super::NetCandidates;
use super::net_candidates::encode_price;
use crate::SegmentView;
use crate::price_lists::{Contract, Interval};

/// The code of a document whose effective price may be another than that of its candidate.
const UNKNOWN_CODE: u16 = u16::MAX;

pub(super) struct NetEstimates {
    /// For each 64 documents, the bits of the candidates and the number of earlier ones.
    words: Vec<(u64, u32)>,
    price_codes: Vec<u16>,
}

impl NetEstimates {
    /// `candidates` are those of each net part of `contract`, and `candidate_bits` is their union.
    pub fn new(
        segment: &SegmentView,
        contract: &Contract,
        candidates: &[Arc<NetCandidates>],
        candidate_bits: &[u64],
    ) -> Self {
        let mut count = 0;
        let words = candidate_bits.iter().map(|&word| {
            count += word.count_ones();
            (word, count - word.count_ones())
        });
        let words = words.collect();
        let mut estimates = Self { words, price_codes: vec![0; count as usize] };
        for (part, candidates) in contract.get_net_parts().iter().zip(candidates) {
            let is_decisive = !contract.factors.has_earlier_row(part.list_position);
            candidates.visit_entries(|ordinal, price_code| {
                let rank = estimates.find_rank(ordinal);
                let code = &mut estimates.price_codes[rank];
                let is_known = is_decisive && *code == 0 && price_code != 0;
                *code = if is_known { price_code } else { UNKNOWN_CODE };
            });
        }
        for prefix in contract.get_net_parts().iter().flat_map(|it| it.iterate_deleted_prefixes()) {
            let ordinals = segment.documents.reader.find_candidates(u64::from(prefix) << 32);
            for ordinal in ordinals.filter(|&ordinal| contains_bit(candidate_bits, ordinal)) {
                let rank = estimates.find_rank(ordinal);
                estimates.price_codes[rank] = UNKNOWN_CODE;
            }
        }
        estimates
    }

    #[inline]
    fn find_rank(&self, ordinal: u32) -> usize {
        let (word, rank) = self.words[ordinal as usize / 64];
        (rank + (word & ((1 << (ordinal % 64)) - 1)).count_ones()) as usize
    }

    /// Clears the bit in `undecided` of each of `ordinals` that it decides, and sets it in `matches`
    /// if the price is strictly inside `prices`. Every row of `undecided` must be a candidate.
    pub fn decide_rows(
        &self,
        prices: Interval,
        ordinals: &[u32],
        undecided: &mut [u64],
        matches: &mut [u64],
    ) {
        let (low, high) = (encode_price(prices.low), encode_price(prices.high));
        for ((undecided, matches), ordinals) in
            undecided.iter_mut().zip(matches).zip(ordinals.chunks(64))
        {
            visit_set_bits(&[*undecided], |row| {
                let code = self.price_codes[self.find_rank(ordinals[row])];
                *matches |= u64::from((low < code) & (code < high)) << row;
                *undecided ^=
                    u64::from((code != low) & (code != high) & (code != UNKNOWN_CODE)) << row;
            });
        }
    }
}
