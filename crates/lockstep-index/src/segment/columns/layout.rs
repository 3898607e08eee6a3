//! The format of a column section.
//!
//! A section is one *table* and its row table, followed by a [`SectionLayout`] and that value's
//! offset as a `u64`. A table is a sequence of columns, each followed by its record (path, offset
//! and [`ColumnLayout`]), and two directories of record offsets in path order. Nothing is decoded
//! until it is used, so a table may have millions of columns.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::rows::RowTableLayout;
use lockstep_codec::packed::PackedLayout;

/// The forward array's code for a document without the field. Its posting is empty.
pub(super) const MISSING_CODE: u32 = 0;
/// The field exists, but its value cannot be compared: an object in an array, or `null` in one.
pub(crate) const OTHER_CODE: u32 = 1;
/// A non-empty object that lies in no array. It is the only element of its path.
pub(crate) const OBJECT_CODE: u32 = 2;
pub(crate) const NULL_CODE: u32 = 3;
/// `[]` or `{}`.
pub(crate) const EMPTY_CONTAINER_CODE: u32 = 4;
/// A string that is empty or all whitespace.
pub(crate) const BLANK_CODE: u32 = 5;
/// Such a string in an array.
pub(crate) const BLANK_ELEMENT_CODE: u32 = 6;
/// Codes from this one on denote values in ascending order. The smaller ones are *markers*.
pub(crate) const FIRST_VALUE_CODE: u32 = 7;

/// The documents' table, and those of the elements directly in them, also have the values of all
/// elements further in. A deeper table has only its own, so that no value is stored more than thrice.
pub(crate) const FLATTENED_TABLE_DEPTH: usize = 2;

/// Returns the path of the element column that has the dotted keys beside the arrays at `path`.
pub(crate) fn format_dotted_keys_path(path: &str) -> String {
    format!("{path}.\0")
}

pub(crate) fn is_dotted_keys_path(column_path: &str) -> bool {
    column_path.ends_with(".\0")
}

/// The table of such dotted keys has no element columns, because the enclosing table has the same
/// elements. Returns the path of its value column that refers to those of the column `column_path`.
pub(crate) fn format_references_path(column_path: &str) -> String {
    format!("\0{column_path}")
}

/// Returns the string in such a column that refers to the element with `key`.
pub(crate) fn format_element_reference(key: &str) -> String {
    format!("x{:032x}", twox_hash::XxHash3_128::oneshot(key.as_bytes()))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ColumnKind {
    /// The scalars at a path.
    Values,
    /// The objects in the arrays at a path. Each distinct one has a code, which is its ordinal in
    /// the column's own table.
    Elements,
}

impl ColumnKind {
    pub(super) const ALL: [Self; 2] = [Self::Values, Self::Elements];
}

#[derive(Serialize, Deserialize)]
pub(super) struct SectionLayout {
    pub table: TableLayout,
    pub rows: RowTableLayout,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct TableLayout {
    /// The exclusive upper bound of ordinals.
    pub document_count: u32,
    /// By [`ColumnKind`].
    pub directories: [PackedLayout; 2],
}

/// Its offsets are relative to the start of the column.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ColumnLayout {
    pub document_count: u32,
    pub dictionary: DictionaryLayout,
    pub forward: ForwardLayout,
    pub postings: PostingsLayout,
    pub quantiles: Vec<QuantileLayout>,
    pub elements: Option<TableLayout>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct DictionaryLayout {
    pub value_count: u32,
    /// How many values are numbers or numeric strings. Each has a `u64` at the column's start.
    pub numeric_count: u32,
    pub residuals: PackedLayout,
    pub texts_offset: usize,
    /// Two ranges per value: the normalized text, and the original text if it differs.
    pub text_ranges: PackedLayout,
    /// The codes of numeric strings in lexicographic order.
    pub numeric_strings: PackedLayout,
    pub timestamps: Option<TimestampLayout>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TimestampLayout {
    /// From the first timestamp to the last.
    pub codes: Range<u32>,
    /// Whether one spells its date and time otherwise than its normalized text does.
    pub has_offsets: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ForwardLayout {
    /// The ordinal of each row of a sparse column. In a dense column, rows are ordinals.
    pub row_ordinals: Option<PackedLayout>,
    pub slots: PackedLayout,
    /// The overflow array and the bit width of span lengths of a multi-valued column.
    pub spans: Option<(PackedLayout, usize)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct PostingsLayout {
    /// For each code, the total length of the postings of smaller codes.
    pub cumulative_counts: PackedLayout,
    /// The postings that have no bitmap, concatenated.
    pub lists: PackedLayout,
    pub bitmaps: Option<BitmapsLayout>,
}

/// The long postings, as serialized roaring bitmaps.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct BitmapsLayout {
    pub codes: PackedLayout,
    /// For each of `codes`, the total length of the earlier bitmaps' postings.
    pub cumulative_counts: PackedLayout,
    pub byte_ranges: PackedLayout,
}

/// An uncompressed bitset of the documents whose code is in `OTHER_CODE..end_code`.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct QuantileLayout {
    pub end_code: u32,
    pub offset: usize,
}
