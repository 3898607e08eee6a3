//! Finds where a row with a quoting error ends, so that no line inside its cell becomes a row.

use super::header::CsvHeader;
use super::row_parser::ends_with_size;
use crate::document::SyntaxError;
use crate::payload::rows::Record;

/// A record as a lenient reader sees it, for which only a quote before a delimiter closes a cell.
#[derive(Default)]
struct QuoteScan {
    cell_count: usize,
    ends_in_quotes: bool,
    /// Whether a quote that closes a cell may be an inch mark.
    closes_after_size: bool,
    /// Whether a quote ends a cell that no quote of the record began.
    has_unmatched_end: bool,
    /// Whether such a quote is neither an inch mark nor the second of a pair.
    has_certain_end: bool,
}

fn scan_quotes(text: &[u8], delimiter: u8) -> QuoteScan {
    // A quote alone at the start ends a cell whose last character is a line break.
    let has_unmatched_end = match *text {
        [b'"', next, ..] => [delimiter, b'\r', b'\n'].contains(&next),
        _ => text == b"\"",
    };
    let mut scan = QuoteScan { has_unmatched_end, ..QuoteScan::default() };
    for part in text[usize::from(has_unmatched_end)..].split(|&byte| byte == delimiter) {
        let mut part = part.trim_ascii();
        if !scan.ends_in_quotes {
            scan.cell_count += 1;
            if part.starts_with(b"\"") {
                (scan.ends_in_quotes, part) = (true, &part[1..]);
            }
        }
        let quote_count = part.iter().rev().take_while(|&&byte| byte == b'"').count();
        if quote_count % 2 == 1 {
            let follows_size = ends_with_size(&part[..part.len() - 1]);
            if std::mem::take(&mut scan.ends_in_quotes) {
                scan.closes_after_size |= follows_size;
            } else {
                scan.has_unmatched_end = true;
                let is_unpaired = memchr::memchr_iter(b'"', part).count() % 2 == 1;
                scan.has_certain_end |= is_unpaired && !follows_size && !has_unmatched_end;
            }
        }
    }
    scan
}

/// Joins an invalid record that may leave a cell open with all records up to the one that closes it.
pub(in crate::payload) fn join_misquoted_rows(
    header: &CsvHeader,
    bytes: &[u8],
    records: Vec<Record>,
) -> Vec<Record> {
    let mut joined: Vec<Record> = Vec::with_capacity(records.len());
    let mut parser = header.create_parser();
    // Positions in `joined`: the first invalid record that may have an open cell, and the last
    // record whose cell may continue after an inner quote.
    let (mut open_position, mut doubtful_position) = (None, None);
    for record in records {
        let text = &bytes[record.range.clone()];
        if memchr::memchr(b'"', text).is_none() {
            joined.push(record);
            continue;
        }
        let scan = scan_quotes(text, header.delimiter);
        let is_valid = record.split_error.is_none()
            && parser.parse_row(text, true).is_ok()
            && parser.get_cell_count() == header.columns.len();
        let start_position =
            open_position.or(doubtful_position.filter(|_| !is_valid || scan.has_certain_end));
        if let Some(position) = start_position.filter(|_| scan.has_unmatched_end) {
            joined.truncate(position + 1);
            let first: &mut Record = &mut joined[position];
            first.range.end = record.range.end;
            let message = "a quoted field has an inner quote that is not doubled, or is not closed, \
                           so the lines up to the next closing quote are one invalid row";
            first.split_error = Some(Box::new(SyntaxError::new(first.range.start, message)));
            (open_position, doubtful_position) =
                (scan.ends_in_quotes.then_some(position), Some(position));
            continue;
        }
        let may_continue = scan.closes_after_size || record.split_error.is_some();
        let is_incomplete = may_continue && scan.cell_count != header.columns.len();
        if !is_valid && (scan.ends_in_quotes || is_incomplete) {
            open_position.get_or_insert(joined.len());
        } else if may_continue {
            doubtful_position = Some(joined.len());
        }
        joined.push(record);
    }
    joined
}
