//! The documents of a catalog's segment that have a net row in one list, in 4 bytes each.
//!
//! They include deleted documents and the documents of deleted rows, so they derive from immutable
//! bytes alone, and no update of either index invalidates them.

use std::ops::RangeInclusive;

use crate::SegmentView;
use crate::price_lists::Interval;
use crate::segment::prices::ListRows;

const PAGE_BITS: u32 = u16::BITS;
/// The lookups of this many keys overlap their cache misses.
const PREFETCH_BATCH_LENGTH: usize = 64;
/// A price code has 6 bits of exponent from this one on, and 10 bits of mantissa.
const MIN_CODED_PRICE: f64 = 1.0 / 65536.0;
const PRICE_CODE_SHIFT: u32 = f64::MANTISSA_DIGITS - 1 - 10;

/// Never descends as `price` ascends.
pub(super) fn encode_price(price: f64) -> u16 {
    let distance = price.max(MIN_CODED_PRICE).to_bits() - MIN_CODED_PRICE.to_bits();
    (distance >> PRICE_CODE_SHIFT).min(u16::MAX.into()) as u16
}

pub(in crate::segment::columns) struct NetCandidates {
    /// The position of the first entry of each page of ordinals, and the number of entries.
    page_starts: Vec<u32>,
    /// The low bits of each entry's ordinal, in no order within its page.
    low_bits: Vec<u16>,
    price_codes: Vec<u16>,
}

/// Calls `visit` with the ordinal and the position of each pair with equal prefixes. It reads the
/// smaller side, and probes the other.
fn visit_pairs(segment: &SegmentView, rows: &ListRows, mut visit: impl FnMut(u32, usize)) {
    if (segment.document_count() as usize) < rows.get_net_count() {
        for ordinal in 0..segment.document_count() {
            let prefix = segment.get_price_section().get_prefix(ordinal);
            rows.find_prefix(rows.locate_bucket(prefix), prefix).for_each(|it| visit(ordinal, it));
        }
        return;
    }
    let (store, count) = (&segment.documents.reader, rows.get_net_count());
    let get_hash = |position| u64::from(rows.get_prefix(position)) << 32;
    for start in (0..count).step_by(PREFETCH_BATCH_LENGTH) {
        let positions = start..count.min(start + PREFETCH_BATCH_LENGTH);
        store.prefetch_candidates(positions.clone().map(get_hash));
        for position in positions {
            store.find_candidates(get_hash(position)).for_each(|ordinal| visit(ordinal, position));
        }
    }
}

impl NetCandidates {
    pub(super) fn new(segment: &SegmentView, rows: &ListRows) -> Self {
        let (section, mut pairs) = (segment.get_price_section(), Vec::new());
        visit_pairs(segment, rows, |ordinal, position| pairs.push((ordinal, position as u32)));
        let mut entries = Vec::with_capacity(pairs.len());
        let mut page_starts = vec![0; (segment.document_count() >> PAGE_BITS) as usize + 2];
        for (index, &(ordinal, position)) in pairs.iter().enumerate() {
            pairs
                .get(index + PREFETCH_BATCH_LENGTH)
                .inspect(|later| section.prefetch_check(later.0));
            let entry = rows.get_net_entry(position as usize);
            if entry.key.check == section.get_check(ordinal) {
                entries.push((ordinal, encode_price(entry.price)));
                page_starts[(ordinal >> PAGE_BITS) as usize + 1] += 1;
            }
        }
        (1..page_starts.len()).for_each(|page| page_starts[page] += page_starts[page - 1]);
        let mut ends = page_starts.clone();
        let [mut low_bits, mut price_codes] = [(); 2].map(|()| vec![0; entries.len()]);
        for (ordinal, price_code) in entries {
            let end = &mut ends[(ordinal >> PAGE_BITS) as usize];
            (low_bits[*end as usize], price_codes[*end as usize]) = (ordinal as u16, price_code);
            *end += 1;
        }
        Self { page_starts, low_bits, price_codes }
    }

    pub(super) fn count_bytes(&self) -> usize {
        4 * (self.page_starts.len() + self.low_bits.len())
    }

    /// Iterates over the first ordinal, the low bits and the price codes of each page.
    fn iterate_pages(&self) -> impl Iterator<Item = (u32, &[u16], &[u16])> {
        (0..).zip(self.page_starts.windows(2)).map(|(page, bounds)| {
            let positions = bounds[0] as usize..bounds[1] as usize;
            (page << PAGE_BITS, &self.low_bits[positions.clone()], &self.price_codes[positions])
        })
    }

    /// Calls `visit` with the ordinal and the price code of each entry.
    #[inline]
    pub(super) fn visit_entries(&self, mut visit: impl FnMut(u32, u16)) {
        for (first, low_bits, codes) in self.iterate_pages() {
            low_bits
                .iter()
                .zip(codes)
                .for_each(|(&bits, &code)| visit(first | u32::from(bits), code));
        }
    }

    /// `words` has a bit for each ordinal of every page.
    pub(super) fn set_bits(&self, words: &mut [u64]) {
        let pages = words.as_chunks_mut::<{ (1 << PAGE_BITS) / 64 }>().0;
        for ((_, low_bits, _), words) in self.iterate_pages().zip(pages) {
            low_bits.iter().for_each(|&bits| words[usize::from(bits / 64)] |= 1 << (bits % 64));
        }
    }

    fn encode_interval(prices: Interval) -> RangeInclusive<u16> {
        encode_price(prices.low)..=encode_price(prices.high)
    }

    /// Returns the number of ordinals that [`Self::append_ordinals`] appends.
    pub(super) fn count_ordinals(&self, prices: Interval) -> usize {
        let (low, high) = Self::encode_interval(prices).into_inner();
        let count_chunk = |codes: &[u16]| -> u16 {
            codes.iter().map(|&code| u16::from((low <= code) & (code <= high))).sum()
        };
        self.price_codes.chunks(1 << 15).map(|codes| usize::from(count_chunk(codes))).sum()
    }

    /// Appends the documents whose net price may be in `prices`, in no particular order.
    pub(super) fn append_ordinals(&self, prices: Interval, output: &mut Vec<u32>) {
        const CHUNK_LENGTH: usize = 32;
        let (low, high) = Self::encode_interval(prices).into_inner();
        let is_match = |code: u16| (low <= code) & (code <= high);
        for (first, low_bits, codes) in self.iterate_pages() {
            for (low_bits, codes) in low_bits.chunks(CHUNK_LENGTH).zip(codes.chunks(CHUNK_LENGTH)) {
                // Without a branch for each code, the test of a chunk is vectorized.
                if codes.iter().fold(false, |has_match, &code| has_match | is_match(code)) {
                    let matches = low_bits.iter().zip(codes).filter(|(_, code)| is_match(**code));
                    output.extend(matches.map(|(&bits, _)| first | u32::from(bits)));
                }
            }
        }
    }
}
