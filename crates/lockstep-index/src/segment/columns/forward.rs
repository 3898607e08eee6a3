//! The forward array of a column, which maps an ordinal to its codes.
//!
//! Each row has one fixed-width *slot*. In a single-valued column the slot is the code. A
//! multi-valued column stores *spans* of consecutive codes, because arrays such as model years or
//! sizes are often consecutive in sort order. A row's only span is in its slot. Otherwise the slot
//! has its lowest bit set and points into an overflow array, where that bit marks every span but
//! the row's last.

use std::ops::Range;

use super::layout::{ForwardLayout, MISSING_CODE};
use crate::rank_directory::RankDirectory;
use lockstep_codec::packed::{PackedArray, find_partition_point};

/// Ordinals are decoded from bitmaps in batches of this size.
pub(crate) const BATCH_SIZE: usize = 512;
/// The rows of this many ordinals of a sparse column are found before their slots are read.
const SPARSE_BATCH_SIZE: usize = 128;

impl ForwardLayout {
    pub fn is_sparse(&self) -> bool {
        self.row_ordinals.is_some()
    }

    pub fn get_row_count(&self) -> usize {
        self.slots.length
    }

    pub fn is_multi_valued(&self) -> bool {
        self.spans.is_some()
    }

    #[inline]
    pub fn open<'a>(
        &self,
        section: &'a [u8],
        row_directory: Option<&'a RankDirectory>,
    ) -> ForwardArray<'a> {
        ForwardArray {
            row_directory,
            row_count: self.slots.length as u32,
            row_ordinals: self.row_ordinals.map(|ordinals| ordinals.open(section)),
            slots: self.slots.open(section),
            spans: self.spans.map(|(overflow, length_bits)| (overflow.open(section), length_bits)),
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct ForwardArray<'a> {
    row_count: u32,
    row_ordinals: Option<PackedArray<'a>>,
    row_directory: Option<&'a RankDirectory>,
    slots: PackedArray<'a>,
    spans: Option<(PackedArray<'a>, usize)>,
}

impl<'a> ForwardArray<'a> {
    #[inline]
    pub fn is_multi_valued(self) -> bool {
        self.spans.is_some()
    }

    /// Iterates over the codes of `ordinal` in ascending order, or yields [`MISSING_CODE`].
    #[inline]
    pub fn iterate_codes(self, ordinal: u32) -> CodeIterator<'a> {
        let mut row = [ordinal];
        if let Some(row_ordinals) = self.row_ordinals {
            self.find_rows(row_ordinals, &[ordinal], &mut row);
        }
        self.decode_slot(self.get_slot(row[0]))
    }

    /// Calls `visit` with the ordinal and the slot of every row that has a code.
    #[inline]
    pub fn visit_rows(self, mut visit: impl FnMut(u32, usize)) {
        for row in 0..self.row_count as usize {
            let slot = self.slots.get(row);
            if slot != MISSING_CODE as usize {
                visit(self.row_ordinals.map_or(row, |ordinals| ordinals.get(row)) as u32, slot);
            }
        }
    }

    /// Like [`Self::visit_slots`] for at most [`BATCH_SIZE`] ordinals. The first spans of all rows
    /// are loading before the first is read.
    #[inline]
    pub fn visit_codes(self, ordinals: &[u32], mut visit: impl FnMut(usize, CodeIterator<'a>)) {
        let Some((overflow, _)) = self.spans else {
            return self.visit_slots(ordinals, |index, slot| visit(index, self.decode_slot(slot)));
        };
        let mut slots = [0; BATCH_SIZE];
        self.visit_slots(ordinals, |index, slot| {
            slots[index] = slot;
            overflow.prefetch((slot >> 1) * (slot & 1));
        });
        for (index, &slot) in slots[..ordinals.len()].iter().enumerate() {
            visit(index, self.decode_slot(slot));
        }
    }

    /// Calls `visit` with the position and the slot of each of `ordinals`, in order.
    #[inline]
    pub fn visit_slots(self, ordinals: &[u32], mut visit: impl FnMut(usize, usize)) {
        let Some(row_ordinals) = self.row_ordinals else {
            return self.slots.visit_elements(ordinals, visit);
        };
        let mut buffer = [0; SPARSE_BATCH_SIZE];
        for (batch, start) in
            ordinals.chunks(SPARSE_BATCH_SIZE).zip((0..).step_by(SPARSE_BATCH_SIZE))
        {
            let rows = &mut buffer[..batch.len()];
            self.find_rows(row_ordinals, batch, rows);
            for (position, &row) in (start..).zip(&*rows) {
                visit(position, self.get_slot(row));
            }
        }
    }

    #[inline]
    fn get_slot(self, row: u32) -> usize {
        if row < self.row_count { self.slots.get(row as usize) } else { MISSING_CODE as usize }
    }

    /// Writes the row of each of `ordinals` in a sparse column, or `row_count` if it has none.
    fn find_rows(self, row_ordinals: PackedArray<'_>, ordinals: &[u32], output: &mut [u32]) {
        if let Some(directory) = self.row_directory {
            for (row, &ordinal) in output.iter_mut().zip(ordinals) {
                *row = directory.find_rank(ordinal).unwrap_or(self.row_count);
                self.slots.prefetch(*row as usize);
            }
            return;
        }
        let get_ordinal = |row: u32| row_ordinals.get(row as usize) as u32;
        let (mut row, mut previous_ordinal) = (0, u32::MAX);
        for (found_row, &ordinal) in output.iter_mut().zip(ordinals) {
            let mut rows = 0..self.row_count;
            if std::mem::replace(&mut previous_ordinal, ordinal) < ordinal {
                // Exponential search from the previous row.
                rows = row..row + 4;
                while rows.end < self.row_count && get_ordinal(rows.end) < ordinal {
                    rows = rows.end..rows.end + 4 * rows.len() as u32;
                }
                rows.end = rows.end.min(self.row_count);
            }
            row = find_partition_point(rows, |row| get_ordinal(row) < ordinal);
            let has_row = row < self.row_count && get_ordinal(row) == ordinal;
            *found_row = if has_row { row } else { self.row_count };
        }
    }

    #[inline]
    pub fn decode_slot(self, slot: usize) -> CodeIterator<'a> {
        match self.spans {
            None => CodeIterator { codes: slot as u32..slot as u32 + 1, next_span: None },
            Some((_, length_bits)) if slot & 1 == 0 => {
                CodeIterator { codes: decode_span(slot, length_bits), next_span: None }
            }
            Some((overflow, length_bits)) => {
                CodeIterator { codes: 0..0, next_span: Some((overflow, length_bits, slot >> 1)) }
            }
        }
    }
}

#[inline]
fn decode_span(span: usize, length_bits: usize) -> Range<u32> {
    let start = (span >> (length_bits + 1)) as u32;
    start..start + 1 + ((span >> 1) & ((1 << length_bits) - 1)) as u32
}

pub(super) struct CodeIterator<'a> {
    codes: Range<u32>,
    /// The overflow array, the bit width of span lengths, and the index of the next span.
    next_span: Option<(PackedArray<'a>, usize, usize)>,
}

impl Iterator for CodeIterator<'_> {
    type Item = u32;

    #[inline]
    fn next(&mut self) -> Option<u32> {
        if self.codes.is_empty() {
            let (overflow, length_bits, index) = self.next_span?;
            let span = overflow.get(index);
            self.codes = decode_span(span, length_bits);
            self.next_span = (span & 1 == 1).then_some((overflow, length_bits, index + 1));
        }
        self.codes.next()
    }
}
