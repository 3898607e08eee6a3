//! Chooses the lanes of a segment and writes its row table.

use foldhash::HashMap;
use itertools::Itertools;

use super::lane::{EXCEPTION, LaneCoding, LaneLayout};
use super::{MAX_LANE_COUNT, MAX_WORD_COUNT, PAGE_LENGTH, RowTableLayout};
use crate::Settings;
use crate::columns::layout::{FIRST_VALUE_CODE, MISSING_CODE};
use crate::columns::write::{Entries, Output};

/// The forward arrays of a smaller segment stay in the CPU cache.
const MIN_DOCUMENT_COUNT: u32 = 1024;
/// A lane has at most 15 bits, and at most one entry for this many documents.
const MAX_ENTRY_COUNT: u32 = (1 << 14) - 1;
const MIN_DOCUMENTS_PER_ENTRY: u32 = 4;
/// A lane is ordered if at most one in this many documents has several values.
const MIN_DOCUMENTS_PER_EXCEPTION: usize = 32;

/// What the encoder knows about a column.
pub(in crate::segment::columns) struct LaneSource<'a> {
    pub path: &'a str,
    pub entries: &'a Entries,
    /// For each code, the number of entries with smaller codes.
    pub cumulative_counts: &'a [u32],
    pub numeric_count: u32,
    /// The largest number of values with one sort key.
    pub max_tie_count: u32,
}

enum Coding {
    Ordered { boundaries: Option<Vec<u32>>, max_tie_distance: u32 },
    Sets { ranges: Vec<u32>, codes: Vec<u32> },
}

struct LaneBuilder {
    /// Smaller is more useful: sort keys, then shallow paths, then numbers, which change often and
    /// should share their pages.
    rank: (bool, usize, bool),
    path: String,
    entry_count: u32,
    coding: Coding,
    lane_codes: Vec<u16>,
}

pub(in crate::segment::columns) struct RowTableBuilder<'a> {
    /// `None` for a section without a row table.
    settings: Option<&'a Settings>,
    /// In ascending order of rank.
    lanes: Vec<LaneBuilder>,
    /// A column from this rank on gets no lane, because the table is full of better ones.
    excluded_rank: Option<(bool, usize, bool)>,
}

impl<'a> RowTableBuilder<'a> {
    pub fn new(settings: Option<&'a Settings>) -> Self {
        // No page of a price index is worth 8 bytes for each row.
        let settings = settings.filter(|settings| settings.price_list_format.is_none());
        Self { settings, lanes: Vec::new(), excluded_rank: None }
    }

    /// Returns a builder for later columns, which [`Self::append_part`] takes back.
    pub fn create_part(&self) -> Self {
        Self { lanes: Vec::new(), ..*self }
    }

    pub fn append_part(&mut self, part: Self) {
        part.lanes.into_iter().for_each(|lane| self.insert_lane(lane));
    }

    fn insert_lane(&mut self, lane: LaneBuilder) {
        self.lanes.insert(self.lanes.partition_point(|other| other.rank <= lane.rank), lane);
        self.lanes.truncate(MAX_LANE_COUNT);
        self.excluded_rank = self.lanes.get(MAX_LANE_COUNT - 1).map(|last| last.rank);
    }

    pub fn add_column(&mut self, source: LaneSource<'_>) {
        let LaneSource { path, entries, .. } = source;
        let value_count = source.cumulative_counts.len() as u32 - 1 - FIRST_VALUE_CODE;
        let is_useful =
            entries.document_count >= MIN_DOCUMENT_COUNT && !entries.is_sparse() && value_count > 0;
        let Some(settings) = self.settings.filter(|_| is_useful) else { return };
        let (is_sort_key, is_numeric) =
            (settings.is_sort_key(path), source.numeric_count > value_count / 2);
        let rank = (!is_sort_key, path.matches('.').count(), !is_numeric);
        if self.excluded_rank.is_some_and(|excluded| rank >= excluded) {
            return;
        }
        let max_entry_count = MAX_ENTRY_COUNT.min(entries.document_count / MIN_DOCUMENTS_PER_ENTRY);
        let mut exceptions = entries.iterate_rows().filter(|(_, codes)| codes.len() > 1);
        let is_identifier = value_count as usize > entries.row_count / 10 * 9;
        let lane = if entries.is_multi_valued()
            && exceptions.nth(entries.row_count / MIN_DOCUMENTS_PER_EXCEPTION).is_some()
        {
            encode_sets(entries, max_entry_count)
        } else if FIRST_VALUE_CODE + value_count <= max_entry_count {
            Some(encode_ordered(&source, None))
        } else if is_sort_key || (is_numeric && !is_identifier) {
            Some(encode_ordered(&source, Some(sample_boundaries(&source, max_entry_count))))
        } else {
            None
        };
        if let Some((entry_count, coding, lane_codes)) = lane {
            let lane = LaneBuilder { rank, path: path.to_owned(), entry_count, coding, lane_codes };
            self.insert_lane(lane);
        }
    }

    /// Puts each lane in the first word that has room for it.
    pub fn write(self, output: &mut Output) -> RowTableLayout {
        let mut words: [(u32, Vec<_>); MAX_WORD_COUNT] = Default::default();
        let mut table = RowTableLayout::default();
        for LaneBuilder { path, entry_count, coding, lane_codes, .. } in self.lanes {
            let coding = match coding {
                Coding::Ordered { boundaries, max_tie_distance } => LaneCoding::Ordered {
                    boundaries: boundaries.map(|codes| output.write_slice(&codes)),
                    max_tie_distance,
                },
                Coding::Sets { ranges, codes } => LaneCoding::Sets {
                    ranges: output.write_slice(&ranges),
                    codes: output.write_slice(&codes),
                },
            };
            let has_exceptions = lane_codes.contains(&(EXCEPTION as u16));
            let lane = LaneLayout {
                path,
                word: 0,
                shift: 0,
                entry_count,
                coding,
                has_exceptions,
                mixed_gap: Default::default(),
            };
            let width = lane.get_bit_width();
            if let Some(word) = words.iter().position(|(used, _)| used + width <= u64::BITS) {
                let shift = words[word].0;
                words[word].0 += width;
                words[word].1.push((shift, lane_codes));
                table.lanes.push(LaneLayout { word, shift, ..lane });
            }
        }
        for (_, lanes) in words.iter().filter(|(_, lanes)| !lanes.is_empty()) {
            output.append_bytes(&[0; 8][..output.get_offset().wrapping_neg() % 8]);
            table.word_offsets.push(output.get_offset());
            for start in (0..lanes[0].1.len()).step_by(PAGE_LENGTH) {
                let mut page = [0_u64; PAGE_LENGTH];
                for (shift, lane_codes) in lanes {
                    let rows = page.iter_mut().zip(&lane_codes[start..]);
                    rows.for_each(|(row, &code)| *row |= u64::from(code) << shift);
                }
                output.append_bytes(page.map(u64::to_le_bytes).as_flattened());
            }
        }
        table
    }
}

/// Returns the markers and evenly spaced quantiles, so that every frequent value is exact.
fn sample_boundaries(source: &LaneSource<'_>, max_count: u32) -> Vec<u32> {
    let (counts, sample_count) =
        (source.cumulative_counts, u64::from(max_count - FIRST_VALUE_CODE));
    let [start, end] = [FIRST_VALUE_CODE as usize, counts.len() - 1].map(|code| counts[code]);
    let quantiles = (0..sample_count).map(|index| {
        let rank = start + (u64::from(end - 1 - start) * index / (sample_count - 1)) as u32;
        counts.partition_point(|&count| count <= rank) as u32 - 1
    });
    (0..FIRST_VALUE_CODE).chain(quantiles.dedup()).collect()
}

fn encode_ordered(
    source: &LaneSource<'_>,
    boundaries: Option<Vec<u32>>,
) -> (u32, Coding, Vec<u16>) {
    let code_count = source.cumulative_counts.len() as u32 - 1;
    let mut index = 0;
    let code_map = Vec::from_iter((0..code_count).map(|code| {
        let is_boundary = boundaries.as_ref().is_none_or(|codes| codes.get(index) == Some(&code));
        index += usize::from(is_boundary);
        (2 * index - usize::from(is_boundary)) as u16
    }));
    let lane_codes = source.entries.iterate_rows().map(|(_, codes)| match *codes {
        [] => code_map[MISSING_CODE as usize],
        [code] => code_map[code as usize],
        _ => EXCEPTION as u16,
    });
    let coding = Coding::Ordered { boundaries, max_tie_distance: 2 * source.max_tie_count };
    (index as u32, coding, lane_codes.collect())
}

/// Returns `None` if there are more than `max_count` distinct sets.
fn encode_sets(entries: &Entries, max_count: u32) -> Option<(u32, Coding, Vec<u16>)> {
    let (mut indexes, mut lane_codes, mut total_length) = (HashMap::default(), Vec::new(), 0);
    for (_, codes) in entries.iterate_rows() {
        let next_index = indexes.len() as u16;
        lane_codes.push(*indexes.entry(codes).or_insert_with(|| {
            total_length += codes.len();
            next_index
        }));
        // A condition reads every set.
        if indexes.len() > max_count as usize || total_length > 2 * max_count as usize {
            return None;
        }
    }
    let (mut ranges, mut codes, mut code_map) = (vec![0], Vec::new(), vec![0; indexes.len()]);
    for (rank, (set, index)) in indexes.into_iter().sorted_unstable().enumerate() {
        codes.extend_from_slice(set);
        ranges.push(codes.len() as u32);
        code_map[usize::from(index)] = 2 * rank as u16 + 1;
    }
    lane_codes.iter_mut().for_each(|code| *code = code_map[usize::from(*code)]);
    Some((code_map.len() as u32, Coding::Sets { ranges, codes }, lane_codes))
}
