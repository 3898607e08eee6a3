//! Finds where a row with a quoting error ends, so that no line inside its cell becomes a row.

use super::header::CsvHeader;
use super::row_parser::ends_with_size;
use crate::document::SyntaxError;
use crate::payload::TextPosition;
use crate::payload::rows::Record;

/// Weak evidence joins at most this many records to a cell that may continue.
const MAX_DOUBTFUL_RECORD_COUNT: usize = 20;

/// The invalid rows of a file may contain at most this many lines that also read as rows.
const MAX_ENCLOSED_ROW_COUNT: usize = 10;

/// The limit of a spreadsheet's cell. Rows of a larger total size are not the text of one cell.
const MAX_CELL_BYTES: usize = 32_767;

/// A record as a lenient reader sees it, for which only a quote before a delimiter closes a cell.
#[derive(Default)]
struct QuoteScan {
    cell_count: usize,
    ends_in_quotes: bool,
    /// The last quote that closes a cell and may be an inner one.
    doubtful_quote: Option<ClosingQuote>,
    /// The last column that ends in a quote although no quote of the record began it.
    unmatched_end_column: Option<usize>,
    /// Whether such a quote is neither an inch mark nor the second of a pair.
    has_certain_end: bool,
    /// Whether that quote follows a doubtful one, whose cell it can close within the record.
    closes_own_cell: bool,
    /// Whether a quote after the last opening one is not doubled.
    has_single_quote: bool,
    /// Whether a doubled quote after the last opening one may be an inch mark and a closing quote.
    has_doubled_end: bool,
}

#[derive(Clone, Copy)]
struct ClosingQuote {
    column: usize,
    ends_record: bool,
    /// Whether a space follows the next delimiter, as in prose.
    precedes_space: bool,
}

fn contains_single_quote(text: &[u8]) -> bool {
    text.chunk_by(u8::eq).any(|run| count_final_quotes(run) % 2 == 1)
}

fn count_final_quotes(text: &[u8]) -> usize {
    text.iter().rev().take_while(|&&byte| byte == b'"').count()
}

/// With `has_inner_quotes`, any closing quote may be an inner one. Otherwise only an inch mark may.
fn scan_quotes(text: &[u8], delimiter: u8, has_inner_quotes: bool) -> QuoteScan {
    // A quote alone at the start ends a cell whose last character is a line break.
    let starts_with_end = match *text {
        [b'"', next, ..] => [delimiter, b'\r', b'\n'].contains(&next),
        _ => text == b"\"",
    };
    let mut scan =
        QuoteScan { unmatched_end_column: starts_with_end.then_some(0), ..QuoteScan::default() };
    let mut parts =
        text[usize::from(starts_with_end)..].split(|&byte| byte == delimiter).peekable();
    while let Some(part) = parts.next() {
        let mut part = part.trim_ascii();
        if !scan.ends_in_quotes {
            scan.cell_count += 1;
            if part.starts_with(b"\"") {
                (scan.ends_in_quotes, part) = (true, &part[1..]);
                (scan.has_single_quote, scan.has_doubled_end) = (false, false);
            }
        }
        scan.has_single_quote |= contains_single_quote(part);
        let quote_count = count_final_quotes(part);
        if quote_count == 0 {
            continue;
        }
        scan.has_doubled_end |= quote_count.is_multiple_of(2);
        let column = scan.cell_count - 1;
        if !scan.ends_in_quotes {
            scan.closes_own_cell = scan.doubtful_quote.is_some()
                && (scan.closes_own_cell || scan.unmatched_end_column.is_none());
            scan.unmatched_end_column = Some(column);
            let is_unpaired =
                String::from_utf8_lossy(part).matches(['"', '„', '“']).count() % 2 == 1;
            let follows_size = ends_with_size(&part[..part.len() - quote_count]);
            scan.has_certain_end |= is_unpaired && !follows_size && !starts_with_end;
        } else if quote_count % 2 == 1 {
            scan.ends_in_quotes = false;
            if has_inner_quotes || ends_with_size(&part[..part.len() - 1]) {
                scan.doubtful_quote = Some(ClosingQuote {
                    column,
                    ends_record: parts.peek().is_none(),
                    precedes_space: parts.peek().is_some_and(|next| next.starts_with(b" ")),
                });
            }
        }
    }
    scan
}

/// A record whose quoted cell may continue after the quote that seems to close it.
#[derive(Clone, Copy)]
struct DoubtfulRecord {
    position: usize,
    /// `None` if the record is already joined.
    column: Option<usize>,
    is_valid: bool,
    /// Whether the text after the quote suggests that the cell continues.
    seems_open: bool,
}

impl DoubtfulRecord {
    /// Whether the cell more likely ends in the record with `scan`, which `is_end_valid` by itself
    /// and has `end_position`.
    fn is_closed_by(
        self,
        scan: &QuoteScan,
        is_end_valid: bool,
        end_position: usize,
        column_count: usize,
    ) -> bool {
        let Some(end_column) = scan.unmatched_end_column else { return false };
        let completes_row = self.column.is_none_or(|column| {
            let cell_count = column + scan.cell_count - end_column;
            cell_count == column_count || (scan.ends_in_quotes && cell_count < column_count)
        });
        let has_strong_evidence = match scan.has_certain_end {
            true => self.seems_open || !self.is_valid || !is_end_valid,
            false => self.seems_open && !is_end_valid,
        };
        let has_weak_evidence = match self.is_valid {
            true => scan.cell_count < column_count,
            false => self.seems_open || !is_end_valid,
        };
        let is_near = end_position - self.position <= MAX_DOUBTFUL_RECORD_COUNT;
        completes_row
            && (self.seems_open || !scan.closes_own_cell)
            && (has_strong_evidence || (has_weak_evidence && is_near))
    }
}

/// Whether `text` is a complete row of a writer that never quotes, such as `A1,"Pro" kit,5`.
fn has_paired_quotes(text: &[u8], header: &CsvHeader) -> bool {
    let cells =
        Vec::from_iter(text.split(|&byte| byte == header.delimiter).map(<[u8]>::trim_ascii));
    let is_paired = |(column, cell): (usize, &&[u8])| {
        match Vec::from_iter(cell.split(|&byte| byte == b'"'))[..] {
            [[], _] => false,
            // In the last column, no delimiter after an inch mark shows that the cell has ended.
            [[], quoted, ..] => {
                !(quoted.ends_with(b" ") || (column + 1 == cells.len() && ends_with_size(quoted)))
            }
            _ => true,
        }
    };
    cells.len() == header.columns.len() && cells.iter().enumerate().all(is_paired)
}

/// Joins an invalid record that may leave a cell open with all records up to the one that closes it.
/// Fails if the invalid records enclose more than `MAX_ENCLOSED_ROW_COUNT` possible rows.
pub(in crate::payload) fn join_misquoted_rows(
    header: &CsvHeader,
    bytes: &[u8],
    mut records: Vec<Record>,
) -> Result<Vec<Record>, SyntaxError> {
    let mut joined: Vec<Record> = Vec::with_capacity(records.len());
    let (mut parser, column_count) = (header.create_parser(), header.columns.len());
    let mut is_row = |text: &[u8]| {
        parser.parse_row(text, true).is_ok() && parser.get_cell_count() == column_count
    };
    if let Some(position) = find_truncated_record(header, bytes, &records, &mut is_row) {
        let end = records[records.len() - 1].range.end;
        records.truncate(position + 1);
        let record = &mut records[position];
        let message = "a quoted field is not closed, as in a truncated file, so the lines up to \
                       the end of the file are one invalid row";
        record.range.end = end;
        record.split_error = Some(Box::new(SyntaxError::new(record.range.start, message)));
    }
    // The position in `joined` of the first invalid record that has an open cell.
    let mut open_position = None;
    // The same for a record that also reads as a complete row, and whether `has_paired_quotes`.
    let mut complete_record: Option<(usize, bool)> = None;
    let mut doubtful_record: Option<DoubtfulRecord> = None;
    for record in records {
        let text = &bytes[record.range.clone()];
        if memchr::memchr(b'"', text).is_none() {
            joined.push(record);
            continue;
        }
        let has_inner_quotes = record.split_error.is_some();
        let scan = scan_quotes(text, header.delimiter, has_inner_quotes);
        let is_valid = !has_inner_quotes && is_row(text);
        let mut closed_record = doubtful_record
            .filter(|doubtful| doubtful.is_closed_by(&scan, is_valid, joined.len(), column_count));
        // A long run of valid rows is no cell.
        if let Some(DoubtfulRecord { position, is_valid: true, .. }) = closed_record
            && is_valid
            && joined.len() - position > MAX_DOUBTFUL_RECORD_COUNT
            && joined[position..].iter().all(|inner| is_row(&bytes[inner.range.clone()]))
        {
            (closed_record, doubtful_record) = (None, None);
        }
        let is_paired = has_paired_quotes(text, header);
        let is_unquoted_row = (is_valid || is_paired) && !scan.has_certain_end;
        let complete_position = complete_record
            .filter(|&(_, has_pairs)| !(scan.closes_own_cell || (has_pairs && is_unquoted_row)))
            .map(|(position, _)| position);
        let start_position = (open_position.into_iter().chain(complete_position).min())
            .filter(|_| scan.unmatched_end_column.is_some())
            .or(closed_record.map(|doubtful| doubtful.position));
        if let Some(position) = start_position {
            joined.truncate(position + 1);
            let first: &mut Record = &mut joined[position];
            first.range.end = record.range.end;
            let message = "a quoted field has an inner quote that is not doubled, or is not closed, \
                           so the lines up to the next closing quote are one invalid row";
            first.split_error = Some(Box::new(SyntaxError::new(first.range.start, message)));
            open_position = scan.ends_in_quotes.then_some(position);
            complete_record = None;
            doubtful_record =
                Some(DoubtfulRecord { position, column: None, is_valid: false, seems_open: false });
            continue;
        }
        let is_incomplete = has_inner_quotes && scan.cell_count != column_count;
        if !is_valid && (scan.ends_in_quotes || is_incomplete) {
            let has_all_cells =
                text.split(|&byte| byte == header.delimiter).count() >= column_count;
            if is_paired || (has_all_cells && scan.has_doubled_end) {
                complete_record.get_or_insert((joined.len(), is_paired));
            } else {
                open_position.get_or_insert(joined.len());
            }
        } else if let Some(quote) = scan.doubtful_quote {
            doubtful_record = Some(DoubtfulRecord {
                position: joined.len(),
                column: Some(quote.column),
                is_valid,
                seems_open: (quote.precedes_space && !header.skips_space && !scan.closes_own_cell)
                    || (quote.ends_record && scan.cell_count < column_count),
            });
        }
        joined.push(record);
    }
    check_enclosed_rows(bytes, &joined, is_row)?;
    Ok(joined)
}

/// Returns the position of the first invalid record whose quoted cell may contain all later records.
fn find_truncated_record(
    header: &CsvHeader,
    bytes: &[u8],
    records: &[Record],
    mut is_row: impl FnMut(&[u8]) -> bool,
) -> Option<usize> {
    let ends_in_partial_row = !matches!(bytes.last(), Some(b'\r' | b'\n'))
        && !is_row(&bytes[records.last()?.range.clone()]);
    let column_count = header.columns.len();
    let (mut start_position, mut row_bytes) = (None, 0);
    // Whether any later record has such a quote.
    let (mut has_single_quote, mut has_unmatched_end) = (false, false);
    for (position, record) in records.iter().enumerate().rev() {
        let text = &bytes[record.range.clone()];
        let scan = scan_quotes(text, header.delimiter, record.split_error.is_some());
        let mut parts = text.split(|&byte| byte == header.delimiter);
        let has_inner_quotes = has_single_quote || scan.has_single_quote;
        // Where inner quotes are not doubled, `3/4""` closes a cell.
        let is_closed_later = has_inner_quotes && has_unmatched_end;
        if record.split_error.is_none() && is_row(text) {
            row_bytes += text.len();
        } else if !is_closed_later {
            let may_be_complete =
                (has_inner_quotes || scan.has_doubled_end) && parts.clone().count() >= column_count;
            let may_continue = match scan.ends_in_quotes {
                true => ends_in_partial_row || !may_be_complete,
                false => {
                    ends_in_partial_row
                        && scan.doubtful_quote.is_some()
                        && scan.cell_count < column_count
                }
            };
            if may_continue && position + 1 < records.len() {
                start_position = Some(position);
            }
        }
        let has_closing_quote = parts.any(|part| count_final_quotes(part.trim_ascii()) % 2 == 1);
        if has_closing_quote || row_bytes > MAX_CELL_BYTES {
            break;
        }
        has_single_quote |= contains_single_quote(text);
        has_unmatched_end |= scan.unmatched_end_column.is_some();
    }
    start_position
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
