//! Rewrites a row so that its numbers keep their values in a file without the other rows.

use std::borrow::Cow;

use itertools::Itertools;

use super::header::{Column, ColumnType, CsvHeader, DecimalMarks};
use super::{CsvRules, reject};
use crate::document::SyntaxError;
use crate::document::{DecimalMark, NumberSpelling};

/// Replaces each ambiguous number on which both `headers` agree by a spelling with one value. Fails
/// if such a number belongs to no column, and would get another value without the other rows.
/// An undecided number that could get a value there becomes text that names both, and stays invalid.
pub(in crate::payload) fn respell_row<'a>(
    headers: [&CsvHeader; 2],
    row: &'a [u8],
    number_cells: &[bool],
) -> Result<Cow<'a, [u8]>, SyntaxError> {
    let header = headers[0];
    let select_default_mark = |text: &str| {
        // A converted workbook is written, and read again, as comma-separated values.
        let header = CsvHeader { rules: CsvRules::NEWEST, ..header.clear_decimal_marks() };
        header.select_decimal_mark(DecimalMarks::default(), text)
    };
    let parse_ambiguous = |cell: &[u8]| {
        let text = str::from_utf8(cell).ok()?;
        match header.rules.parse_number(text)? {
            NumberSpelling::Ambiguous { point_json, comma_json } => {
                Some((text.to_owned(), point_json, comma_json))
            }
            NumberSpelling::Unambiguous { .. } => None,
        }
    };
    let mut parser = header.create_parser();
    if parser.parse_row(row, true).is_err() || parser.get_cell_count() != header.columns.len() {
        let cells = row.split(|byte| [header.delimiter, b'"', b'\r', b'\n'].contains(byte));
        let has_comma = header.has_decimal_comma
            || (header.has_text_decimal_comma && !header.has_decimal_point);
        let mut numbers = cells.filter(|_| has_comma).filter_map(parse_ambiguous);
        return match numbers.find(|(text, ..)| select_default_mark(text).is_some()) {
            None => Ok(row.into()),
            Some((text, ..)) => reject(format!(
                "an invalid row has `{text}`, which would have another value without the decimal \
                 commas of the other rows (correct the row in this file)"
            )),
        };
    }

    // Number cells and respelled numbers show a decimal point that the source does not.
    let may_gain_mark = header.rules == CsvRules::Workbook
        || header.has_default_point()
        || header.has_decimal_point;
    let respell_cell = |position: usize, column: &Column, cell: &[u8]| {
        let is_number_column = column.column_type == ColumnType::Number;
        let (text, point_json, comma_json) = is_number_column.then(|| parse_ambiguous(cell))??;
        let marks = headers.map(|header| {
            header.select_decimal_mark(header.columns[position].decimal_marks, &text)
        });
        let (json, separator) = match marks {
            _ if number_cells.get(position) == Some(&true) => (point_json, "."),
            [Some(DecimalMark::Point), Some(DecimalMark::Point)] => (point_json, "."),
            [Some(DecimalMark::Comma), Some(DecimalMark::Comma)] => (comma_json, ","),
            _ if may_gain_mark || select_default_mark(&text).is_some() => {
                return Some(format!("{point_json} or {comma_json}"));
            }
            _ => return None,
        };
        // Four decimals cannot be a digit group.
        Some(match json.split_once('.') {
            Some((integer, fraction)) => format!("{integer}{separator}{fraction}0"),
            None => json,
        })
    };
    let cells = header.columns.iter().zip(parser.iterate_cell_bytes()).enumerate();
    let cells = Vec::from_iter(cells.map(|(position, (column, cell))| {
        respell_cell(position, column, cell)
            .map_or(Cow::from(cell), |text| text.into_bytes().into())
    }));
    if cells.iter().all(|cell| matches!(cell, Cow::Borrowed(_))) {
        return Ok(row.into());
    }
    let quoted_cells = cells.iter().map(|cell| quote_cell(cell, header.delimiter));
    Ok(quoted_cells.collect_vec().join(&header.delimiter).into())
}

fn quote_cell(cell: &[u8], delimiter: u8) -> Vec<u8> {
    if !cell.starts_with(b" ")
        && !cell.iter().any(|byte| [delimiter, b'"', b'\r', b'\n'].contains(byte))
    {
        return cell.to_vec();
    }
    let content = cell.split(|&byte| byte == b'"').collect_vec().join(&b"\"\""[..]);
    [b"\"", &content[..], b"\""].concat()
}
