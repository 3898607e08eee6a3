//! What one search keeps for the effective prices of one segment. Each part is loaded once the
//! search has read enough documents to repay it.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use lockstep_codec::marks::gather_bits;
use lockstep_codec::row_kernels::{count_set_bits, visit_set_bits};

use super::NetCandidates;
use super::net_estimates::NetEstimates;
use crate::SegmentView;
use crate::columns::rows::{LaneFactors, create_mask};
use crate::price_lists::{Contract, Interval, NetPart};

/// Probing the net rows for this many documents costs as much as a bitset of the net candidates.
const MAX_PROBED_COUNT: usize = 2048;
/// Reading this many exact net prices costs as much as arranging the estimates of all.
const MAX_UNESTIMATED_COUNT: usize = 1024;
/// Matching this many documents by their values costs as much as matching the entries of the lanes.
const MAX_MATCHED_COUNT: usize = 256;
/// A larger segment lives long enough for each list to use its [`LaneFactors`] again.
const MIN_STABLE_DOCUMENT_COUNT: u32 = 1 << 16;

pub(crate) struct SegmentPrices {
    pub(in crate::segment::columns) contract: Arc<Contract>,
    /// Whether the settings give the attribute a column.
    pub(super) has_column: bool,
    candidates: OnceLock<Vec<Arc<NetCandidates>>>,
    candidate_bits: OnceLock<Vec<u64>>,
    probed_count: AtomicUsize,
    net_estimates: OnceLock<NetEstimates>,
    estimated_count: AtomicUsize,
    lane_factors: OnceLock<Option<Arc<LaneFactors>>>,
    matched_count: AtomicUsize,
}

impl SegmentPrices {
    pub fn new(contract: Arc<Contract>, has_column: bool) -> Self {
        Self {
            contract,
            has_column,
            candidates: OnceLock::new(),
            candidate_bits: OnceLock::new(),
            probed_count: 0.into(),
            net_estimates: OnceLock::new(),
            estimated_count: 0.into(),
            lane_factors: OnceLock::new(),
            matched_count: 0.into(),
        }
    }

    pub fn get_attribute(&self) -> &str {
        &self.contract.get_format().attribute
    }

    /// Raises a corruption unless the net prices of the document are those of their stored rows.
    pub fn verify_net_prices(&self, segment: &SegmentView, ordinal: u32) {
        self.contract.verify_net_prices(segment.get_price_section(), ordinal);
    }

    pub(super) fn has_net_rows(&self) -> bool {
        !self.contract.get_net_parts().is_empty()
    }

    fn get_candidates(&self, segment: &SegmentView) -> &[Arc<NetCandidates>] {
        let cache = &segment.columns().caches.net_candidates;
        let find_candidates = |NetPart { rows, .. }: &NetPart| {
            cache.get_or_compute(segment.document_count(), rows.get_net_hash(), || {
                let candidates = NetCandidates::new(segment, rows);
                let byte_count = candidates.count_bytes();
                (Arc::new(candidates), byte_count)
            })
        };
        self.candidates
            .get_or_init(|| self.contract.get_net_parts().iter().map(find_candidates).collect())
    }

    /// Returns an upper bound on the length of [`Self::list_net_candidates`].
    pub(super) fn count_net_candidates(&self, segment: &SegmentView, prices: Interval) -> usize {
        self.get_candidates(segment).iter().map(|it| it.count_ordinals(prices)).sum()
    }

    /// Returns ascending documents that satisfy `predicate`, among them all with a net row whose
    /// price is in `prices`.
    pub(super) fn list_net_candidates(
        &self,
        segment: &SegmentView,
        prices: Interval,
        predicate: impl Fn(u32) -> bool,
    ) -> Vec<u32> {
        let mut ordinals = Vec::new();
        self.get_candidates(segment)
            .iter()
            .for_each(|it| it.append_ordinals(prices, &mut ordinals));
        ordinals.retain(|&ordinal| predicate(ordinal));
        ordinals.sort_unstable();
        ordinals.dedup();
        ordinals
    }

    /// Returns a bitset that has every document with a net row, unless probing the rows for
    /// `document_count` more documents is cheaper.
    pub(super) fn find_candidate_bits(
        &self,
        segment: &SegmentView,
        document_count: usize,
    ) -> Option<&[u64]> {
        let probed_count = self.probed_count.fetch_add(document_count, Relaxed) + document_count;
        let create_bits = || {
            let mut words =
                vec![0; (segment.document_count() as usize).next_multiple_of(1 << 16) / 64];
            self.get_candidates(segment).iter().for_each(|it| it.set_bits(&mut words));
            words
        };
        (probed_count > MAX_PROBED_COUNT && self.has_net_rows())
            .then(|| &self.candidate_bits.get_or_init(create_bits)[..])
    }

    /// The bitset of [`Self::find_candidate_bits`], if it exists.
    pub(super) fn get_candidate_bits(&self) -> Option<&[u64]> {
        self.candidate_bits.get().map(Vec::as_slice)
    }

    /// Returns the part of `mask` that has every one of its `ordinals` with a net row, and few others.
    pub(super) fn mark_net_candidates(
        &self,
        segment: &SegmentView,
        ordinals: &[u32],
        mask: &[u64],
    ) -> Vec<u64> {
        if let Some(words) = self.find_candidate_bits(segment, count_set_bits(mask)) {
            let mut marks = gather_bits(words, ordinals);
            marks.iter_mut().zip(mask).for_each(|(marks, mask)| *marks &= mask);
            return marks;
        }
        let (mut marks, mut rows) = (vec![0; mask.len()], Vec::new());
        if self.has_net_rows() {
            visit_set_bits(mask, |row| rows.push(row));
            let probed = Vec::from_iter(rows.iter().map(|&row| ordinals[row]));
            self.contract.visit_net_prices(segment.get_price_section(), &probed, |index, _| {
                marks[rows[index] / 64] |= 1 << (rows[index] % 64)
            });
        }
        marks
    }

    /// Calls `visit` with the ascending index of each of `ordinals` that has a net row, and of few others.
    pub(super) fn visit_net_candidates(
        &self,
        segment: &SegmentView,
        ordinals: &[u32],
        visit: impl FnMut(usize),
    ) {
        visit_set_bits(
            &self.mark_net_candidates(segment, ordinals, &create_mask(ordinals.len())),
            visit,
        );
    }

    /// Returns `None` if reading the exact prices of `candidate_count` more net candidates is cheaper.
    pub(super) fn find_net_estimates(
        &self,
        segment: &SegmentView,
        candidate_count: usize,
    ) -> Option<&NetEstimates> {
        let estimated_count =
            self.estimated_count.fetch_add(candidate_count, Relaxed) + candidate_count;
        let bits = self.get_candidate_bits().filter(|_| estimated_count > MAX_UNESTIMATED_COUNT)?;
        let create_estimates =
            || NetEstimates::new(segment, &self.contract, self.get_candidates(segment), bits);
        Some(self.net_estimates.get_or_init(create_estimates))
    }

    /// Returns `None` if a group attribute has no lane, or if matching `document_count` more
    /// documents by their values is cheaper.
    pub(super) fn find_lane_factors(
        &self,
        segment: &SegmentView,
        document_count: usize,
    ) -> Option<&LaneFactors> {
        if let Some(factors) = self.lane_factors.get() {
            return factors.as_deref();
        }
        let matched_count = self.matched_count.fetch_add(document_count, Relaxed) + document_count;
        let is_stable = segment.document_count() >= MIN_STABLE_DOCUMENT_COUNT;
        if matched_count <= MAX_MATCHED_COUNT && !is_stable {
            return None;
        }
        self.lane_factors.get_or_init(|| LaneFactors::find(segment, &self.contract)).as_deref()
    }
}
