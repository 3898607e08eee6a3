//! The zero-copy reader of one column. Every read is checked, so corrupt bytes cause a panic at
//! worst.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::ops::{Deref, Range};
use std::sync::Arc;
use std::time::{Duration, Instant};

use croaring::{Bitmap, Portable};

use super::column_cache::MatchingDocuments;
use super::forward::ForwardArray;
use super::layout::{ColumnKind, ColumnLayout, FIRST_VALUE_CODE, TimestampLayout};
use super::table::ColumnRecord;
use super::value::decode_text;
use super::{CacheKey, CodeSet, ColumnValue, Columns, Number, Table, ValueKey};
use crate::cache::estimate_bitmap_bytes;
use crate::rank_directory::RankDirectory;
use lockstep_codec::encoding::prefetch_line;
use lockstep_codec::packed::{find_partition_point, read_u64};

#[derive(Clone)]
pub(super) enum RecordHandle<'a> {
    Borrowed(&'a ColumnRecord),
    Owned(Arc<ColumnRecord>),
}

impl Deref for RecordHandle<'_> {
    type Target = ColumnRecord;

    #[inline]
    fn deref(&self) -> &ColumnRecord {
        match self {
            Self::Borrowed(record) => record,
            Self::Owned(record) => record,
        }
    }
}

#[derive(Clone)]
pub(crate) struct Column<'a> {
    pub(super) owner: &'a Columns,
    /// From the start of the column to the end of its section.
    pub(super) bytes: &'a [u8],
    pub(super) record: RecordHandle<'a>,
    /// The ordinals of the rows of a sparse forward array, if a layer has the same ones.
    pub(super) row_directory: Option<&'a RankDirectory>,
}

impl<'a> Table<'a> {
    pub fn find_column(&self, kind: ColumnKind, path: &str) -> Option<Column<'a>> {
        if let (ColumnKind::Values, Some(records)) = (kind, self.decoded_records) {
            return Some(Column::new(self.owner, RecordHandle::Borrowed(records.get(path)?)));
        }
        let (index, found_path) = self.iterate_paths(kind, path).next()?;
        (found_path == path).then(|| self.get_column(kind, index))
    }

    pub(super) fn get_column(&self, kind: ColumnKind, index: u32) -> Column<'a> {
        Column::new(self.owner, RecordHandle::Owned(Arc::new(self.decode_record(kind, index))))
    }
}

/// The dictionary.
impl<'a> Column<'a> {
    pub(super) fn new(owner: &'a Columns, record: RecordHandle<'a>) -> Self {
        Self { owner, bytes: &owner.section[record.offset..], record, row_directory: None }
    }

    #[inline]
    pub(super) fn layout(&self) -> &ColumnLayout {
        &self.record.layout
    }

    /// Returns the table of a column of elements.
    pub fn get_element_table(&self) -> Table<'a> {
        Table::new(self.owner, self.layout().elements.expect("the column holds elements"))
    }

    /// The exclusive upper bound of codes.
    pub fn get_code_count(&self) -> u32 {
        FIRST_VALUE_CODE + self.layout().dictionary.value_count
    }

    fn get_first_string_code(&self) -> u32 {
        FIRST_VALUE_CODE + self.layout().dictionary.numeric_count
    }

    #[inline]
    pub fn get_number(&self, code: u32) -> Number {
        let index = (code - FIRST_VALUE_CODE) as usize;
        Number {
            ordered_bits: read_u64(self.bytes, index * 8),
            residual: self.layout().dictionary.residuals.open(self.bytes).get(index) as i16,
        }
    }

    #[inline]
    fn get_text_bytes(&self, index: usize) -> &'a [u8] {
        let dictionary = &self.layout().dictionary;
        let range = dictionary.text_ranges.open(self.bytes).get_range(index);
        &self.bytes[dictionary.texts_offset..][range]
    }

    #[inline]
    fn get_text(&self, index: usize) -> &'a str {
        decode_text(self.get_text_bytes(index))
    }

    /// Returns the normalized text, and the original text if it differs.
    #[inline]
    pub(super) fn get_texts(&self, code: u32) -> [&'a [u8]; 2] {
        let dictionary = &self.layout().dictionary;
        let (offsets, index) =
            (dictionary.text_ranges.open(self.bytes), (code - FIRST_VALUE_CODE) as usize * 2);
        let [start, middle, end] =
            [0, 1, 2].map(|step| dictionary.texts_offset + offsets.get(index + step));
        [&self.bytes[start..middle], &self.bytes[middle..end]]
    }

    #[inline]
    pub fn get_normalized_bytes(&self, code: u32) -> &'a [u8] {
        self.get_text_bytes((code - FIRST_VALUE_CODE) as usize * 2)
    }

    #[inline]
    pub fn get_normalized(&self, code: u32) -> &'a str {
        self.get_text((code - FIRST_VALUE_CODE) as usize * 2)
    }

    /// Like [`Self::get_normalized`], but a timestamp keeps its offset.
    pub fn get_written_text(&self, code: u32) -> Cow<'a, str> {
        self.get_value(code).get_written_text()
    }

    pub fn get_timestamps(&self) -> Option<&TimestampLayout> {
        self.layout().dictionary.timestamps.as_ref()
    }

    #[inline]
    pub fn get_key(&self, code: u32) -> ValueKey<'a> {
        if code < self.get_first_string_code() {
            ValueKey::Number(self.get_number(code))
        } else {
            ValueKey::String(self.get_normalized(code))
        }
    }

    #[inline]
    pub fn get_value(&self, code: u32) -> ColumnValue<'a> {
        let normalized = self.get_normalized(code);
        let original = self.get_text((code - FIRST_VALUE_CODE) as usize * 2 + 1);
        let original = if original.is_empty() { normalized } else { original };
        let key = if code < self.get_first_string_code() {
            ValueKey::Number(self.get_number(code))
        } else {
            ValueKey::String(normalized)
        };
        ColumnValue { key, normalized, original }
    }

    /// Starts loading the numbers and the texts of `codes`.
    pub(super) fn prefetch_values(&self, codes: &[u32]) {
        let dictionary = &self.layout().dictionary;
        let (offsets, texts) = (dictionary.text_ranges.open(self.bytes), dictionary.texts_offset);
        let indexes = codes.iter().map(|code| (code - FIRST_VALUE_CODE) as usize);
        for index in indexes.clone() {
            prefetch_line(self.bytes, index.min(dictionary.numeric_count as usize) * 8);
            offsets.prefetch(index * 2);
        }
        indexes.for_each(|index| prefetch_line(self.bytes, texts + offsets.get(index * 2)));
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
    pub fn find_strings(&self, compare: impl Fn(&[u8]) -> Ordering) -> Range<u32> {
        find_equal_range(self.get_string_codes(), |code| compare(self.get_normalized_bytes(code)))
    }

    /// Like [`Self::find_strings`], for the text of numeric strings. The codes have no order.
    pub fn find_numeric_strings(
        &self,
        compare: impl Fn(&[u8]) -> Ordering,
    ) -> impl Iterator<Item = u32> {
        let layout = self.layout().dictionary.numeric_strings;
        let codes = layout.open(self.bytes);
        let get_code = move |index: u32| codes.get(index as usize) as u32;
        let indexes = 0..layout.length as u32;
        find_equal_range(indexes, |index| compare(self.get_normalized_bytes(get_code(index))))
            .map(get_code)
    }

    /// Returns the codes of every spelling of `value`.
    pub(super) fn find_value(&self, value: ColumnValue<'_>) -> Range<u32> {
        find_equal_range(FIRST_VALUE_CODE..self.get_code_count(), |code| {
            self.get_value(code).get_identity().cmp(&value.get_identity())
        })
    }

    /// Iterates in ascending order over the codes whose normalized text has a match. `find_end`
    /// returns the end of the earliest match, which must not be empty. It reads all texts as one
    /// string, which is ten times as fast as one call for each.
    pub fn search_texts(
        &self,
        find_end: impl Fn(&[u8]) -> Option<usize>,
    ) -> impl Iterator<Item = u32> {
        let dictionary = &self.layout().dictionary;
        let (offsets, end) = (dictionary.text_ranges.open(self.bytes), dictionary.value_count);
        let get_offset = move |index: u32| offsets.get(index as usize * 2);
        let texts = &self.bytes[dictionary.texts_offset..][..get_offset(end)];
        let mut start = 0;
        std::iter::from_fn(move || {
            loop {
                let match_end = get_offset(start) + find_end(&texts[get_offset(start)..])?;
                let mut step = 1;
                while start + step < end && get_offset(start + step) < match_end {
                    step *= 2;
                }
                let indexes = start + step / 2..end.min(start + step);
                let index = find_partition_point(indexes, |next| get_offset(next + 1) < match_end);
                start = index + 1;
                if find_end(self.get_normalized_bytes(FIRST_VALUE_CODE + index)).is_some() {
                    return Some(FIRST_VALUE_CODE + index);
                }
            }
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

/// The postings of a range of codes.
pub(super) struct Postings {
    /// Positions in the concatenated lists.
    pub lists: Range<usize>,
    /// Indexes of bitmaps.
    pub bitmaps: Range<u32>,
}

/// The postings and the forward array.
impl<'a> Column<'a> {
    /// The total length of the postings of `codes`.
    #[inline]
    pub fn count_postings(&self, codes: Range<u32>) -> usize {
        let counts = self.layout().postings.cumulative_counts.open(self.bytes);
        counts.get(codes.end as usize) - counts.get(codes.start as usize)
    }

    pub(super) fn find_postings(&self, codes: Range<u32>) -> Postings {
        let [start, end] = [codes.start, codes.end].map(|bound| {
            let Some(bitmaps) = self.layout().postings.bitmaps else {
                return (self.count_postings(0..bound), 0);
            };
            let bitmap_codes = bitmaps.codes.open(self.bytes);
            let index = find_partition_point(0..bitmaps.codes.length as u32, |index| {
                bitmap_codes.get(index as usize) < bound as usize
            });
            let skipped_count = bitmaps.cumulative_counts.open(self.bytes).get(index as usize);
            (self.count_postings(0..bound) - skipped_count, index)
        });
        Postings { lists: start.0..end.0, bitmaps: start.1..end.1 }
    }

    #[inline]
    pub(super) fn iterate_lists(&self, positions: Range<usize>) -> impl Iterator<Item = u32> {
        let lists = self.layout().postings.lists.open(self.bytes);
        positions.map(move |position| lists.get(position) as u32)
    }

    pub(super) fn get_bitmap_bytes(&self, index: u32) -> &'a [u8] {
        let layout = self.layout().postings.bitmaps.expect("the column has bitmaps");
        &self.bytes[layout.byte_ranges.open(self.bytes).get_range(index as usize)]
    }

    #[inline]
    pub(super) fn open_forward(&self) -> ForwardArray<'a> {
        self.layout().forward.open(self.bytes, self.row_directory)
    }

    /// Returns the codes of the condition `key`. `resolve` returns `None` if it was canceled.
    pub fn get_cached_codes(
        &self,
        key: CacheKey,
        resolve: impl FnOnce() -> Option<CodeSet>,
    ) -> Arc<CodeSet> {
        let (caches, cache_key) = (&self.owner.caches, (self.record.offset, key));
        caches.code_sets.get(&cache_key).unwrap_or_else(|| {
            let start_time = Instant::now();
            let Some(codes) = resolve() else { return Arc::default() };
            let codes = Arc::new(codes.with_key(key));
            let (byte_count, saved_time) = (codes.count_bytes(), start_time.elapsed());
            caches.code_sets.insert(
                caches.document_count,
                cache_key,
                &codes,
                byte_count,
                saved_time,
            );
            codes
        })
    }

    /// Returns the document count of each code of this column of an element table, among the
    /// elements that satisfy the condition `key`.
    pub(super) fn get_cached_counts(
        &self,
        key: CacheKey,
        count: impl FnOnce() -> Vec<(u32, u32)>,
    ) -> Arc<[(u32, u32)]> {
        let (caches, key) = (&self.owner.caches, (self.record.offset, key));
        caches.element_counts.get_or_compute(caches.document_count, key, || (count().into(), 0))
    }

    /// Copies and validates a bitmap, because the library's views trust their bytes.
    pub(super) fn get_bitmap(&self, index: u32) -> Arc<Bitmap> {
        let caches = &self.owner.caches;
        caches.bitmaps.get_or_compute(caches.document_count, (self.record.offset, index), || {
            let bitmap = Bitmap::try_deserialize::<Portable>(self.get_bitmap_bytes(index));
            let bitmap = bitmap.expect("a posting is a valid bitmap");
            let byte_count = estimate_bitmap_bytes(&bitmap);
            (Arc::new(bitmap), byte_count)
        })
    }

    pub(super) fn find_cached_matches(&self, key: CacheKey) -> Option<Arc<MatchingDocuments>> {
        self.owner.caches.matches.get(&(self.record.offset, key))
    }

    pub(super) fn cache_matches(&self, key: CacheKey, bitmap: Arc<Bitmap>, saved_time: Duration) {
        let caches = &self.owner.caches;
        let matches = Arc::new(MatchingDocuments::new(bitmap, self.layout().document_count));
        let (key, byte_count) = ((self.record.offset, key), matches.count_bytes());
        caches.matches.insert(caches.document_count, key, &matches, byte_count, saved_time);
    }
}
