//! The codes of one column by document, and their encoding as a forward array.

use super::{Output, Scratch};
use crate::columns::layout::ForwardLayout;
use crate::columns::layout::MISSING_CODE;
use crate::parallel::yield_periodically;

/// A column is sparse when fewer than one in this many documents have the field.
const SPARSE_RATIO: usize = 8;
/// The largest bit width of a span's length. Each column uses the width that makes it smallest.
const MAX_LENGTH_BITS: usize = 5;

/// The pairs of an ordinal and a code that make up a column.
pub(super) trait EntrySource {
    /// At least the number of entries.
    fn estimate_entry_count(&self) -> usize;

    /// Entries may have any order, and may repeat.
    fn visit_entries(&self, visit: impl FnMut(u32, u32));
}

/// Rows of codes in compressed sparse row form.
pub(in crate::segment::columns) struct Entries {
    pub document_count: u32,
    /// The ordinal of each row, unless rows are ordinals.
    ordinals: Option<Vec<u32>>,
    /// The start of each row in `codes`, and the end of the last.
    starts: Scratch<u32>,
    codes: Scratch<u32>,
    /// The rows that are not empty.
    pub row_count: usize,
}

impl Entries {
    pub(super) fn collect(output: &Output, source: &impl EntrySource, document_count: u32) -> Self {
        if source.estimate_entry_count() * SPARSE_RATIO < document_count as usize {
            return Self::collect_sparse(source, document_count);
        }
        // `ends[ordinal + 1]` counts the row, then becomes its start, and then moves to its end.
        let mut starts = output.create_scratch::<u32>(document_count as usize + 1);
        let ends = &mut starts[..];
        source.visit_entries(|ordinal, _| ends[ordinal as usize + 1] += 1);
        let (mut entry_count, mut row_count) = (0_u32, 0);
        for end in &mut ends[1..] {
            row_count += usize::from(*end > 0);
            let length = std::mem::replace(end, entry_count);
            entry_count = entry_count.checked_add(length).expect("a segment has under 2^32 values");
        }
        let mut codes = output.create_scratch(entry_count as usize);
        let slots = &mut codes[..];
        source.visit_entries(|ordinal, code| {
            let end = &mut ends[ordinal as usize + 1];
            slots[*end as usize] = code;
            *end += 1;
        });
        Self { document_count, ordinals: None, starts, codes, row_count }
    }

    fn collect_sparse(source: &impl EntrySource, document_count: u32) -> Self {
        let mut pairs = Vec::new();
        source.visit_entries(|ordinal, code| pairs.push((ordinal, code)));
        pairs.sort_by_key(|&(ordinal, _)| ordinal);
        let (mut ordinals, mut starts) = (Vec::new(), vec![0]);
        for row in pairs.chunk_by(|left, right| left.0 == right.0) {
            starts.push(starts[ordinals.len()] + row.len() as u32);
            ordinals.push(row[0].0);
        }
        Self {
            document_count,
            row_count: ordinals.len(),
            ordinals: Some(ordinals),
            starts: Scratch::Heap(starts),
            codes: Scratch::Heap(pairs.into_iter().map(|(_, code)| code).collect()),
        }
    }

    /// The codes of all rows.
    pub fn get_codes(&self) -> &[u32] {
        &self.codes[..self.starts[self.starts.len() - 1] as usize]
    }

    pub fn is_multi_valued(&self) -> bool {
        self.get_codes().len() > self.row_count
    }

    pub fn is_sparse(&self) -> bool {
        self.row_count * SPARSE_RATIO < self.document_count as usize
    }

    /// Iterates over ordinals and their codes. Unless the column is sparse, that includes every
    /// document, also those without codes.
    pub fn iterate_rows(&self) -> impl Iterator<Item = (u32, &[u32])> + Clone {
        let (codes, ordinals, is_sparse) = (&self.codes[..], &self.ordinals, self.is_sparse());
        let rows = self.starts.windows(2).zip(0..).map(move |(bounds, row)| {
            yield_periodically(row as usize);
            let ordinal = ordinals.as_ref().map_or(row, |ordinals| ordinals[row as usize]);
            (ordinal, &codes[bounds[0] as usize..bounds[1] as usize])
        });
        rows.filter(move |(_, codes)| !is_sparse || !codes.is_empty())
    }

    /// Replaces each code through `code_map` and sorts each row. Of two codes of a row for which
    /// `is_same_value` holds, the smaller remains, so that facets count a document once.
    pub(super) fn translate_codes(
        &mut self,
        code_map: &[u32],
        is_same_value: impl Fn(u32, u32) -> bool,
    ) {
        let is_multi_valued = self.is_multi_valued();
        let (starts, codes) = (&mut self.starts[..], &mut self.codes[..]);
        codes.iter_mut().for_each(|code| *code = code_map[*code as usize]);
        if !is_multi_valued {
            return;
        }
        let (mut start, mut length) = (0, 0);
        for (row, end) in starts[1..].iter_mut().enumerate() {
            yield_periodically(row);
            codes[start..*end as usize].sort_unstable();
            for index in start..*end as usize {
                if index == start || !is_same_value(codes[length - 1], codes[index]) {
                    codes[length] = codes[index];
                    length += 1;
                }
            }
            start = std::mem::replace(end, length as u32) as usize;
        }
    }

    pub(super) fn write_forward(&self, output: &mut Output, code_count: u32) -> ForwardLayout {
        let row_ordinals = self.is_sparse().then(|| {
            let ordinals = self.iterate_rows().map(|(ordinal, _)| ordinal.into());
            output.write_packed(u64::from(self.document_count - 1), ordinals)
        });
        let rows = self.iterate_rows().map(|(_, codes)| codes);
        if !self.is_multi_valued() {
            let codes = rows.map(|row| row.first().map_or(MISSING_CODE, |&code| code).into());
            let slots = output.write_packed(u64::from(code_count - 1), codes);
            return ForwardLayout { row_ordinals, slots, spans: None };
        }
        let (length_bits, max_overflow_length) = choose_length_bits(rows.clone(), code_count);
        let max_span = (u64::from(code_count) << (length_bits + 1)) - 1;
        let mut overflow_length = 0;
        let slots = rows.clone().map(|row| match iterate_spans(row, length_bits).count() as u64 {
            0 => MISSING_CODE.into(),
            1 => encode_span(row, length_bits),
            span_count => {
                overflow_length += span_count;
                (overflow_length - span_count) << 1 | 1
            }
        });
        let slots = output.write_packed(max_span.max(max_overflow_length << 1 | 1), slots);
        let overflow = rows.flat_map(|row| {
            let spans = iterate_spans(row, length_bits).filter(|span| span.len() < row.len());
            spans.map(move |span| {
                encode_span(span, length_bits) | u64::from(span.last() != row.last())
            })
        });
        let overflow = output.write_packed(max_span, overflow);
        ForwardLayout { row_ordinals, slots, spans: Some((overflow, length_bits)) }
    }
}

fn is_successor(left: &u32, right: &u32) -> bool {
    left + 1 == *right
}

#[inline]
fn iterate_spans(mut row: &[u32], length_bits: usize) -> impl Iterator<Item = &[u32]> {
    std::iter::from_fn(move || {
        let span = row[..row.len().min(1 << length_bits)].chunk_by(is_successor).next()?;
        row = &row[span.len()..];
        Some(span)
    })
}

fn encode_span(span: &[u32], length_bits: usize) -> u64 {
    (u64::from(span[0]) << length_bits | (span.len() as u64 - 1)) << 1
}

/// Also returns the number of spans at that width.
fn choose_length_bits<'a>(rows: impl Iterator<Item = &'a [u32]>, code_count: u32) -> (usize, u64) {
    let mut span_counts = [0; MAX_LENGTH_BITS + 1];
    for run in rows.flat_map(|row| row.chunk_by(is_successor)) {
        for (length_bits, count) in span_counts.iter_mut().enumerate() {
            *count += run.len().div_ceil(1 << length_bits) as u64;
        }
    }
    let entry_bits = u64::from(code_count.ilog2()) + 2;
    let choices = span_counts.into_iter().enumerate();
    choices.min_by_key(|&(bits, count)| count * (entry_bits + bits as u64)).unwrap_or_default()
}
