//! Finds where a row with a quoting error ends, so that no line inside its cell becomes a row.
//!
//! The records from one that may leave a cell open to the last that may close it are one invalid
//! row. Every such span has a record that violates RFC 4180, so a valid file keeps its rows.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::header::CsvHeader;
use super::quote_scan::{QuoteSyntax, classify_quotes, scan_quotes};
use crate::document::SyntaxError;
use crate::payload::TextPosition;
use crate::payload::rows::Record;

/// Weak evidence joins at most this many records to a cell that may continue.
pub(super) const MAX_DOUBTFUL_RECORD_COUNT: usize = 20;

/// The invalid rows of a file may contain at most this many lines that also read as rows.
const MAX_ENCLOSED_ROW_COUNT: usize = 10;

/// The limit of a spreadsheet's cell. Rows of a larger total size are not the text of one cell.
const MAX_CELL_BYTES: usize = 32_767;

const MISQUOTED_MESSAGE: &str = "a quoted field has an inner quote that is not doubled, or is not \
    closed, so the lines up to the last quote that may close it are one invalid row";

const TRUNCATED_MESSAGE: &str = "a quoted field is not closed, as in a truncated file, so the lines \
    up to the end of the file are one invalid row";

/// Joins each record that may leave a cell open with all records up to the last that may close it.
/// Fails if the invalid records enclose more than `MAX_ENCLOSED_ROW_COUNT` possible rows.
pub(in crate::payload) fn join_misquoted_rows(
    header: &CsvHeader,
    bytes: &[u8],
    mut records: Vec<Record>,
) -> Result<Vec<Record>, SyntaxError> {
    let (mut parser, column_count) = (header.create_parser(), header.columns.len());
    let mut is_row = |text: &[u8]| {
        parser.parse_row(text, true).is_ok() && parser.get_cell_count() == column_count
    };
    invalidate_ambiguous_records(header, bytes, &mut records);
    let spans = find_doubtful_spans(header, bytes, &records, &mut is_row);
    let mut joined: Vec<Record> = Vec::with_capacity(records.len());
    let (mut last_index, mut message) = (0, MISQUOTED_MESSAGE);
    for (index, record) in records.into_iter().enumerate() {
        match joined.last_mut().filter(|_| index <= last_index) {
            Some(first) => {
                first.range.end = record.range.end;
                first.split_error = Some(Box::new(SyntaxError::new(first.range.start, message)));
            }
            None => joined.push(record),
        }
        if let Some(&span) = spans.get(&index).filter(|(end_index, _)| *end_index > last_index) {
            (last_index, message) = span;
        }
    }
    check_enclosed_rows(bytes, &joined, is_row)?;
    Ok(joined)
}

/// In a file that violates RFC 4180, `1/2""` may close its cell. Invalidates each record that is
/// several complete rows in that reading.
fn invalidate_ambiguous_records(header: &CsvHeader, bytes: &[u8], records: &mut [Record]) {
    let last_column = header.columns.len() - 1;
    let rows = &bytes[records.first().map_or(0, |record| record.range.start)..];
    if classify_quotes(rows, header.delimiter) != QuoteSyntax::Malformed {
        return;
    }
    for record in records.iter_mut().filter(|record| record.split_error.is_none()) {
        let text = bytes[record.range.clone()].trim_ascii_end();
        let scan = scan_quotes(&bytes[record.range.clone()], header.delimiter);
        if memchr::memchr2(b'\r', b'\n', text).is_some()
            && !scan.has_unmatched_end
            && scan.last_column > last_column
            && scan.last_column.is_multiple_of(last_column)
        {
            let error = SyntaxError::new(record.range.start, MISQUOTED_MESSAGE);
            record.split_error = Some(Box::new(error));
        }
    }
}

/// A cell whose closing quote may be an inner one.
struct DoubtfulCell {
    record_index: usize,
    column: usize,
    is_in_short_row: bool,
    /// The number of complete rows up to its record.
    complete_count: usize,
}

/// Maps the index of each span's first record to that of its last, and the cause. Spans can overlap.
fn find_doubtful_spans(
    header: &CsvHeader,
    bytes: &[u8],
    records: &[Record],
    mut is_row: impl FnMut(&[u8]) -> bool,
) -> BTreeMap<usize, (usize, &'static str)> {
    let mut spans = BTreeMap::new();
    let Some(last_index) = records.len().checked_sub(1) else { return spans };
    let (delimiter, last_column) = (header.delimiter, header.columns.len() - 1);
    let get_text = |index: usize| &bytes[records[index].range.clone()];
    let is_near = |start: usize, end: usize| end - start <= MAX_DOUBTFUL_RECORD_COUNT;
    let ends_in_partial_row =
        !matches!(bytes.last(), Some(b'\r' | b'\n')) && !is_row(get_text(last_index));
    let mut row_bytes = 0;
    let min_truncated_index = (0..records.len()).rfind(|&index| {
        row_bytes += if is_row(get_text(index)) { get_text(index).len() } else { 0 };
        row_bytes > MAX_CELL_BYTES
    });

    // Since the last unmatched quote: the first record with an open cell, and the cells that may be open.
    let (mut open_index, mut doubtful_cells) = (None, VecDeque::<DoubtfulCell>::new());
    let mut complete_count = 0;
    // The last record that has a faulty or doubtful quote, and the last that is no row in any reading.
    let (mut suspect_index, mut incomplete_index) = (None, None);
    // The first record whose cell reaches the end of the file, by RFC 4180 and by nested quotes.
    let (mut truncated_index, mut unclosed_index) = (None, None);
    // Valid one-line rows whose doubtful quote directly precedes another cell, as in `"Size 10",5`.
    let mut closed_indexes = BTreeSet::new();
    for (index, record) in records.iter().enumerate() {
        let syntax = classify_quotes(get_text(index), delimiter);
        let scan = scan_quotes(get_text(index), delimiter);
        let is_faulty = syntax != QuoteSyntax::WellFormed;
        let has_quotes = memchr::memchr(b'"', get_text(index)).is_some();
        let (is_open, has_unmatched_end) =
            (is_faulty && scan.is_open, is_faulty && scan.has_unmatched_end);
        let is_complete = match has_quotes && !is_faulty {
            true => is_row(get_text(index)),
            false => !is_open && scan.last_column == last_column,
        };
        let is_short = !is_complete && scan.last_column < last_column;
        complete_count += usize::from(is_complete);
        if !is_complete {
            incomplete_index = Some(index);
        }

        if is_complete
            && !is_faulty
            && scan.doubtful_column.is_some_and(|column| column < last_column)
            && memchr::memchr2(b'\r', b'\n', get_text(index).trim_ascii()).is_none()
            && memchr::memmem::find(get_text(index), &[b'"', delimiter, b' ']).is_none()
        {
            closed_indexes.insert(index);
        }
        let may_join = |start: usize| !(is_complete && closed_indexes.contains(&start));

        // An open cell may end at any quote. A doubtful one needs a fault that joining explains.
        while doubtful_cells.front().is_some_and(|cell| {
            !is_near(cell.record_index, index)
                && record.range.start - records[cell.record_index].range.end > MAX_CELL_BYTES
        }) {
            doubtful_cells.pop_front();
        }
        let explains_fault = |cell: &&DoubtfulCell| {
            let start = cell.record_index;
            let completes_row = scan
                .end_columns
                .iter()
                .any(|end| cell.column + scan.last_column == last_column + end);
            (completes_row && is_short && cell.is_in_short_row)
                || (complete_count - cell.complete_count <= MAX_DOUBTFUL_RECORD_COUNT
                    && (may_join(start) || (has_unmatched_end && completes_row))
                    && (has_unmatched_end || incomplete_index >= Some(start))
                    && (scan.has_isolated_quote || is_open || completes_row))
        };
        let may_close = scan.has_isolated_quote || (is_faulty && !scan.end_columns.is_empty());
        let doubtful_index = (is_faulty && may_close)
            .then(|| Some(doubtful_cells.iter().find(explains_fault)?.record_index))
            .flatten();
        let start_index = open_index.filter(|_| may_close).or(doubtful_index);
        let start_index = start_index.or(suspect_index.filter(|&start: &usize| {
            has_unmatched_end
                && may_join(start)
                && (incomplete_index >= Some(start) || records[start].split_error.is_some())
        }));
        if let Some(start) = start_index {
            spans.insert(start, (index, MISQUOTED_MESSAGE));
        }

        if has_unmatched_end {
            open_index = None;
        }
        if has_unmatched_end || is_open || (!is_faulty && scan.doubtful_column.is_some()) {
            doubtful_cells.clear();
        }
        open_index = open_index.or(is_open.then_some(index));
        doubtful_cells.extend(scan.doubtful_column.map(|column| DoubtfulCell {
            record_index: index,
            column,
            is_in_short_row: is_short,
            complete_count,
        }));
        if record.split_error.is_some() || start_index.is_some() || scan.doubtful_column.is_some() {
            suspect_index = Some(index);
        }

        if start_index.is_some() || (has_quotes && !is_faulty && is_complete) {
            unclosed_index = None;
        }
        if Some(index) < min_truncated_index {
            continue;
        }
        if is_open || (ends_in_partial_row && !is_complete && scan.doubtful_column.is_some()) {
            unclosed_index.get_or_insert(index);
        }
        if truncated_index.is_none()
            && syntax == QuoteSyntax::Unclosed
            && (!is_complete || ends_in_partial_row || is_near(index, last_index))
            && classify_quotes(&bytes[record.range.start..], delimiter) == QuoteSyntax::Unclosed
        {
            truncated_index = Some(index);
        }
    }
    let start_indexes = truncated_index.into_iter().chain(unclosed_index);
    spans.extend(start_indexes.map(|start| (start, (last_index, TRUNCATED_MESSAGE))));
    spans
}

/// Skipping a misquoted record also skips the lines in it, which may be rows of their own.
fn check_enclosed_rows(
    bytes: &[u8],
    records: &[Record],
    mut is_row: impl FnMut(&[u8]) -> bool,
) -> Result<(), SyntaxError> {
    let mut enclosed_count = 0;
    for record in records {
        let text = bytes[record.range.clone()].trim_ascii_end();
        let Some(first_length) = memchr::memchr2(b'\r', b'\n', text) else { continue };
        if record.split_error.is_none() && is_row(&bytes[record.range.clone()]) {
            continue;
        }
        let lines = text[first_length..].split(|byte| b"\r\n".contains(byte));
        enclosed_count += lines.filter(|line| !line.is_empty() && is_row(line)).count();
        if enclosed_count > MAX_ENCLOSED_ROW_COUNT {
            let end_position = TextPosition::default();
            let end_position = end_position.advance_over(&bytes[..record.range.start + text.len()]);
            let message = format!(
                "a quoted field may continue up to line {}, so {enclosed_count} lines of the file \
                 may be either rows or text in a field (close the field, and double each quote \
                 inside a field in both lines)",
                end_position.line + 1
            );
            return Err(SyntaxError::new(record.range.start, message));
        }
    }
    Ok(())
}
