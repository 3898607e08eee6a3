//! Finds the header of a table below a title.
//!
//! The header is the first row that names the primary key. A row of a title has one value or begins
//! with a label, has no id of a stored document, and does not resemble the records. The file is
//! refused if another row precedes the header, or if the key is inferred and a row below it may be
//! the header instead.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use lockstep_ingest::document::{
    infer_primary_key, is_valid_document_id, normalize_attribute_name, parse_number_spelling,
};
use lockstep_ingest::payload::{CharsetDecoder, split_type_suffix};

use super::stored_index::{PAGE_LENGTH, StoredIndex};

/// The header is among this many rows with a value.
pub(super) const SAMPLE_ROW_COUNT: usize = 100;

/// Limits the text in which each delimiter is tried.
const MAX_SAMPLE_BYTES: usize = 1 << 20;

const DELIMITERS: [char; 4] = [',', ';', '\t', '|'];

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// How a header names the primary key.
#[derive(Clone, Default)]
pub(super) struct KeyColumn {
    /// `None` if it is inferred from the header.
    pub primary_key: Option<String>,
    /// The pairs of `--map`.
    pub mappings: Vec<(String, String)>,
    /// Whether only the rows of stored documents are imported.
    pub skips_creation: bool,
}

impl KeyColumn {
    /// Returns the index of the first of `cells` that can name the key.
    fn find_column(&self, cells: &[String]) -> Option<usize> {
        cells.iter().position(|label| {
            let name = split_type_suffix(label.trim()).0;
            let mapping = self.mappings.iter().find(|(it, _)| split_type_suffix(it).0 == name);
            let attribute = mapping.map_or(name, |(_, label)| split_type_suffix(label).0);
            match &self.primary_key {
                Some(key) => normalize_attribute_name(key) == normalize_attribute_name(attribute),
                None => infer_primary_key(&serde_json::json!({attribute: 0}).to_string()).is_ok(),
            }
        })
    }
}

/// A row with a value.
#[derive(Clone)]
pub(super) struct SampleRow {
    /// The line or the row of a sheet, from 1.
    pub number: usize,
    pub cells: Vec<String>,
}

impl SampleRow {
    pub fn has_values(&self) -> bool {
        self.iterate_values().next().is_some()
    }

    fn iterate_values(&self) -> impl Iterator<Item = &str> {
        self.cells.iter().map(|cell| cell.trim()).filter(|cell| !cell.is_empty())
    }

    fn get_cell(&self, column: usize) -> &str {
        self.cells.get(column).map_or("", |cell| cell.trim())
    }

    /// Returns the values. A single one is split at each delimiter that no space follows, because
    /// it may be a record of a table with that delimiter.
    fn split_values(&self) -> Vec<&str> {
        let values = Vec::from_iter(self.iterate_values());
        let [text] = values[..] else { return values };
        let parts = Vec::from_iter(text.split(DELIMITERS));
        match parts.iter().skip(1).all(|part| part.starts_with(' ')) {
            true => values,
            false => parts.into_iter().map(str::trim).filter(|part| !part.is_empty()).collect(),
        }
    }
}

fn has_digit(text: &str) -> bool {
    text.contains(char::is_numeric)
}

/// Whether `text` begins with a line such as `Valid from` or `Date:`.
fn is_label(text: &str) -> bool {
    let line = text.split(['\r', '\n']).next().unwrap_or(text);
    !has_digit(line) && (line.contains(char::is_whitespace) || line.ends_with(':'))
}

/// Returns the first row that may be a record above the header `rows[index]`, whose key is in `column`.
fn find_possible_record<'a>(
    rows: &'a [SampleRow],
    index: usize,
    column: usize,
    key: &KeyColumn,
) -> Option<&'a SampleRow> {
    let has_labels_as_ids = rows[index + 1..].iter().any(|row| is_label(row.get_cell(column)));
    let has_one_column = rows[index].iterate_values().nth(1).is_none();
    // `check_title_ids` decides the rest of an update, but a sheet may show other digits than a cell holds.
    let may_be_id = |text: &str| match key.skips_creation {
        true => has_digit(text) && !is_label(text),
        false => !text.is_empty() && (has_labels_as_ids || !is_label(text)),
    };
    rows[..index].iter().find(|row| match row.split_values()[..] {
        [] => false,
        [_] if !has_one_column => false,
        [first, ..] => may_be_id(first) || may_be_id(row.get_cell(column)),
    })
}

#[derive(PartialEq)]
enum ValueKind {
    Date,
    Number,
    Text,
}

fn classify_value(text: &str) -> Option<ValueKind> {
    let parts = Vec::from_iter(text.split(['-', '/', '.']));
    if parts.len() == 3 && parts.iter().all(|part| part.parse::<u16>().is_ok() && part.len() != 3) {
        Some(ValueKind::Date)
    } else if parse_number_spelling(text).is_some() {
        Some(ValueKind::Number)
    } else {
        (!text.is_empty()).then_some(ValueKind::Text)
    }
}

/// Whether `row` has an id in `key_column` and other values, each of a kind that `records` have in
/// its column of `header`. `Customer ID` and `Date:` name a value, and are no ids.
fn resembles_records(
    row: &SampleRow,
    header: &SampleRow,
    records: &[SampleRow],
    key_column: usize,
) -> bool {
    let fits_column = |column: usize| {
        let Some(kind) = classify_value(row.get_cell(column)) else { return true };
        let mut kinds =
            records.iter().filter_map(|record| classify_value(record.get_cell(column))).peekable();
        !header.get_cell(column).is_empty()
            && (kinds.peek().is_none() || kinds.any(|it| it == kind))
    };
    let id = row.get_cell(key_column);
    is_valid_document_id(id)
        && !id.ends_with(':')
        && !id.ends_with(" ID")
        && row.iterate_values().nth(1).is_some()
        && (0..row.cells.len()).filter(|column| *column != key_column).all(fits_column)
}

/// Returns the index of the first row that names the key, and the key's column. A row of one cell, such as `Prices by
/// part ID`, counts only if no other does.
fn find_header(rows: &[SampleRow], key: &KeyColumn) -> Option<(usize, usize)> {
    let candidates =
        (0..rows.len()).filter_map(|index| Some((index, key.find_column(&rows[index].cells)?)));
    candidates.min_by_key(|&(index, _)| rows[index].iterate_values().nth(1).is_none())
}

/// Returns the rows of `rows` that precede the header. `unit` is `line` or `row`.
pub(super) fn find_title<'a>(
    rows: &'a [SampleRow],
    key: &KeyColumn,
    unit: &str,
) -> Result<&'a [SampleRow]> {
    let Some((index, column)) = find_header(rows, key) else { return Ok(&[]) };
    if key.primary_key.is_none() {
        check_inferred_header(rows, index, column, key, unit)?;
    }
    let is_new_record = |row: &&SampleRow| {
        !key.skips_creation && resembles_records(row, &rows[index], &rows[index + 1..], column)
    };
    let record = find_possible_record(rows, index, column, key);
    if let Some(row) = record.or_else(|| rows[..index].iter().find(is_new_record)) {
        bail!(
            "nothing was imported, because {unit} {} is either a title above the header in {unit} \
             {}, or a record (remove it, or move the header above it)",
            row.number,
            rows[index].number
        );
    }
    Ok(&rows[..index])
}

/// Fails if `rows[index]` may be no header. Any cell that ends in `ID` names an inferred key, also in
/// a title or a record.
fn check_inferred_header(
    rows: &[SampleRow],
    index: usize,
    column: usize,
    key: &KeyColumn,
    unit: &str,
) -> Result<()> {
    let (header, records) = (&rows[index], &rows[index + 1..]);
    let has_only_names = |row: &SampleRow| !row.iterate_values().any(has_digit);
    let other_header = if index == 0 {
        let is_header_below_title = |other_index: usize, row: &SampleRow| {
            let Some(other_column) = key.find_column(&row.cells) else { return false };
            has_only_names(row)
                && row.get_cell(other_column) != header.get_cell(column)
                && row.iterate_values().count() >= header.iterate_values().count()
                && find_possible_record(rows, other_index, other_column, key).is_none()
        };
        (1..).zip(records).find(|(index, row)| is_header_below_title(*index, row)).map(|it| it.1)
    } else {
        let is_uncertain = records.is_empty() || !has_only_names(header);
        let other_row = records.iter().find(|row| !has_digit(row.get_cell(column)));
        other_row.or(is_uncertain.then_some(&rows[0]))
    };
    let Some(row) = other_header else { return Ok(()) };
    bail!(
        "nothing was imported, because either {unit} {} or {unit} {} can be the header (pass \
         --primary-key, or remove any title above the header)",
        header.number.min(row.number),
        header.number.max(row.number)
    )
}

/// Fails if a row of `title` has the id of a document of `index`, which the import would leave
/// outdated or delete.
pub(super) async fn check_title_ids(
    title: &[SampleRow],
    index: &StoredIndex<'_>,
    unit: &str,
) -> Result<()> {
    let mut row_numbers = BTreeMap::new();
    for row in title.iter().rev() {
        let values = row.iterate_values().chain(row.split_values());
        let ids = values.filter(|value| is_valid_document_id(value));
        row_numbers.extend(ids.map(|id| (id.to_owned(), row.number)));
    }
    for ids in Vec::from_iter(row_numbers.keys()).chunks(PAGE_LENGTH) {
        let documents = index.fetch_by_ids(ids, &[]).await?;
        for &id in ids {
            ensure!(
                !documents.contains_key(id),
                "nothing was imported, because {unit} {} is either a title above the header, or \
                 the record of the document `{id}` (remove it, or move the header above it)",
                row_numbers[id]
            );
        }
    }
    Ok(())
}

pub(super) fn print_title(title: &[SampleRow], unit: &str) {
    for row in title {
        let text = Vec::from_iter(row.iterate_values().flat_map(str::split_whitespace)).join(" ");
        let text = text.replace(char::is_control, "");
        println!("Skipped {unit} {} above the header: {text:.100}", row.number);
    }
}

/// Returns the first rows of `text`, and the offset of each by its line.
fn read_sample(text: &[u8], delimiter: u8) -> (Vec<SampleRow>, BTreeMap<usize, usize>) {
    let mut builder = csv::ReaderBuilder::new();
    let reader = builder.has_headers(false).flexible(true).delimiter(delimiter).from_reader(text);
    let (mut rows, mut offsets, mut line, mut offset) = (Vec::new(), BTreeMap::new(), 1, 0);
    for record in reader.into_byte_records().flatten() {
        // The position of a record precedes the line breaks above it.
        let start = record.position().map_or(0, |position| position.byte() as usize);
        let start = start + text[start..].iter().take_while(|byte| b"\r\n".contains(byte)).count();
        line += count_line_breaks(&text[offset..start]);
        offset = start;
        let cells = record.iter().map(|cell| String::from_utf8_lossy(cell).into_owned());
        let row = SampleRow { number: line, cells: cells.collect() };
        if row.has_values() {
            offsets.insert(line, offset);
            rows.push(row);
        }
        if rows.len() == SAMPLE_ROW_COUNT {
            break;
        }
    }
    (rows, offsets)
}

/// A line ends with CR, LF or both.
fn count_line_breaks(text: &[u8]) -> usize {
    text.iter().filter(|byte| b"\r\n".contains(byte)).count()
        - text.array_windows().filter(|pair| *pair == b"\r\n").count()
}

/// If the CSV file in `bytes` has a title, returns the file with empty lines in its place, and the
/// rows of the title. A decoded file begins with a byte order mark.
pub(super) fn remove_csv_title(
    bytes: &[u8],
    charset: Option<&str>,
    delimiter: Option<u8>,
    key: &KeyColumn,
) -> Result<Option<(Vec<u8>, Vec<SampleRow>)>> {
    let is_decoded = CharsetDecoder::is_required(charset, bytes);
    let decode_prefix = |length: usize| {
        let (prefix, mut decoder) = (&bytes[..length], CharsetDecoder::new(charset)?);
        anyhow::Ok(if is_decoded { decoder.decode_chunk(prefix, true) } else { prefix.into() })
    };
    let sample = decode_prefix(bytes.len().min(MAX_SAMPLE_BYTES))?;
    let (start, delimiter) = match *sample {
        [b's', b'e', b'p', b'=', byte, b'\r' | b'\n', ..] => (5, delimiter.or(Some(byte))),
        _ => (0, delimiter),
    };
    let delimiters = delimiter.map_or(DELIMITERS.map(|it| it as u8).to_vec(), |byte| vec![byte]);
    let samples = delimiters.into_iter().map(|byte| read_sample(&sample[start..], byte));
    let best_sample = samples
        .filter_map(|(rows, offsets)| {
            let header = &rows[find_header(&rows, key)?.0];
            let cell_count = header.iterate_values().count();
            let rank = (cell_count == 1, header.number, std::cmp::Reverse(header.cells.len()));
            Some((rank, start + offsets[&header.number], rows))
        })
        .min_by_key(|(rank, ..)| *rank);
    let Some((_, end, rows)) = best_sample else { return Ok(None) };
    let title = find_title(&rows, key, "line")?;
    if title.is_empty() {
        return Ok(None);
    }
    let (text, mark) =
        (decode_prefix(bytes.len())?, if is_decoded { BYTE_ORDER_MARK } else { b"" });
    let empty_lines = b"\n".repeat(count_line_breaks(&text[start..end]));
    let bytes = [mark, &text[..start], &empty_lines, &text[end..]].concat();
    Ok(Some((bytes, title.to_vec())))
}
