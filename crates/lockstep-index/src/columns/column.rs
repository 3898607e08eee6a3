//! The column section format and its zero-copy reader.
//!
//! A section holds the arrays of every column, then a postcard directory of [`ColumnLayout`]s,
//! then the directory's offset as a `u64`.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use croaring::{BitmapView, Portable};
use serde::{Deserialize, Serialize};

use super::anchor::AnchorStore;
use super::encode::EncodedColumn;
use super::forward::{ForwardArray, ForwardLayout};
use super::packed::{PackedLayout, find_partition_point, read_u64};
use super::rank_directory::RankDirectory;
use super::string_table::LazyStringTable;
use super::{ColumnValue, Number, ValueKey};
use crate::Blob;

/// The forward array's code for a document without the field. Its posting is empty.
pub(super) const MISSING_CODE: u32 = 0;
/// The field exists, but its value cannot be compared: an object, or `null` inside an array.
pub(crate) const OTHER_CODE: u32 = 1;
pub(crate) const NULL_CODE: u32 = 2;
/// `""`, `[]` or `{}`.
pub(crate) const EMPTY_CODE: u32 = 3;
/// Codes from this one on denote [`ColumnValue`]s in ascending order.
pub(super) const FIRST_VALUE_CODE: u32 = 4;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct DictionaryLayout {
    pub value_count: u32,
    /// How many values are numbers or numeric strings.
    pub numeric_count: u32,
    /// Offset of one `u64` per numeric value.
    pub numbers_offset: usize,
    pub residuals: PackedLayout,
    pub texts_offset: usize,
    /// Two ranges per value: the normalized text, and the original text if it differs.
    pub text_ranges: PackedLayout,
    /// The codes of numeric strings in lexicographic order.
    pub numeric_strings: PackedLayout,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct PostingsLayout {
    /// For each code, the total length of the postings of smaller codes.
    pub cumulative_counts: PackedLayout,
    /// A code has either a range of `lists` or a serialized bitmap.
    pub list_ranges: PackedLayout,
    pub lists: PackedLayout,
    pub bitmap_ranges: PackedLayout,
    pub bitmaps_offset: usize,
}

/// An uncompressed bitset of the documents whose code is in `OTHER_CODE..end_code`.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct QuantileLayout {
    pub end_code: u32,
    pub offset: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ColumnLayout {
    /// The exclusive upper bound of ordinals.
    pub document_count: u32,
    pub dictionary: DictionaryLayout,
    pub forward: ForwardLayout,
    pub postings: PostingsLayout,
    pub quantiles: Vec<QuantileLayout>,
}

/// The columns of one segment, by dotted field path.
pub struct Columns {
    pub(super) columns: BTreeMap<String, Column>,
    pub(super) anchors: AnchorStore,
}

impl Columns {
    /// Opens a section whose checksum the caller has verified.
    pub fn open(section: Blob) -> io::Result<Self> {
        let layouts: Vec<(String, usize, ColumnLayout)> = section
            .split_last_chunk()
            .and_then(|(body, offset)| body.get(u64::from_le_bytes(*offset) as usize..))
            .and_then(|directory| postcard::from_bytes(directory).ok())
            .ok_or_else(|| {
                io::Error::new(io::ErrorKind::InvalidData, "invalid column directory")
            })?;
        let open_column = |(index, (path, offset, layout))| {
            (
                path,
                Column {
                    section: section.slice(offset..),
                    layout,
                    index,
                    row_directory: None,
                    string_table: LazyStringTable::default(),
                },
            )
        };
        Ok(Self {
            columns: layouts.into_iter().enumerate().map(open_column).collect(),
            anchors: AnchorStore::default(),
        })
    }
}

/// Returns the section that [`Columns::open`] reads.
pub(super) fn assemble_section(columns: Vec<(&str, EncodedColumn)>) -> Vec<u8> {
    let capacity = columns
        .iter()
        .map(|(path, column)| path.len() + column.bytes.len() + size_of::<ColumnLayout>());
    let mut section = Vec::with_capacity(capacity.sum());
    let mut layouts = Vec::with_capacity(columns.len());
    for (path, EncodedColumn { bytes, layout }) in columns {
        layouts.push((path, section.len(), layout));
        section.extend_from_slice(&bytes);
    }
    let offset = section.len() as u64;
    let mut section = postcard::to_extend(&layouts, section).expect("a Vec accepts every write");
    section.extend_from_slice(&offset.to_le_bytes());
    section
}

pub(crate) struct Column {
    pub(super) section: Blob,
    pub(super) layout: ColumnLayout,
    /// The position in the section's directory.
    pub(super) index: usize,
    /// The ordinals of the rows of a sparse forward array, if a layer has the same ones.
    pub(super) row_directory: Option<Arc<RankDirectory>>,
    pub(super) string_table: LazyStringTable,
}

/// The dictionary.
impl Column {
    /// The exclusive upper bound of codes.
    pub fn get_code_count(&self) -> u32 {
        FIRST_VALUE_CODE + self.layout.dictionary.value_count
    }

    fn get_first_string_code(&self) -> u32 {
        FIRST_VALUE_CODE + self.layout.dictionary.numeric_count
    }

    #[inline]
    pub(super) fn get_number(&self, code: u32) -> Number {
        let dictionary = &self.layout.dictionary;
        let index = (code - FIRST_VALUE_CODE) as usize;
        Number {
            ordered_bits: read_u64(&self.section, dictionary.numbers_offset + index * 8),
            residual: dictionary.residuals.open(&self.section).get(index) as i16,
        }
    }

    #[inline]
    fn get_text(&self, index: usize) -> &str {
        let dictionary = &self.layout.dictionary;
        let range = dictionary.text_ranges.open(&self.section).get_range(index);
        let bytes = &self.section[dictionary.texts_offset..][range];
        // SAFETY: the encoder wrote a whole `str` at this range, and the section is checksummed.
        unsafe { std::str::from_utf8_unchecked(bytes) }
    }

    #[inline]
    pub fn get_normalized(&self, code: u32) -> &str {
        self.get_text((code - FIRST_VALUE_CODE) as usize * 2)
    }

    #[inline]
    pub fn get_key(&self, code: u32) -> ValueKey<'_> {
        if code < self.get_first_string_code() {
            ValueKey::Number(self.get_number(code))
        } else {
            ValueKey::String(self.get_normalized(code))
        }
    }

    pub fn get_value(&self, code: u32) -> ColumnValue<'_> {
        let normalized = self.get_normalized(code);
        let original = self.get_text((code - FIRST_VALUE_CODE) as usize * 2 + 1);
        let original = if original.is_empty() { normalized } else { original };
        ColumnValue { key: self.get_key(code), normalized, original }
    }

    /// The codes of numbers and numeric strings.
    pub fn get_numeric_codes(&self) -> Range<u32> {
        FIRST_VALUE_CODE..self.get_first_string_code()
    }

    /// The codes of non-numeric strings.
    pub fn get_string_codes(&self) -> Range<u32> {
        self.get_first_string_code()..self.get_code_count()
    }

    /// Returns the numeric codes for which the monotonic function `compare` returns `Equal`.
    pub fn find_numbers(&self, compare: impl Fn(Number) -> Ordering) -> Range<u32> {
        find_equal_range(self.get_numeric_codes(), |code| compare(self.get_number(code)))
    }

    /// Like [`Self::find_numbers`], for non-numeric strings.
    pub fn find_strings(&self, compare: impl Fn(&str) -> Ordering) -> Range<u32> {
        find_equal_range(self.get_string_codes(), |code| compare(self.get_normalized(code)))
    }

    /// Like [`Self::find_strings`], for the text of numeric strings.
    pub fn find_numeric_strings(
        &self,
        compare: impl Fn(&str) -> Ordering,
    ) -> impl Iterator<Item = u32> {
        let layout = self.layout.dictionary.numeric_strings;
        let codes = layout.open(&self.section);
        let get_code = move |index: u32| codes.get(index as usize) as u32;
        let indexes = 0..layout.length as u32;
        find_equal_range(indexes, |index| compare(self.get_normalized(get_code(index))))
            .map(get_code)
    }

    /// Returns the codes of every spelling of `value`.
    pub(super) fn find_value(&self, value: ColumnValue<'_>) -> Range<u32> {
        find_equal_range(FIRST_VALUE_CODE..self.get_code_count(), |code| {
            self.get_value(code).get_identity().cmp(&value.get_identity())
        })
    }
}

fn find_equal_range(range: Range<u32>, compare: impl Fn(u32) -> Ordering) -> Range<u32> {
    let start = find_partition_point(range.clone(), |index| compare(index).is_lt());
    // Most ranges have at most one element, which saves the second binary search.
    let end = (start..start + 2)
        .find(|&index| index == range.end || compare(index).is_gt())
        .unwrap_or_else(|| find_partition_point(start..range.end, |index| compare(index).is_le()));
    start..end
}

/// The postings.
impl Column {
    /// The total length of the postings of `codes`.
    #[inline]
    pub fn count_postings(&self, codes: Range<u32>) -> usize {
        let counts = self.layout.postings.cumulative_counts.open(&self.section);
        counts.get(codes.end as usize) - counts.get(codes.start as usize)
    }

    /// Iterates over the postings of `codes` that are stored as lists, in code order.
    #[inline]
    pub(super) fn iterate_lists(&self, codes: Range<u32>) -> impl ExactSizeIterator<Item = u32> {
        let ranges = self.layout.postings.list_ranges.open(&self.section);
        let lists = self.layout.postings.lists.open(&self.section);
        (ranges.get(codes.start as usize)..ranges.get(codes.end as usize))
            .map(move |index| lists.get(index) as u32)
    }

    /// Iterates over the postings of `codes` that are stored as bitmaps, in code order.
    pub(super) fn iterate_bitmaps(
        &self,
        mut codes: Range<u32>,
    ) -> impl Iterator<Item = BitmapView<'_>> {
        let ranges = self.layout.postings.bitmap_ranges.open(&self.section);
        let bitmaps = &self.section[self.layout.postings.bitmaps_offset..];
        std::iter::from_fn(move || {
            let offset = ranges.get(codes.start as usize);
            if offset == ranges.get(codes.end as usize) {
                return None;
            }
            let code =
                find_partition_point(codes.clone(), |code| ranges.get(code as usize + 1) == offset);
            codes.start = code + 1;
            let bytes = &bitmaps[ranges.get_range(code as usize)];
            // SAFETY: the encoder serialized a bitmap at this range, and the section is checksummed.
            Some(unsafe { BitmapView::deserialize::<Portable>(bytes) })
        })
    }

    #[inline]
    pub(super) fn open_forward(&self) -> ForwardArray<'_> {
        self.layout.forward.open(&self.section, self.row_directory.as_deref())
    }
}
