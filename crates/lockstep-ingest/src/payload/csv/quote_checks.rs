//! Finds the quotes that mean one thing in RFC 4180, and another to a writer that does not escape
//! them or to a spreadsheet.

use super::ambiguity::Ambiguity;
use super::row_parser::{RowParser, ends_with_size, may_precede_inner_quote};

const QUOTE_CORRECTION: &str =
    "enclose each field that has a quote in quotes, and double the quotes inside it";

/// A *doubtful* cell is a quoted one whose closing quote may be an inch mark, so that it may
/// continue in later lines.
#[derive(Default)]
pub(super) struct QuoteCheck {
    /// By column, the line of the last row with a doubtful cell.
    doubtful_lines: Vec<Option<usize>>,
    last_doubtful_line: Option<usize>,
    /// The line of the last doubtful cell that may continue in a row with a wrong cell count.
    continued_line: Option<usize>,
}

impl QuoteCheck {
    /// Checks the row in `parser`, which begins in `line`. `is_complete` if it has the cell count of
    /// the header, and `is_terminated` if a line break follows it.
    pub fn find_ambiguity(
        &mut self,
        parser: &RowParser,
        line: usize,
        is_complete: bool,
        is_terminated: bool,
    ) -> Option<Ambiguity> {
        let column_count = parser.get_cell_count();
        self.doubtful_lines.resize(self.doubtful_lines.len().max(column_count), None);
        let mut may_close_cell = !is_complete && !is_terminated;
        let previous_doubtful_line = self.last_doubtful_line;
        let cells = parser.quoted_cells.iter().zip(parser.iterate_cell_bytes());
        for (column, (&is_quoted, cell)) in cells.enumerate() {
            if cell.starts_with(b"=\"") {
                return Some(describe_formula(cell, line));
            }
            if is_quoted {
                if may_join_rows(parser, cell, column) {
                    return Some(describe_joined_rows(cell, line));
                }
                if may_precede_inner_quote(cell) {
                    (self.doubtful_lines[column], self.last_doubtful_line) =
                        (Some(line), Some(line));
                }
            } else if let Some(text) = cell.trim_ascii_end().strip_suffix(b"\"") {
                may_close_cell = true;
                if let Some(first_line) = self.doubtful_lines[column]
                    && !has_explained_last_quote(text)
                {
                    return Some(describe_split_cell(first_line, line));
                }
            }
        }
        // An invalid row is skipped only if it is no line of a cell.
        let first_line = self.continued_line.or(previous_doubtful_line.filter(|_| !is_complete));
        if !is_complete {
            self.continued_line = self.last_doubtful_line;
        }
        Some(describe_split_cell(first_line.filter(|_| may_close_cell)?, line))
    }
}

fn is_line_break(byte: &u8) -> bool {
    matches!(byte, b'\r' | b'\n')
}

/// Whether the quotes around `cell` may be text in two rows: each of its lines has enough
/// delimiters for a row, and it ends in a possible inch or ditto mark, is no prose, or gives rows
/// that resemble each other.
fn may_join_rows(parser: &RowParser, cell: &[u8], column: usize) -> bool {
    let (delimiter, column_count) = (parser.delimiter, parser.get_cell_count());
    let Some(first_length) = memchr::memchr2(b'\r', b'\n', cell) else { return false };
    let last_start = memchr::memrchr2(b'\r', b'\n', cell).unwrap_or(first_length) + 1;
    let inner_lines = cell[first_length..last_start].split(is_line_break);
    let lines = Vec::from_iter(
        std::iter::once(&cell[..first_length])
            .chain(inner_lines.filter(|line| !line.is_empty()))
            .chain([&cell[last_start..]]),
    );
    let count_delimiters = |line: &[u8]| memchr::memchr_iter(delimiter, line).count();
    // Prose has a space after each delimiter that is no part of a word, unlike the header and the
    // row around it. Two lines without a digit, and so without an amount, are prose in any row.
    let is_prose = |line_count: usize| {
        let has_gaps = |gaps: &[u8]| {
            let mut offsets = memchr::memchr_iter(delimiter, cell);
            offsets.all(|offset| {
                cell.get(offset + 1).is_some_and(|byte| gaps.contains(byte))
                    || is_within_word(cell, offset)
            })
        };
        let is_spaced_row = parser.skips_space
            || parser.iterate_cell_bytes().any(|it| it.starts_with(b" ") && it != cell);
        (!is_spaced_row && has_gaps(b" "))
            || (line_count == 2
                && !cell.iter().any(u8::is_ascii_digit)
                && has_gaps(if column > 0 { b" \r\n" } else { b" " }))
    };
    // As `S,M,L,XL` has. Before an inch mark or below another row, they may be unescaped text.
    let has_surplus_cells = |line: &[u8]| {
        let offsets = memchr::memchr_iter(delimiter, line);
        offsets.filter(|offset| line.get(offset + 1) != Some(&b' ')).count() > column
    };
    // A ditto mark is a quote that is a whole cell.
    let is_boundary = |byte: Option<&u8>| byte.is_none_or(|byte| *byte == delimiter);
    let is_significant = |byte: &&u8| **byte != b' ' || delimiter == b' ';
    let are_rows = |lines: &[&[u8]]| {
        let [first, inner @ .., last] = lines else { return false };
        let following_count = column_count - 1 - column;
        // The row of a ditto mark may omit its last cells.
        let has_ditto_mark = first.iter().find(is_significant) == Some(&delimiter);
        (has_ditto_mark || count_delimiters(first) >= following_count)
            && inner.iter().all(|line| count_delimiters(line) >= column_count - 1)
            && count_delimiters(last) >= column
            && (ends_with_size(last)
                || is_boundary(last.iter().rfind(is_significant))
                || (!is_prose(lines.len()) && (!inner.is_empty() || !has_surplus_cells(last)))
                || gives_similar_rows(parser, column, first, last))
    };
    are_rows(&lines) || are_rows(&Vec::from_iter(lines.into_iter().filter(|it| !it.is_empty())))
}

/// Whether the delimiter at `offset` groups digits, as in `50,000`, or ends an entity such as `&nbsp;`.
fn is_within_word(text: &[u8], offset: usize) -> bool {
    let (before, after) = (&text[..offset], &text[offset + 1..]);
    let group_length = after.iter().take_while(|byte| byte.is_ascii_digit()).count();
    match text[offset] {
        b',' => {
            let word =
                before.rsplit(|byte| !byte.is_ascii_alphanumeric()).next().unwrap_or_default();
            group_length == 3 && matches!(word.len(), 1..=3) && word.iter().all(u8::is_ascii_digit)
        }
        b';' => {
            let mut bytes = before.iter().rev();
            bytes.find(|byte| !byte.is_ascii_alphanumeric() && **byte != b'#') == Some(&b'&')
        }
        _ => false,
    }
}

#[derive(Clone, Copy, PartialEq)]
enum CellKind {
    Empty,
    /// Has a digit and no letter.
    Number,
    /// Has a digit, as has each word with a lowercase letter: `A8`, `OC 90` or `12.50 EUR`.
    Code,
    Text,
}

fn classify_cell(cell: &[u8]) -> CellKind {
    let has_digit = |text: &[u8]| text.iter().any(u8::is_ascii_digit);
    let is_prose_word = |word: &[u8]| word.iter().any(u8::is_ascii_lowercase) && !has_digit(word);
    match cell.trim_ascii() {
        [] => CellKind::Empty,
        text if !has_digit(text) || text.split(|it| *it == b' ').any(is_prose_word) => {
            CellKind::Text
        }
        text if text.iter().any(u8::is_ascii_alphabetic) => CellKind::Code,
        _ => CellKind::Number,
    }
}

/// Whether the `first` and the `last` line of the cell in `column` give two rows whose other columns
/// have cells of the same kinds, of which one is a number or a code.
fn gives_similar_rows(parser: &RowParser, column: usize, first: &[u8], last: &[u8]) -> bool {
    let [first, last] =
        [first, last].map(|line| Vec::from_iter(line.split(|byte| *byte == parser.delimiter)));
    if last.len() != column + 1 || first.len() != parser.get_cell_count() - column {
        return false;
    }
    let cells = parser.iterate_cell_bytes().enumerate().filter(|(index, _)| *index != column);
    let pairs = cells.zip(last[..column].iter().chain(&first[1..]));
    let kinds = pairs.map(|((_, cell), other)| [cell, other].map(classify_cell));
    let kinds = Vec::from_iter(kinds.filter(|pair| !pair.contains(&CellKind::Empty)));
    kinds.iter().all(|[left, right]| left == right)
        && kinds.iter().any(|it| it[0] != CellKind::Text)
}

/// Whether a quote after `text`, which is the rest of an unquoted cell, is an inch mark, or ends a
/// cell whose quotes all form pairs and are no inch marks.
fn has_explained_last_quote(text: &[u8]) -> bool {
    let parts = Vec::from_iter(text.split(|byte| *byte == b'"'));
    let is_part_of_pair = |[before, after]: &[&[u8]; 2]| {
        let starts_word =
            before.ends_with(b" ") && !after.first().is_some_and(u8::is_ascii_whitespace);
        !after.is_empty() && (starts_word || !may_precede_inner_quote(before))
    };
    may_precede_inner_quote(parts[parts.len() - 1])
        || (parts.len().is_multiple_of(2) && parts.array_windows().all(is_part_of_pair))
}

fn describe_formula(cell: &[u8], line: usize) -> Ambiguity {
    let cell = String::from_utf8_lossy(cell);
    Ambiguity {
        readings: format!(
            "`{cell:.100}` in line {line} is either that text, or a formula that a spreadsheet \
             shows as `{:.100}`",
            cell[1..].trim_matches('"')
        ),
        correction: "write values instead of formulas",
    }
}

fn describe_joined_rows(cell: &[u8], line: usize) -> Ambiguity {
    let line_break_count = cell.iter().filter(|byte| is_line_break(byte)).count()
        - memchr::memmem::find_iter(cell, b"\r\n").count();
    Ambiguity {
        readings: format!(
            "line {line} to line {} are either one row with a multi-line field, or separate rows \
             in which a stray quote, an inch mark or a ditto mark is not escaped",
            line + line_break_count
        ),
        correction: QUOTE_CORRECTION,
    }
}

fn describe_split_cell(first_line: usize, last_line: usize) -> Ambiguity {
    Ambiguity {
        readings: format!(
            "line {first_line} to line {last_line} are either separate rows, or one row with a \
             multi-line field whose inch mark in line {first_line} is not escaped"
        ),
        correction: QUOTE_CORRECTION,
    }
}
