//! Finds the header of a table below a title.
//!
//! The header is the first row that names the primary key. The file is refused if a row above it
//! may be a record, or if a row below it may be the header instead.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use lockstep_ingest::document::{infer_primary_key, normalize_attribute_name};
use lockstep_ingest::payload::{CharsetDecoder, split_type_suffix};

/// The header is among this many rows with a value.
pub(super) const SAMPLE_ROW_COUNT: usize = 100;

/// Limits the text in which each delimiter is tried.
const MAX_SAMPLE_BYTES: usize = 1 << 20;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// How a header names the primary key.
#[derive(Clone, Default)]
pub(super) struct KeyColumn {
    /// `None` if it is inferred from the header.
    pub primary_key: Option<String>,
    /// The pairs of `--map`.
    pub mappings: Vec<(String, String)>,
}

impl KeyColumn {
    /// Returns the normalized name of the first of `cells` that can be the key's column.
    fn find_name(&self, cells: &[String]) -> Option<String> {
        cells.iter().find_map(|label| {
            let name = split_type_suffix(label.trim()).0;
            let mapping = self.mappings.iter().find(|(it, _)| split_type_suffix(it).0 == name);
            let attribute = mapping.map_or(name, |(_, label)| split_type_suffix(label).0);
            let is_key = match &self.primary_key {
                Some(key) => normalize_attribute_name(key) == normalize_attribute_name(attribute),
                None => infer_primary_key(&serde_json::json!({attribute: 0}).to_string()).is_ok(),
            };
            is_key.then(|| normalize_attribute_name(name))
        })
    }
}

/// A row with a value.
pub(super) struct SampleRow {
    /// The line or the row of a sheet, from 1.
    pub number: usize,
    pub cells: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum CellKind {
    Empty,
    Text,
    TextWithDigit,
}

impl SampleRow {
    pub fn has_values(&self) -> bool {
        self.iterate_values().next().is_some()
    }

    fn iterate_values(&self) -> impl Iterator<Item = &str> {
        self.cells.iter().map(|cell| cell.trim()).filter(|cell| !cell.is_empty())
    }

    fn classify_cell(&self, column: usize) -> CellKind {
        match self.cells.get(column).map_or("", |cell| cell.trim()) {
            "" => CellKind::Empty,
            text if text.contains(char::is_numeric) => CellKind::TextWithDigit,
            _ => CellKind::Text,
        }
    }
}

/// Returns a test of whether a row has a value in each column in which most `records` have one, and
/// a digit where most have one.
fn create_record_test(records: &[SampleRow]) -> impl Fn(&SampleRow) -> bool {
    let column_count = records.iter().map(|row| row.cells.len()).max().unwrap_or(0);
    let kinds = Vec::from_iter((0..column_count).map(|column| {
        let mut kinds = Vec::from_iter(records.iter().map(|row| row.classify_cell(column)));
        *kinds.select_nth_unstable(records.len() / 2).1
    }));
    move |row| kinds.iter().enumerate().all(|(column, kind)| row.classify_cell(column) >= *kind)
}

/// Returns the index of the first row that names the key. A row of one cell, such as `Prices by
/// part ID`, counts only if no other does.
fn find_header(rows: &[SampleRow], key: &KeyColumn) -> Option<usize> {
    let candidates = (0..rows.len()).filter(|&index| key.find_name(&rows[index].cells).is_some());
    candidates.min_by_key(|&index| rows[index].iterate_values().nth(1).is_none())
}

/// Returns the rows of `rows` that precede the header. `unit` is `line` or `row`.
pub(super) fn find_title<'a>(
    rows: &'a [SampleRow],
    key: &KeyColumn,
    unit: &str,
) -> Result<&'a [SampleRow]> {
    let Some(index) = find_header(rows, key) else { return Ok(&[]) };
    let (title, header, records) = (&rows[..index], &rows[index], &rows[index + 1..]);
    let (is_record, name) = (create_record_test(records), key.find_name(&header.cells));
    // As `A1;Badge ID` is, below a header that does not name the key.
    let has_digit = header.cells.iter().any(|cell| cell.contains(char::is_numeric));
    if key.primary_key.is_none() && has_digit && is_record(header) {
        return Ok(&[]);
    }
    if let Some(row) = title.iter().find(|row| is_record(row)) {
        bail!(
            "nothing was imported, because {unit} {} is either a title above the header in {unit} \
             {}, or a record (remove it, or move the header above it)",
            row.number,
            header.number
        );
    }
    for row in records {
        let other_name = key.find_name(&row.cells).filter(|it| Some(it) != name.as_ref());
        if other_name.is_some()
            && row.iterate_values().count() >= header.iterate_values().count()
            && !is_record(row)
        {
            bail!(
                "nothing was imported, because either {unit} {} or {unit} {} can be the header \
                 (pass --primary-key, or remove any title above the header)",
                header.number,
                row.number
            );
        }
    }
    Ok(title)
}

/// Returns a line of output for each row of `title`.
pub(super) fn describe_title(title: &[SampleRow], unit: &str) -> Vec<String> {
    let describe_row = |row: &SampleRow| {
        let text = Vec::from_iter(row.iterate_values().flat_map(str::split_whitespace)).join(" ");
        format!(
            "Skipped {unit} {} above the header: {:.100}",
            row.number,
            text.replace(char::is_control, "")
        )
    };
    title.iter().map(describe_row).collect()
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
/// result of `describe_title`. A decoded file begins with a byte order mark.
pub(super) fn remove_csv_title(
    bytes: &[u8],
    charset: Option<&str>,
    delimiter: Option<u8>,
    key: &KeyColumn,
) -> Result<Option<(Vec<u8>, Vec<String>)>> {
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
    let delimiters = delimiter.map_or(b",;\t|".to_vec(), |byte| vec![byte]);
    let samples = delimiters.into_iter().map(|byte| read_sample(&sample[start..], byte));
    let best_sample = samples
        .filter_map(|(rows, offsets)| {
            let header = &rows[find_header(&rows, key)?];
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
    Ok(Some((bytes, describe_title(title, "line"))))
}
