//! The checks of quotes that fail a task in a batch of cluster version 2 or 3.
//!
//! They exist only for replay, and must not change. Admission refuses every file that they refuse,
//! but one release can admit a task that is batched under the version of the next.

use super::row_parser::{RowParser, ends_with_size, may_precede_inner_quote};
use super::{CsvRules, reject};
use crate::document::SyntaxError;

const MAX_DOUBTFUL_ROW_COUNT: usize = 20;

impl RowParser {
    /// Rejects a row with a multi-line cell whose lines are also complete rows. Its opening quote
    /// is then likely unclosed, and its closing one an inch mark in a later row.
    pub fn check_joined_rows(&self, rules: CsvRules) -> Result<(), SyntaxError> {
        let last_column = self.get_cell_count() - 1;
        if last_column == 0 || memchr::memchr2(b'\r', b'\n', self.get_content()).is_none() {
            return Ok(());
        }
        // Prose has a space after a comma.
        let count_delimiters = |line: &[u8]| {
            memchr::memchr_iter(self.delimiter, line)
                .filter(|offset| (line.get(offset + 1) == Some(&b' ')) == self.skips_space)
                .count()
        };
        let count_all_delimiters = |line: &[u8]| memchr::memchr_iter(self.delimiter, line).count();
        let has_padded_cell = self
            .iterate_cell_bytes()
            .any(|cell| cell.starts_with(b" ") && memchr::memchr2(b'\r', b'\n', cell).is_none());
        let is_version_3 = rules == CsvRules::Version3;
        for (column, cell) in self.iterate_cell_bytes().enumerate() {
            if is_version_3 && self.is_between_ditto_marks(column, cell) {
                return reject(
                    "a quoted field spans lines that are each a complete row, so its quotes are \
                     probably ditto marks (replace each by its value, or upload the file as JSON \
                     if the lines are one value)",
                );
            }
            let lines = cell.split(|byte| b"\r\n".contains(byte));
            let lines = Vec::from_iter(lines.filter(|line| !line.is_empty()));
            let [first, inner @ .., last] = lines.as_slice() else { continue };
            let are_rows = |count_delimiters: &dyn Fn(&[u8]) -> usize| {
                count_delimiters(first) >= last_column - column
                    && inner.iter().all(|line| count_delimiters(line) == last_column)
                    && count_delimiters(last) == column
            };
            if (are_rows(&count_delimiters)
                || (is_version_3
                    && are_rows(&count_all_delimiters)
                    && self.are_spaces_padding(&lines, has_padded_cell)))
                && (!inner.is_empty() || ends_with_size(last))
                && !(is_version_3 && self.has_only_decimal_commas(column, &lines, count_delimiters))
            {
                return reject(format!(
                    "a quoted field spans {} lines that are each a complete row, so its quote is \
                     probably not closed (double the quotes inside quoted fields, or upload the \
                     file as JSON if the lines are one value)",
                    lines.len()
                ));
            }
        }
        Ok(())
    }

    /// Whether `count_delimiters` finds only commas inside numbers, as in `Height: 52,9`, in the
    /// `lines` of the cell in `column`. After a cell such as `OC 90`, such a comma may end a cell.
    fn has_only_decimal_commas(
        &self,
        column: usize,
        lines: &[&[u8]],
        count_delimiters: impl Fn(&[u8]) -> usize,
    ) -> bool {
        let ends_with_number = |cell: &[u8]| cell.contains(&b' ') && ends_with_size(cell);
        self.delimiter == b','
            && !self.skips_space
            && column > 0
            && !self.iterate_cell_bytes().take(column).any(ends_with_number)
            && lines.iter().all(|line| count_delimiters(line) == count_decimal_commas(line))
    }

    /// Whether the spaces after the delimiters in the `lines` of a cell are padding, and not prose.
    /// The less its last line looks like a row, the more padded cells that takes.
    fn are_spaces_padding(&self, lines: &[&[u8]], has_padded_cell: bool) -> bool {
        let encloses_padded_cell = lines
            .iter()
            .any(|line| line.split(|&byte| byte == self.delimiter).skip(1).any(is_padded));
        let last_line = lines[lines.len() - 1];
        // Many complete rows before an inch mark are as much evidence as a padded cell.
        let has_padded_cell =
            has_padded_cell || (lines.len() > MAX_DOUBTFUL_ROW_COUNT && ends_with_size(last_line));
        let Some(offset) = memchr::memrchr(self.delimiter, last_line) else {
            return encloses_padded_cell && has_padded_cell;
        };
        match (last_line[..offset].last(), last_line.get(offset + 1)) {
            // A padded cell cannot begin with a stray quote, so that column has no padding.
            (_, next_byte) if (next_byte == Some(&b' ')) != self.skips_space => false,
            // As in `Sizes 8,10`.
            (Some(b'0'..=b'9'), Some(b'0'..=b'9')) => encloses_padded_cell,
            _ => encloses_padded_cell || has_padded_cell,
        }
    }

    /// Whether the quotes around `cell` are each a whole cell in `column` of a row. The first row may
    /// omit its last cells.
    fn is_between_ditto_marks(&self, column: usize, cell: &[u8]) -> bool {
        let is_boundary = |byte: &u8| [self.delimiter, b'\r', b'\n'].contains(byte);
        let mut bytes = cell.iter().filter(|byte| **byte != b' ' || is_boundary(byte));
        if !(bytes.next().is_some_and(is_boundary) && bytes.next_back().is_some_and(is_boundary))
            || bytes.all(is_boundary)
        {
            return false;
        }
        let last_column = self.get_cell_count() - 1;
        let quoted_cell = [b"\"", cell, b"\""].concat();
        let lines = quoted_cell.split(|byte| b"\r\n".contains(byte)).filter(|it| !it.is_empty());
        let counts = lines.map(|line| memchr::memchr_iter(self.delimiter, line).count());
        matches!(Vec::from_iter(counts)[..], [first, ref inner @ .., last]
            if (first == last_column - column || (1..last_column - column).contains(&first))
                && last == column
                && inner.iter().all(|&count| count == last_column))
    }
}

/// Whether `text` has the spaces that an accounting format exports, as in ` $1.50 ` and ` POA `. A
/// negative amount has a parenthesis in place of the last one, and a right-aligned one has none.
fn is_padded(text: &[u8]) -> bool {
    match text {
        [b' '] | [b' ', .., b' '] => true,
        [b' ', b' ', .., b'.' | b',', b'0'..=b'9', b'0'..=b'9'] => true,
        // A currency such as `kr` is shorter than most words.
        [b' ', b' ', .., b'0'..=b'9'] => {
            !text.windows(3).any(|it| it.iter().all(u8::is_ascii_lowercase))
        }
        [b' ', .., b')'] => !text.iter().any(u8::is_ascii_lowercase),
        _ => false,
    }
}

/// Counts the commas between digits, except in the first word, which may be an id and a size.
fn count_decimal_commas(line: &[u8]) -> usize {
    // As in `1200,14.50`.
    let has_decimal_point = |fraction: &[u8]| {
        let digit_count = fraction.iter().take_while(|byte| byte.is_ascii_digit()).count();
        matches!(fraction[digit_count..], [b'.', b'0'..=b'9', ..])
    };
    (0..line.len())
        .map(|offset| &line[offset..])
        .skip_while(|rest| rest[0] != b' ')
        .filter(|rest| {
            matches!(rest, [b'0'..=b'9', b',', b'0'..=b'9', ..]) && !has_decimal_point(&rest[2..])
        })
        .count()
}

/// Remembers the quoted cells whose closing quote may be an inch mark.
#[derive(Default)]
pub(super) struct UnmatchedQuoteCheck {
    row_count: usize,
    /// By column, the number of the last row with such a cell.
    row_numbers: Vec<Option<usize>>,
}

impl UnmatchedQuoteCheck {
    /// Fails if an unquoted cell of the row in `parser` ends in an unmatched quote that may close
    /// a doubtful cell of its column.
    pub fn check_row(&mut self, parser: &RowParser) -> Result<(), SyntaxError> {
        self.row_count += 1;
        if parser.quoted_cells.is_empty() {
            return Ok(());
        }
        self.row_numbers.resize(self.row_numbers.len().max(parser.get_cell_count()), None);
        let cells = parser.iterate_cell_bytes().zip(&parser.quoted_cells);
        for (row_number, (cell, &is_quoted)) in self.row_numbers.iter_mut().zip(cells) {
            if is_quoted {
                if may_precede_inner_quote(cell) {
                    *row_number = Some(self.row_count);
                }
            } else if let Some(distance) = row_number.map(|number| self.row_count - number)
                && distance <= MAX_DOUBTFUL_ROW_COUNT
                && cell.trim_ascii_end().ends_with(b"\"")
                && has_unmatched_end(cell)
            {
                return reject(format!(
                    "the last quote of `{:.100}` has no opening quote and is no inch mark, so it may \
                     close the quoted field {distance} row(s) above (remove it, or enclose its field in \
                     quotes and double each quote inside)",
                    String::from_utf8_lossy(cell)
                ));
            }
        }
        Ok(())
    }
}

/// Whether the last quote of an unquoted `cell` is neither an inch mark nor the second of a pair.
/// Quotes nest: one before a word opens, and any other closes.
fn has_unmatched_end(cell: &[u8]) -> bool {
    // `optional_depth` counts the quotes that stay open if every possible inch mark is one, and
    // `unpaired_count` those that close nothing and may open, as in `Type-"A"`.
    let (mut depth, mut optional_depth, mut unpaired_count) = (0_usize, 0_usize, 0);
    let (mut is_open, mut offset) = (false, 0);
    while let Some(length) = memchr::memchr(b'"', &cell[offset..]) {
        let (preceding_text, start) = (&cell[offset..offset + length], offset + length);
        let quote_count = cell[start..].iter().take_while(|&&byte| byte == b'"').count();
        offset = start + quote_count;
        let ends_cell = cell[offset..].trim_ascii().is_empty();
        if cell[..start].trim_ascii().is_empty() {
            depth = if ends_cell { quote_count % 2 } else { quote_count };
            is_open = depth > 0;
            continue;
        }
        if preceding_text.last().is_none_or(|byte| byte.is_ascii_whitespace() || *byte == b'(')
            && !cell.get(offset).is_none_or(u8::is_ascii_whitespace)
        {
            depth += quote_count;
            continue;
        }
        let may_be_text = may_precede_inner_quote(preceding_text);
        let (required_count, closable_count) = match (may_be_text, ends_cell) {
            (true, false) => (0, depth - usize::from(is_open)),
            _ => (quote_count - usize::from(may_be_text), depth),
        };
        if ends_cell {
            return required_count > depth + unpaired_count + optional_depth;
        }
        unpaired_count = required_count.saturating_sub(depth).abs_diff(unpaired_count);
        let closed_count = quote_count.min(closable_count);
        optional_depth += closed_count.saturating_sub(required_count);
        depth -= closed_count;
        is_open &= depth > 0;
    }
    false
}
