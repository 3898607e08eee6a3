//! The *lane codes* of one field in the row table.
//!
//! An odd lane code is exact: `2 * i + 1` denotes entry `i` of the lane's coding. An even one is
//! not, and the field's columns have the document's values. So every future value has a lane code,
//! and an update renumbers nothing.

use std::sync::OnceLock;

use lockstep_codec::packed::{PackedLayout, find_partition_point};
use serde::{Deserialize, Serialize};

use crate::SegmentView;
use crate::columns::layout::FIRST_VALUE_CODE;
use crate::columns::{Column, ColumnKind, ColumnOverlay, ColumnValue, Columns, Number};

/// The lane code that says nothing about a document's values.
pub(super) const EXCEPTION: u32 = 0;

#[derive(Serialize, Deserialize)]
pub(super) struct LaneLayout {
    pub path: String,
    pub word: usize,
    pub shift: u32,
    pub entry_count: u32,
    pub coding: LaneCoding,
    pub has_exceptions: bool,
    /// The even code between the numbers and the strings, which may stand for either.
    #[serde(skip)]
    pub mixed_gap: OnceLock<u32>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum LaneCoding {
    /// For one value per document. The entries are ascending codes of the segment's column, and
    /// `2 * i` denotes the values between entries `i - 1` and `i`.
    Ordered {
        /// All markers and a sample of the values, or `None` for every code.
        boundaries: Option<PackedLayout>,
        /// The largest distance between the lane codes of two values with one sort key.
        max_tie_distance: u32,
    },
    /// The entries are the distinct sets of codes, in lexicographic order.
    Sets { ranges: PackedLayout, codes: PackedLayout },
}

impl LaneLayout {
    pub fn get_bit_width(&self) -> u32 {
        (2 * self.entry_count).ilog2() + 1
    }
}

/// A bit for each lane of a segment.
#[derive(Clone, Copy, Default)]
pub(crate) struct LaneSet(u32);

impl LaneSet {
    /// Adds the lane of `path`, if it has one.
    pub fn add_path(&mut self, segment: &SegmentView, path: &str) {
        let index = segment.columns().rows.lanes.iter().position(|lane| lane.path == path);
        self.0 |= index.map_or(0, |index| 1 << index);
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn unite_with(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn iterate(self) -> impl Iterator<Item = usize> {
        let remainders =
            std::iter::successors(Some(self.0), |bits| Some(bits & bits.wrapping_sub(1)));
        remainders.take_while(|&bits| bits != 0).map(|bits| bits.trailing_zeros() as usize)
    }

    pub(super) fn select_word(self, segment: &SegmentView, word: usize) -> Self {
        self.iterate().filter(|&lane| segment.columns().rows.lanes[lane].word == word).collect()
    }
}

impl FromIterator<usize> for LaneSet {
    fn from_iter<T: IntoIterator<Item = usize>>(indexes: T) -> Self {
        Self(indexes.into_iter().fold(0, |bits, index| bits | 1 << index))
    }
}

#[derive(Clone, Copy)]
pub(in crate::segment::columns) struct Lane<'a> {
    pub index: usize,
    pub(super) layout: &'a LaneLayout,
    columns: &'a Columns,
    /// Whether a row may have an even code, and whether it may have [`EXCEPTION`].
    pub(super) has_inexact_rows: bool,
    pub has_exceptions: bool,
    /// Unless it is empty, a histogram counts the ranges between these numbers instead of the values.
    pub bounds: &'a [Number],
}

impl<'a> Lane<'a> {
    pub fn find(columns: &'a Columns, overlay: &ColumnOverlay, path: &str) -> Option<Self> {
        let index = columns.rows.lanes.iter().position(|lane| lane.path == path)?;
        Some(Self::open(columns, overlay, index))
    }

    pub(super) fn open(columns: &'a Columns, overlay: &ColumnOverlay, index: usize) -> Self {
        let mut lane = Self::new(columns, index);
        lane.has_inexact_rows |= overlay.rows.inexact_lanes >> index & 1 == 1;
        lane.has_exceptions |= overlay.rows.exception_lanes >> index & 1 == 1;
        lane
    }

    /// Returns the lane as it is before any update.
    pub(super) fn new(columns: &'a Columns, index: usize) -> Self {
        let layout = &columns.rows.lanes[index];
        let has_exceptions = layout.has_exceptions;
        let lane =
            Self { index, layout, columns, has_inexact_rows: false, has_exceptions, bounds: &[] };
        Self { has_inexact_rows: has_exceptions || lane.is_sampled(), ..lane }
    }

    /// Returns `None` for a lane without an order.
    pub fn with_bounds(self, bounds: &'a [Number]) -> Option<Self> {
        self.get_max_tie_distance().map(|_| Self { bounds, ..self })
    }

    pub fn get_word(&self) -> usize {
        self.layout.word
    }

    /// Whether some values of the segment's column have no exact code.
    pub fn is_sampled(&self) -> bool {
        matches!(self.layout.coding, LaneCoding::Ordered { boundaries: Some(_), .. })
    }

    /// The exclusive upper bound of lane codes.
    pub(super) fn get_code_count(&self) -> u32 {
        2 * self.layout.entry_count + 1
    }

    pub(super) fn get_field_mask(&self) -> u64 {
        ((1 << self.layout.get_bit_width()) - 1) << self.layout.shift
    }

    /// Returns the function from a row to its lane code.
    #[inline]
    pub(super) fn create_extractor(&self) -> impl Fn(u64) -> u32 + Copy + use<> {
        let (field, shift) = (self.get_field_mask(), self.layout.shift);
        move |row| ((row & field) >> shift) as u32
    }

    /// Returns `None` for a lane without an order.
    pub(super) fn get_max_tie_distance(&self) -> Option<u32> {
        let LaneCoding::Ordered { max_tie_distance, .. } = self.layout.coding else { return None };
        Some(max_tie_distance)
    }

    /// Smaller lane codes denote no value, or are [`EXCEPTION`].
    pub(super) fn get_first_value_code(&self) -> u32 {
        self.get_max_tie_distance().map_or(EXCEPTION + 1, |_| 2 * FIRST_VALUE_CODE)
    }

    /// Iterates over the column's codes in entry `index`.
    #[inline]
    pub(super) fn iterate_entry(&self, index: u32) -> impl Iterator<Item = u32> + use<'a> {
        let (positions, array) = match self.layout.coding {
            LaneCoding::Ordered { boundaries, .. } => {
                (index as usize..index as usize + 1, boundaries)
            }
            LaneCoding::Sets { ranges, codes } => {
                (ranges.open(&self.columns.section).get_range(index as usize), Some(codes))
            }
        };
        let array = array.map(|array| array.open(&self.columns.section));
        positions.map(move |position| array.map_or(position, |array| array.get(position)) as u32)
    }

    pub(super) fn get_boundary(&self, index: u32) -> u32 {
        self.iterate_entry(index).next().expect("an ordered entry has one code")
    }

    /// Returns the even lane code that precedes the boundaries from `code` on.
    pub(super) fn find_gap(&self, code: u32) -> u32 {
        if !self.is_sampled() {
            return 2 * code;
        }
        2 * find_partition_point(0..self.layout.entry_count, |index| {
            self.get_boundary(index) < code
        })
    }

    pub(super) fn get_column(&self) -> Column<'a> {
        let column = self.columns.get_table().find_column(ColumnKind::Values, &self.layout.path);
        column.expect("a lane has a column")
    }

    pub(super) fn get_mixed_gap(&self) -> u32 {
        *self
            .layout
            .mixed_gap
            .get_or_init(|| self.find_gap(self.get_column().get_string_codes().start))
    }

    /// Returns the lane code of a single value in an ordered lane over `column`.
    pub(super) fn encode_value(&self, column: &Column, value: ColumnValue<'_>) -> u32 {
        let get_value = |index| column.get_value(self.get_boundary(index));
        let indexes = FIRST_VALUE_CODE..self.layout.entry_count;
        let index = find_partition_point(indexes.clone(), |index| get_value(index) < value);
        2 * index + u32::from(index < indexes.end && get_value(index) == value)
    }

    /// Returns the lane code of ascending `codes` in a lane of sets.
    pub(super) fn encode_set(&self, codes: &[u32]) -> u32 {
        let compare = |index| self.iterate_entry(index).cmp(codes.iter().copied());
        let index =
            find_partition_point(0..self.layout.entry_count, |index| compare(index).is_lt());
        let is_known = index < self.layout.entry_count && compare(index).is_eq();
        if is_known { 2 * index + 1 } else { EXCEPTION }
    }
}
