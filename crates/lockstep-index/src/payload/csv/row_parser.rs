//! Splits a CSV row into cells.

use csv_core::{ReadFieldResult, Reader, ReaderBuilder};

use super::quote_errors::MAX_DOUBTFUL_RECORD_COUNT;
use super::{CsvRules, reject};
use crate::document::SyntaxError;
use crate::limits::MAX_FIELD_COUNT;
use crate::payload::{check_document_size, decode_utf8};

/// Longer rows always take the general parser, which also enforces the limits.
const MAX_PLAIN_ROW_BYTES: usize = 1024;

/// Parses one row at a time into reused buffers.
pub(super) struct RowParser {
    pub delimiter: u8,
    /// Whether a space after a delimiter belongs to the delimiter, as in `id, name`.
    pub skips_space: bool,
    pub skipped_space_count: usize,
    /// Selects the checks for joined rows.
    pub rules: CsvRules,
    /// Whether each cell begins with a quote. Can be empty for a row without quotes.
    pub quoted_cells: Vec<bool>,
    reader: Box<Reader>,
    content: Vec<u8>,
    cell_ends: Vec<usize>,
}

impl RowParser {
    pub fn new(delimiter: u8) -> Self {
        let reader = Box::new(ReaderBuilder::new().delimiter(delimiter).build());
        Self {
            delimiter,
            skips_space: true,
            skipped_space_count: 0,
            rules: CsvRules::Version2,
            quoted_cells: Vec::new(),
            reader,
            content: vec![0; MAX_PLAIN_ROW_BYTES],
            cell_ends: Vec::new(),
        }
    }

    /// Parses the row that begins `input`, and returns its length with its line terminator, or
    /// `None` if it continues past the end of `input`.
    pub fn parse_row(&mut self, input: &[u8], is_last: bool) -> Result<Option<usize>, SyntaxError> {
        match self.parse_plain_row(input) {
            Some(length) => Ok(Some(length)),
            None => self.parse_any_row(input, is_last),
        }
    }

    /// Parses a short, terminated row without quotes, or else returns `None`.
    fn parse_plain_row(&mut self, input: &[u8]) -> Option<usize> {
        self.cell_ends.clear();
        self.quoted_cells.clear();
        self.skipped_space_count = 0;
        let (mut content_length, mut previous_byte) = (0, None);
        for (offset, &byte) in input.iter().take(MAX_PLAIN_ROW_BYTES).enumerate() {
            match byte {
                b'"' => return None,
                b'\r' | b'\n' => {
                    self.cell_ends.push(content_length);
                    return (offset > 0).then_some(offset + 1);
                }
                _ if byte == self.delimiter => self.cell_ends.push(content_length),
                b' ' if self.skips_space && previous_byte == Some(self.delimiter) => {
                    self.skipped_space_count += 1;
                }
                _ => {
                    self.content[content_length] = byte;
                    content_length += 1;
                }
            }
            previous_byte = Some(byte);
        }
        None
    }

    fn parse_any_row(&mut self, input: &[u8], is_last: bool) -> Result<Option<usize>, SyntaxError> {
        self.reader.reset();
        // A reader that has read nothing yet would drop a byte order mark.
        self.reader.read_field(b"\n", &mut self.content);
        self.cell_ends.clear();
        self.quoted_cells.clear();
        self.skipped_space_count = 0;
        let (mut cell_start, mut offset, mut content_length) = (0, 0, 0);
        loop {
            if offset == input.len() && !is_last {
                return Ok(None);
            }
            let (result, read_bytes, written_bytes) =
                self.reader.read_field(&input[offset..], &mut self.content[content_length..]);
            offset += read_bytes;
            content_length += written_bytes;
            check_document_size(offset)?;
            match result {
                ReadFieldResult::InputEmpty => {}
                ReadFieldResult::OutputFull => self.content.resize(self.content.len() * 2, 0),
                ReadFieldResult::End => return Ok(Some(offset)),
                ReadFieldResult::Field { record_end } => {
                    // The last byte read is the delimiter or terminator, except at the end of input.
                    let cell = &input[cell_start..offset - usize::from(read_bytes > 0)];
                    check_quotes(cell).map_err(|error| error.add_offset(cell_start))?;
                    self.quoted_cells.push(cell.starts_with(b"\""));
                    self.cell_ends.push(content_length);
                    if self.cell_ends.len() > MAX_FIELD_COUNT {
                        return reject(format!(
                            "a row exceeds the limit of {MAX_FIELD_COUNT} fields"
                        ));
                    }
                    if record_end {
                        self.check_joined_rows()?;
                        return Ok(Some(offset));
                    }
                    if self.skips_space
                        && self.delimiter != b' '
                        && input.get(offset) == Some(&b' ')
                    {
                        offset += 1;
                        self.skipped_space_count += 1;
                    }
                    cell_start = offset;
                }
            }
        }
    }

    /// Rejects a row with a multi-line cell whose lines are also complete rows. Its opening quote
    /// is then likely unclosed, and its closing one an inch mark in a later row.
    fn check_joined_rows(&self) -> Result<(), SyntaxError> {
        let last_column = self.get_cell_count() - 1;
        if self.rules == CsvRules::Workbook
            || last_column == 0
            || memchr::memchr2(b'\r', b'\n', self.get_content()).is_none()
        {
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
        let is_version_3 = self.rules == CsvRules::Version3;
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
        let has_padded_cell = has_padded_cell
            || (lines.len() > MAX_DOUBTFUL_RECORD_COUNT && ends_with_size(last_line));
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

    pub fn get_cell_count(&self) -> usize {
        self.cell_ends.len()
    }

    pub fn iterate_cell_bytes(&self) -> impl Iterator<Item = &[u8]> {
        let starts = std::iter::once(&0).chain(&self.cell_ends);
        starts.zip(&self.cell_ends).map(|(&start, &end)| &self.content[start..end])
    }

    pub fn get_content(&self) -> &[u8] {
        &self.content[..self.cell_ends.last().copied().unwrap_or(0)]
    }

    /// The cells of a row that is valid UTF-8.
    pub fn iterate_cells(&self) -> Result<impl Iterator<Item = &str> + Clone, SyntaxError> {
        let content = decode_utf8(self.get_content())?;
        let starts = std::iter::once(&0).chain(&self.cell_ends);
        Ok(starts.zip(&self.cell_ends).map(move |(&start, &end)| &content[start..end]))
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

/// Whether a quote after `text` would be an inch mark.
pub(super) fn ends_with_size(text: &[u8]) -> bool {
    match text.last() {
        Some(byte) if byte.is_ascii_graphic() => byte.is_ascii_digit(),
        _ => String::from_utf8_lossy(text).trim_end().ends_with(char::is_numeric),
    }
}

/// Rejects a quoted cell that is not closed where it ends. The lenient parser would silently join
/// it with the following cells and rows.
fn check_quotes(cell: &[u8]) -> Result<(), SyntaxError> {
    let Some(content) = cell.trim_ascii_end().strip_prefix(b"\"") else { return Ok(()) };
    let mut quote_offsets = memchr::memchr_iter(b'"', content);
    while let Some(offset) = quote_offsets.next() {
        if offset + 1 == content.len() {
            return Ok(());
        }
        if quote_offsets.next() != Some(offset + 1) {
            break;
        }
    }
    reject("a quoted field is not closed, or has an inner quote that is not doubled")
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn plain_rows_equal_those_of_the_general_parser() {
        for (delimiter, skips_space) in [(b',', true), (b',', false), (b' ', true)] {
            let [mut plain, mut general] =
                [(); 2].map(|()| RowParser { skips_space, ..RowParser::new(delimiter) });
            let mut plain_count = 0;
            for input in std::iter::repeat_n(*b"a, \"\r\n", 6).multi_cartesian_product() {
                let Some(length) = plain.parse_plain_row(&input) else { continue };
                assert_eq!(general.parse_any_row(&input, false).ok(), Some(Some(length)));
                let [actual, expected] = [&plain, &general].map(|parser| {
                    (parser.get_content(), &parser.cell_ends, parser.skipped_space_count)
                });
                assert_eq!(actual, expected, "{}", input.escape_ascii());
                plain_count += 1;
            }
            assert!(plain_count > 10_000);
        }
    }
}
