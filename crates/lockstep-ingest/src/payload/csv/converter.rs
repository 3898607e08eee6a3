//! Converts CSV rows to documents.

use serde_json::Value;

use super::header::{Column, ColumnType, CsvHeader};
use super::row_parser::RowParser;
use super::{CsvRules, reject};
use crate::document::{DecimalMark, NumberSpelling};
use crate::document::{RawField, SyntaxError, is_json_number, unescape_string};
use crate::payload::{check_document_size, decode_utf8};

/// Converts the rows of one payload.
#[derive(Default)]
pub(in crate::payload) struct CsvConverter {
    parser: Option<RowParser>,
    output: Vec<u8>,
    /// For each column, whether the next row of a workbook has a number cell there.
    pub number_cells: Vec<bool>,
}

impl CsvConverter {
    pub fn convert_row(&mut self, header: &CsvHeader, row: &str) -> Result<&str, SyntaxError> {
        let parser = self.parser.get_or_insert_with(|| header.create_parser());
        parser.parse_row(row.as_bytes(), true)?;
        let cells = parser.iterate_cells()?;
        let (cell_count, column_count) = (parser.get_cell_count(), header.columns.len());
        if cell_count != column_count {
            let hint = if column_count == 1 { " (remove any title above the header)" } else { "" };
            return reject(format!(
                "the header has {column_count} column(s){hint}, but a row has {cell_count}"
            ));
        }
        let pairs = header.columns.iter().zip(cells);
        let is_label = |(column, cell): (&Column, &str)| {
            let cell = cell.trim_start_matches('\u{feff}').trim_matches('"');
            column.source_label
                == if header.rules == CsvRules::Version2 { cell } else { cell.trim() }
        };
        let is_header = match header.rules {
            CsvRules::Version5 | CsvRules::Workbook => header.names.is_repeated_by(parser),
            _ => column_count > 1 && pairs.clone().all(is_label),
        };
        if is_header {
            return reject("a row repeats the header");
        }
        self.output.clear();
        self.output.push(b'{');
        for (position, (column, cell)) in pairs.enumerate() {
            if column.column_type == ColumnType::Number
                && self.number_cells.get(position) == Some(&true)
            {
                // The text has the zeros of the cell's format.
                let value = &cell.parse::<f64>().map_or_else(|_| cell.into(), |it| it.to_string());
                RawField { key: &column.key, value }.append_to(&mut self.output);
            } else {
                append_cell(header, column, cell, &mut self.output)?;
            }
        }
        self.output.push(b'}');
        check_document_size(self.output.len())?;
        decode_utf8(&self.output)
    }

    /// Returns the document of the last row, which must have been converted without an error.
    pub fn get_document(&self) -> &str {
        decode_utf8(&self.output).expect("`convert_row` has decoded it")
    }

    /// Whether the last row has a number in the field `name` that depends on the decimal mark.
    pub fn has_decimal_mark(&self, header: &CsvHeader, name: &str) -> bool {
        let is_number_field = |column: &Column| {
            column.column_type == ColumnType::Number && unescape_string(&column.key) == name
        };
        header.columns.iter().position(is_number_field).is_some_and(|position| {
            let cell = self.parser.as_ref().and_then(|it| it.iterate_cells().ok()?.nth(position));
            cell.is_none_or(|cell| cell.contains(['.', ',']))
        })
    }
}

fn append_cell(
    header: &CsvHeader,
    column: &Column,
    cell: &str,
    output: &mut Vec<u8>,
) -> Result<(), SyntaxError> {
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
        (ColumnType::Boolean, _) if column.allows_text => {
            append_value(&Value::from(cell).to_string())
        }
        (ColumnType::Boolean, _) => return reject_value("`true` or `false`"),
        (ColumnType::Number, text)
            if is_json_number(text) && (header.has_default_point() || !text.contains('.')) =>
        {
            append_value(text)
        }
        (ColumnType::Number, text) => match header.rules.parse_number(text) {
            Some(NumberSpelling::Unambiguous { json, .. }) => append_value(&json),
            Some(NumberSpelling::Ambiguous { point_json, comma_json }) => {
                match header.select_decimal_mark(column.decimal_marks, text) {
                    Some(DecimalMark::Point) => append_value(&point_json),
                    Some(DecimalMark::Comma) => append_value(&comma_json),
                    None => {
                        let advice = match header.rules {
                            CsvRules::Version2 => {
                                "write the column with decimal points and without digit grouping"
                            }
                            _ => {
                                "use one mark in the column, and show it in at least one cell, \
                                  such as `35,00`, `35.00` or `1.0490`"
                            }
                        };
                        return reject(format!(
                            "`{text}` in column `{}` can mean {point_json} or {comma_json}, and \
                             the other cells do not show one decimal mark ({advice})",
                            column.label
                        ));
                    }
                }
            }
            None => match convert_to_json_number(text) {
                Some(number) => append_value(&number),
                None if column.allows_text => append_value(&Value::from(cell).to_string()),
                None => return reject_value("a number such as `1234.5`"),
            },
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
