//! Finds the factor row of a document, and bounds on its price, from its row alone.

use std::sync::Arc;

use indexmap::IndexSet;
use itertools::Itertools;
use smallvec::SmallVec;

use super::updates::gather_rows;
use super::{Lane, LaneSet, RowBlock};
use crate::SegmentView;
use crate::columns::layout::FIRST_VALUE_CODE;
use crate::price_lists::{Contract, FactorTable, Interval, RowRank, ValueIds};

/// The rank of a document with an inexact code in the lane of a group attribute.
const UNKNOWN_RANK: u32 = u32::MAX;
const MAX_GROUP_COUNT: usize = crate::PriceListFormat::MAX_GROUP_ATTRIBUTE_COUNT;
const MAX_COMBINATION_COUNT: usize = 1 << u16::BITS;

#[derive(Clone, Copy)]
struct EntryMatch {
    /// The first factor row that the values of the entry match by themselves.
    rank: u16,
    /// The entry's term of the index in `LaneFactors::combined_ranks`.
    combination: u16,
}

/// Those of a lane that changes no rank, and in which every document has the code 1.
const NEUTRAL_MATCHES: &[EntryMatch] = &[EntryMatch { rank: u16::MAX, combination: 0 }];

/// `lanes` has the matches of each lane's entries, and the code of a document in that lane.
#[inline(always)]
fn find_rank<'a>(
    lanes: impl Iterator<Item = (&'a [EntryMatch], u32)>,
    combined_ranks: &[u16],
) -> u32 {
    let (mut rank, mut combination, mut parity) = (u16::MAX, 0, 1);
    for (matches, code) in lanes {
        let entry = matches[(code as usize).saturating_sub(1) / 2];
        (rank, combination, parity) =
            (rank.min(entry.rank), combination + usize::from(entry.combination), parity & code);
    }
    if parity == 1 { rank.min(combined_ranks[combination]).into() } else { UNKNOWN_RANK }
}

/// The factor rows of one search, resolved to the entries of a segment's lanes.
pub(in crate::segment::columns) struct LaneFactors {
    /// The index of the lane of each group attribute that a row has, and the match of each entry.
    lanes: Vec<(usize, Vec<EntryMatch>)>,
    /// The first row for each combination of those values that rows combine with another.
    combined_ranks: Vec<u16>,
}

impl LaneSet {
    /// Adds the lane of `path`, and those of the group attributes if price lists replace it.
    pub fn add_priced_path(&mut self, segment: &SegmentView, path: &str) {
        self.add_path(segment, path);
        if let Some(prices) =
            segment.effective_prices.as_ref().filter(|it| it.get_attribute() == path)
        {
            iterate_group_paths(&prices.contract)
                .for_each(|(_, path)| self.add_path(segment, path));
        }
    }
}

/// Iterates over the position and the path of each group attribute that a factor row has.
pub(in crate::segment::columns) fn iterate_group_paths(
    contract: &Contract,
) -> impl Iterator<Item = (usize, &String)> {
    let paths = contract.get_format().group_attributes.iter().enumerate();
    paths.filter(|&(attribute, _)| contract.factors.reads_attribute(attribute))
}

impl LaneFactors {
    /// Returns `None` if a group attribute has no lane, or if the rows are too many.
    pub fn find(segment: &SegmentView, contract: &Contract) -> Option<Arc<Self>> {
        let (columns, table) = (segment.columns(), &contract.factors);
        let find_lane = |(attribute, path): (usize, &String)| {
            Some((attribute, Lane::find(columns, segment.overlay(), path)?))
        };
        let lanes: SmallVec<[_; 2]> =
            iterate_group_paths(contract).map(find_lane).collect::<Option<_>>()?;
        let cached =
            columns.caches.lane_factors.get_or_compute(segment.document_count(), table.key, || {
                let factors = Self::new(table, &lanes).map(Arc::new);
                let byte_count = factors.as_deref().map_or(0, Self::count_bytes);
                (Arc::new(factors), byte_count)
            });
        Option::clone(&cached)
    }

    fn new(table: &FactorTable, lanes: &[(usize, Lane<'_>)]) -> Option<Self> {
        u16::try_from(table.get_row_count()).ok()?;
        // The values of each combination of the lanes so far.
        let (mut combinations, mut matches_by_lane) = (vec![ValueIds::new()], Vec::new());
        for &(attribute, lane) in lanes {
            let (column, mut classes) = (lane.get_column(), IndexSet::from([ValueIds::new()]));
            let match_entry = |entry| {
                let mut ids = ValueIds::new();
                for value in
                    lane.iterate_entry(entry).filter_map(|code| column.find_comparable_value(code))
                {
                    table.append_ids(attribute, value, &mut ids);
                }
                let rank = table.find_row(&ids) as u16;
                ids.retain(|id| table.is_combined(*id));
                let class = if ids.is_empty() { 0 } else { classes.insert_full(ids).0 };
                EntryMatch { rank, combination: (class * combinations.len()) as u16 }
            };
            matches_by_lane
                .push((lane.index, (0..lane.layout.entry_count).map(match_entry).collect()));
            if classes.len() * combinations.len() > MAX_COMBINATION_COUNT {
                return None;
            }
            let pairs = classes.iter().cartesian_product(&combinations);
            combinations =
                pairs.map(|(ids, others)| ids.iter().chain(others).copied().collect()).collect();
        }
        let combined_ranks = combinations.iter().map(|ids| table.find_row(ids) as u16).collect();
        Some(Self { lanes: matches_by_lane, combined_ranks })
    }

    fn count_bytes(&self) -> usize {
        let lane_bytes: usize =
            self.lanes.iter().map(|(_, matches)| size_of_val(&matches[..])).sum();
        lane_bytes + size_of_val(&*self.combined_ranks)
    }

    /// Writes the factor row of each of `ordinals`, or `None` if its row does not tell.
    pub fn find_ranks(
        &self,
        segment: &SegmentView,
        ordinals: &[u32],
        ranks: &mut [Option<RowRank>],
    ) {
        let (mut words, mut extractors) =
            (<[Vec<u64>; super::MAX_WORD_COUNT]>::default(), SmallVec::<[_; 2]>::new());
        for lane in self.lanes.iter().map(|(index, _)| Lane::new(segment.columns(), *index)) {
            let word = lane.get_word();
            if words[word].is_empty() {
                let lanes = LaneSet::from_iter(self.lanes.iter().map(|(index, _)| *index));
                let lanes = (word, lanes.select_word(segment, word));
                gather_rows(segment, lanes, ordinals, 0..ordinals.len(), &mut words[word]);
            }
            extractors.push((word, lane.create_extractor()));
        }
        for (index, rank) in ranks[..ordinals.len()].iter_mut().enumerate() {
            let codes = extractors.iter().map(|(word, extract)| extract(words[*word][index]));
            let lanes = self.lanes.iter().map(|(_, matches)| &matches[..]).zip(codes);
            *rank = Some(find_rank(lanes, &self.combined_ranks)).filter(|&it| it != UNKNOWN_RANK);
        }
    }
}

/// The number of each entry of an ordered lane, after one element for the codes before the first.
/// It is NaN where an entry is no number or is negative.
pub(in crate::segment::columns) struct LaneNumbers(Vec<f64>);

impl LaneNumbers {
    /// Returns `None` if `lane` has no order.
    pub fn find(segment: &SegmentView, lane: Lane<'_>) -> Option<Arc<Self>> {
        lane.get_max_tie_distance()?;
        let cache = &segment.columns().caches.lane_numbers;
        Some(cache.get_or_compute(segment.document_count(), lane.index, || {
            let column = lane.get_column();
            let read_number = |code| {
                let number =
                    column.get_numeric_codes().contains(&code).then(|| column.get_number(code));
                number.map(|it| it.to_f64()).filter(|it| *it >= 0.0).unwrap_or(f64::NAN)
            };
            let entries = FIRST_VALUE_CODE..lane.layout.entry_count;
            let mut numbers = vec![f64::NAN; 1 + FIRST_VALUE_CODE as usize];
            numbers.extend(entries.map(|entry| read_number(lane.get_boundary(entry))));
            numbers.push(f64::NAN);
            let byte_count = size_of_val(&*numbers);
            (Arc::new(Self(numbers)), byte_count)
        }))
    }
}

/// Tests the products of stored prices and factors against an interval of effective prices.
pub(in crate::segment::columns) struct ProductTest<'a> {
    pub price_lane: usize,
    pub numbers: &'a LaneNumbers,
    pub lane_factors: &'a LaneFactors,
    pub factors: &'a [f64],
    /// The products that may match, and those that match for certain.
    pub possible: Interval,
    pub certain: Interval,
}

impl ProductTest<'_> {
    /// Clears the bit in `undecided` of each row that it decides, and sets it in `matches` if the
    /// row matches. No row of `undecided` may have a net price.
    pub fn decide_rows(&self, block: &RowBlock<'_>, undecided: &mut [u64], matches: &mut [u64]) {
        // A constant count keeps the loop over the lanes in registers.
        match self.lane_factors.lanes.len() {
            0 => self.decide_with_lanes::<0>(block, undecided, matches),
            1 => self.decide_with_lanes::<1>(block, undecided, matches),
            2 => self.decide_with_lanes::<2>(block, undecided, matches),
            3 => self.decide_with_lanes::<3>(block, undecided, matches),
            _ => self.decide_with_lanes::<MAX_GROUP_COUNT>(block, undecided, matches),
        }
    }

    /// `COUNT` is at least the number of group attributes.
    fn decide_with_lanes<const COUNT: usize>(
        &self,
        block: &RowBlock<'_>,
        undecided: &mut [u64],
        matches: &mut [u64],
    ) {
        let Self {
            numbers: LaneNumbers(numbers), lane_factors, factors, possible, certain, ..
        } = *self;
        let (numbers, combined_ranks) = (&numbers[..], &lane_factors.combined_ranks[..]);
        let get_lane = |position: usize| lane_factors.lanes.get(position);
        let tables: [_; COUNT] =
            std::array::from_fn(|it| get_lane(it).map_or(NEUTRAL_MATCHES, |it| &it.1));
        let words = undecided.iter_mut().zip(matches).zip(block.first_chunk..);
        for ((undecided, matches), chunk) in words.filter(|((undecided, _), _)| **undecided != 0) {
            let prices = block.get_column(self.price_lane).get_chunk(chunk);
            let groups: [_; COUNT] = std::array::from_fn(|position| {
                get_lane(position).map_or([1; 64], |it| block.get_column(it.0).get_chunk(chunk))
            });
            let (mut remaining, mut inside, mut outside) = (*undecided, 0, 0);
            while remaining != 0 {
                let (row, bit) = (
                    remaining.trailing_zeros() as usize % 64,
                    remaining & remaining.wrapping_neg(),
                );
                remaining ^= bit;
                let rank = find_rank(
                    (0..COUNT).map(|it| (tables[it], groups[it][row].into())),
                    combined_ranks,
                );
                let factor = factors.get(rank as usize).copied().unwrap_or(f64::NAN);
                let code = usize::from(prices[row]);
                // Every comparison with NaN is false, which leaves the row undecided.
                let (low, high) =
                    (numbers[code.div_ceil(2)] * factor, numbers[code / 2 + 1] * factor);
                inside |= bit * u64::from((low >= certain.low) & (high <= certain.high));
                outside |= bit * u64::from((high < possible.low) | (low > possible.high));
            }
            (*matches, *undecided) = (*matches | inside, *undecided & !(inside | outside));
        }
    }
}
