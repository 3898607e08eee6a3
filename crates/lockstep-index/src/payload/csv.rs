//! CSV payloads: delimiter selection, the typed header, and conversion of rows to documents.

use std::collections::HashSet;
use std::sync::Arc;

use csv_core::{ReadFieldResult, Reader, ReaderBuilder};

use super::{Token, check_document_size, decode_utf8};
use crate::document::{RawField, SyntaxError, is_json_number};
use crate::limits::{MAX_FIELD_COUNT, MAX_FIELD_PATH_BYTES};

const COMMON_DELIMITERS: [u8; 4] = *b",;\t|";
const TOTALS_LABELS: [&str; 9] =
    ["total", "totals", "grand total", "subtotal", "sum", "summe", "gesamt", "totale", "totaal"];

/// Longer rows always take the general parser, which also enforces the limits.
const MAX_PLAIN_ROW_BYTES: usize = 1024;

fn reject<T>(message: impl Into<String>) -> Result<T, SyntaxError> {
    Err(SyntaxError::new(0, message))
}

/// Parses one row at a time into reused buffers.
struct RowParser {
    delimiter: u8,
    /// Whether a space after a delimiter belongs to the delimiter, as in `id, name`.
    skips_space: bool,
    skipped_space_count: usize,
    reader: Box<Reader>,
    content: Vec<u8>,
    cell_ends: Vec<usize>,
}

impl RowParser {
    fn new(delimiter: u8) -> Self {
        let reader = Box::new(ReaderBuilder::new().delimiter(delimiter).build());
        Self {
            delimiter,
            skips_space: true,
            skipped_space_count: 0,
            reader,
            content: vec![0; MAX_PLAIN_ROW_BYTES],
            cell_ends: Vec::new(),
        }
    }

    /// Parses the row that begins `input`, and returns its length with its line terminator, or
    /// `None` if it continues past the end of `input`.
    fn parse_row(&mut self, input: &[u8], is_last: bool) -> Result<Option<usize>, SyntaxError> {
        match self.parse_plain_row(input) {
            Some(length) => Ok(Some(length)),
            None => self.parse_any_row(input, is_last),
        }
    }

    /// Parses a short, terminated row without quotes, or else returns `None`.
    fn parse_plain_row(&mut self, input: &[u8]) -> Option<usize> {
        self.cell_ends.clear();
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

    fn get_content(&self) -> &[u8] {
        &self.content[..self.cell_ends.last().copied().unwrap_or(0)]
    }

    /// The cells of a row that is valid UTF-8.
    fn iterate_cells(&self) -> Result<impl Iterator<Item = &str> + Clone, SyntaxError> {
        let content = decode_utf8(self.get_content())?;
        let starts = std::iter::once(&0).chain(&self.cell_ends);
        Ok(starts.zip(&self.cell_ends).map(move |(&start, &end)| &content[start..end]))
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

/// Counts each of `COMMON_DELIMITERS` outside quotes in the first row of `input`. Also returns
/// the row's length without its terminator, if it has one.
fn count_delimiters(input: &[u8]) -> (Vec<(usize, u8)>, Option<usize>) {
    let mut counts = COMMON_DELIMITERS.map(|delimiter| (0, delimiter));
    let (mut is_quoted, mut may_open_quote) = (false, true);
    let row_length = input.iter().position(|&byte| {
        if byte == b'"' && (is_quoted || may_open_quote) {
            is_quoted = !is_quoted;
        } else if !is_quoted {
            let entry = counts.iter_mut().find(|(_, delimiter)| *delimiter == byte);
            may_open_quote = entry.map(|(count, _)| *count += 1).is_some();
        }
        !is_quoted && matches!(byte, b'\r' | b'\n')
    });
    (counts.into_iter().filter(|&(count, _)| count > 0).collect(), row_length)
}

#[derive(Clone, Copy, PartialEq)]
enum ColumnType {
    String,
    Number,
    Boolean,
    /// A column without a name, which spreadsheets append. Its cells must be empty.
    Unnamed,
}

struct Column {
    /// The header cell, with its type suffix.
    label: String,
    /// The field name, escaped for JSON.
    key: String,
    column_type: ColumnType,
}

pub(super) struct CsvHeader {
    delimiter: u8,
    skips_space: bool,
    columns: Vec<Column>,
}

impl CsvHeader {
    fn parse(parser: &RowParser) -> Result<Self, SyntaxError> {
        let mut names = HashSet::new();
        let mut columns = Vec::new();
        for label in parser.iterate_cells()?.map(str::trim) {
            let (name, column_type) = match label.rsplit_once(':') {
                Some((name, suffix)) if suffix.eq_ignore_ascii_case("string") => {
                    (name, ColumnType::String)
                }
                Some((name, suffix)) if suffix.eq_ignore_ascii_case("number") => {
                    (name, ColumnType::Number)
                }
                Some((name, suffix)) if suffix.eq_ignore_ascii_case("boolean") => {
                    (name, ColumnType::Boolean)
                }
                // Data frame libraries write their row index as an unnamed first column.
                _ if label.is_empty() && !columns.is_empty() => (label, ColumnType::Unnamed),
                _ => (label, ColumnType::String),
            };
            let quoted_key = serde_json::Value::from(name).to_string();
            let key = quoted_key[1..quoted_key.len() - 1].to_owned();
            if key.len() > MAX_FIELD_PATH_BYTES {
                return reject(format!(
                    "a column name exceeds the limit of {MAX_FIELD_PATH_BYTES} bytes"
                ));
            }
            if column_type != ColumnType::Unnamed && !names.insert(name) {
                return reject(format!("the header names the column `{name}` twice"));
            }
            columns.push(Column { label: label.to_owned(), key, column_type });
        }
        Ok(Self { delimiter: parser.delimiter, skips_space: parser.skips_space, columns })
    }
}

pub(super) struct CsvSplitter {
    /// From the `csvDelimiter` parameter or a `sep=` line.
    explicit_delimiter: Option<u8>,
    parser: RowParser,
    pub header: Option<Arc<CsvHeader>>,
}

impl CsvSplitter {
    pub fn new(explicit_delimiter: Option<u8>) -> Self {
        Self { explicit_delimiter, parser: RowParser::new(b','), header: None }
    }

    pub fn read_token(&mut self, input: &[u8], is_last: bool) -> Result<Token, SyntaxError> {
        if matches!(input[0], b'\r' | b'\n') {
            return Ok(Token::Separator(1));
        }
        if self.header.is_none()
            && let Some(token) = self.select_delimiter(input, is_last)?
        {
            return Ok(token);
        }
        let Some(length) = self.parser.parse_row(input, is_last)? else {
            return Ok(Token::Incomplete);
        };
        if self.parser.get_content().trim_ascii().is_empty() {
            return Ok(Token::Separator(length));
        }
        let may_have_other_delimiter = match &self.header {
            Some(header) => header.columns.len() == 1 && self.explicit_delimiter.is_none(),
            None => true,
        };
        if may_have_other_delimiter
            && self.parser.cell_ends.len() == 1
            && let Some((_, delimiter)) = count_delimiters(&input[..length]).0.first()
        {
            return reject(format!(
                "the header has one column, but a row contains the delimiter `{}` (remove any \
                 title above the header, or set `csvDelimiter` to the file's delimiter)",
                delimiter.escape_ascii()
            ));
        }
        if self.header.is_some() {
            return Ok(Token::Record(length));
        }
        decode_utf8(&input[..length])?;
        self.parser.skips_space =
            self.parser.skipped_space_count + 1 == self.parser.cell_ends.len();
        self.header = Some(Arc::new(CsvHeader::parse(&self.parser)?));
        Ok(Token::Separator(length))
    }

    /// Configures the parser for the header row, or returns a token if `input` begins with none.
    fn select_delimiter(
        &mut self,
        input: &[u8],
        is_last: bool,
    ) -> Result<Option<Token>, SyntaxError> {
        let (counts, row_length) = count_delimiters(input);
        let Some(row_length) = row_length.or(is_last.then_some(input.len())) else {
            return Ok(Some(Token::Incomplete));
        };
        let row = &input[..row_length];
        if let [b's', b'e', b'p', b'=', delimiter] = *row {
            self.explicit_delimiter.get_or_insert(delimiter);
            return Ok(Some(Token::Separator(row_length)));
        }
        if row.iter().all(|byte| b" \"".contains(byte) || COMMON_DELIMITERS.contains(byte)) {
            return Ok(Some(Token::Separator(row_length)));
        }
        let delimiter = match (self.explicit_delimiter, counts.as_slice()) {
            (Some(delimiter), _) | (None, &[(_, delimiter)]) => delimiter,
            (None, []) => b',',
            (None, [(comma_count, b','), others @ ..])
                if others.iter().all(|(count, _)| count < comma_count) =>
            {
                b','
            }
            _ => return reject("the header has several possible delimiters (set `csvDelimiter`)"),
        };
        if !delimiter.is_ascii() || b"\"\r\n".contains(&delimiter) {
            return reject(format!("`{}` cannot be the delimiter", delimiter.escape_ascii()));
        }
        if delimiter != self.parser.delimiter {
            self.parser = RowParser::new(delimiter);
        }
        Ok(None)
    }
}

/// Converts the rows of one payload.
#[derive(Default)]
pub(super) struct CsvConverter {
    parser: Option<RowParser>,
    output: Vec<u8>,
}

impl CsvConverter {
    pub fn convert_row(&mut self, header: &CsvHeader, row: &str) -> Result<&str, SyntaxError> {
        let parser = self.parser.get_or_insert_with(|| RowParser {
            skips_space: header.skips_space,
            ..RowParser::new(header.delimiter)
        });
        parser.parse_row(row.as_bytes(), true)?;
        let cells = parser.iterate_cells()?;
        let (cell_count, column_count) = (parser.cell_ends.len(), header.columns.len());
        if cell_count != column_count {
            let hint = if column_count == 1 { " (remove any title above the header)" } else { "" };
            return reject(format!(
                "the header has {column_count} column(s){hint}, but a row has {cell_count}"
            ));
        }
        let pairs = header.columns.iter().zip(cells);
        let is_label = |(column, cell): (&Column, &str)| {
            column.label == cell.trim_start_matches('\u{feff}').trim_matches('"')
        };
        if column_count > 1 && pairs.clone().all(is_label) {
            return reject("a row repeats the header");
        }
        if column_count > 1
            && let Some(label) = find_totals_label(pairs.clone())
        {
            return reject(format!(
                "the row labeled `{label}` looks like a row of totals (remove it, or upload the \
                 file as JSON if the row is a document)"
            ));
        }
        self.output.clear();
        self.output.push(b'{');
        for (column, cell) in pairs {
            append_cell(column, cell, &mut self.output)?;
        }
        self.output.push(b'}');
        check_document_size(self.output.len())?;
        decode_utf8(&self.output)
    }
}

/// Returns the label of a row of totals: one of `TOTALS_LABELS` in its first non-empty cell, no
/// other text, and no value in another id column. `Total` is also a brand.
fn find_totals_label<'a>(pairs: impl Iterator<Item = (&'a Column, &'a str)>) -> Option<&'a str> {
    let mut filled_pairs = pairs.filter(|(_, cell)| !cell.trim().is_empty());
    let label = filled_pairs.next()?.1.trim().trim_end_matches(':');
    let is_amount = |(column, cell): (&Column, &str)| {
        !cell.contains(char::is_alphabetic) && !column.key.to_ascii_lowercase().ends_with("id")
    };
    let is_totals_label = TOTALS_LABELS.iter().any(|known| known.eq_ignore_ascii_case(label));
    (is_totals_label && filled_pairs.all(is_amount)).then_some(label)
}

fn append_cell(column: &Column, cell: &str, output: &mut Vec<u8>) -> Result<(), SyntaxError> {
    let mut append_value = |value: &str| RawField { key: &column.key, value }.append_to(output);
    let reject_value = |expected: &str| {
        reject(format!("column `{}` expects {expected}, but found `{cell:.100}`", column.label))
    };
    match (column.column_type, cell.trim()) {
        (ColumnType::Unnamed, "") => {}
        (ColumnType::Unnamed, _) => {
            return reject(format!(
                "the value `{cell:.100}` is in a column without a name (name the column, or \
                 remove any title above the header)"
            ));
        }
        (ColumnType::String, _) if !cell.is_empty() => {
            append_value("");
            serde_json::to_writer(output, cell).expect("writing to a Vec cannot fail");
        }
        (ColumnType::String, _) | (_, "") => append_value("null"),
        (ColumnType::Boolean, text) if text.eq_ignore_ascii_case("true") => append_value("true"),
        (ColumnType::Boolean, text) if text.eq_ignore_ascii_case("false") => append_value("false"),
        (ColumnType::Boolean, _) => return reject_value("`true` or `false`"),
        (ColumnType::Number, text) if is_json_number(text) => append_value(text),
        (ColumnType::Number, text) => match convert_to_json_number(text) {
            Some(number) => append_value(&number),
            None => return reject_value("a number such as `1234.5`"),
        },
    }
    Ok(())
}

/// Respells numbers that JSON forbids (`+1`, `007`, `.5`, `5.`) without rounding them.
fn convert_to_json_number(text: &str) -> Option<String> {
    text.parse::<f64>().ok()?;
    let sign = if text.starts_with('-') { "-" } else { "" };
    let digits = text.trim_start_matches(['+', '-', '0']).trim_end_matches('.');
    let zero = if digits.starts_with(|first: char| first.is_ascii_digit()) { "" } else { "0" };
    Some(format!("{sign}{zero}{digits}")).filter(|number| is_json_number(number))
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
