//! Splits a CSV row into cells.

use csv_core::{ReadFieldResult, Reader, ReaderBuilder};

use super::reject;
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

/// Whether a quote after `text` would be an inch mark.
pub(super) fn ends_with_size(text: &[u8]) -> bool {
    match text.last() {
        Some(byte) if byte.is_ascii_graphic() => byte.is_ascii_digit(),
        _ => String::from_utf8_lossy(text).trim_end().ends_with(char::is_numeric),
    }
}

/// Whether a quote after `text` may be an inch mark, or the partner of a typographic quote.
pub(super) fn may_precede_inner_quote(text: &[u8]) -> bool {
    ends_with_size(text)
        || (!text.is_ascii()
            && String::from_utf8_lossy(text).matches(['„', '“', '”']).count() % 2 == 1)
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
