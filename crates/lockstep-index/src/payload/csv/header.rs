//! The typed header of a CSV payload.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashSet};

use super::reject;
use super::row_parser::RowParser;
use crate::document::SyntaxError;
use crate::limits::MAX_FIELD_PATH_BYTES;
use crate::{DecimalMark, NumberSpelling, parse_number_spelling};

/// The decimal marks that the cells of a number column prove.
#[derive(Clone, Copy, Default)]
pub(super) struct DecimalMarks {
    pub has_point: bool,
    pub has_comma: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum ColumnType {
    String,
    Number,
    Boolean,
    /// A column without a name, which spreadsheets append. Its cells must be empty.
    Unnamed,
}

pub(super) struct Column {
    /// The header cell, with its type suffix.
    pub(super) label: String,
    /// The field name, escaped for JSON.
    pub(super) key: String,
    pub(super) column_type: ColumnType,
    pub(super) decimal_marks: DecimalMarks,
}

pub(in crate::payload) struct CsvHeader {
    pub(super) delimiter: u8,
    pub(super) skips_space: bool,
    pub(super) columns: Vec<Column>,
    /// Whether a cell of any column proves a decimal comma.
    pub(super) has_decimal_comma: bool,
}

impl CsvHeader {
    /// `renamed_labels` maps header cells to those that replace them.
    pub(super) fn parse(
        parser: &RowParser,
        renamed_labels: &BTreeMap<String, String>,
    ) -> Result<Self, SyntaxError> {
        let mut names = HashSet::new();
        let mut columns = Vec::new();
        for label in parser.iterate_cells()?.map(str::trim) {
            let label = &*rename_label(label, renamed_labels);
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
            if column_type != ColumnType::Unnamed && !names.insert(name.to_owned()) {
                return reject(format!("the header names the column `{name}` twice"));
            }
            columns.push(Column {
                label: label.to_owned(),
                key,
                column_type,
                decimal_marks: DecimalMarks::default(),
            });
        }
        Ok(Self {
            delimiter: parser.delimiter,
            skips_space: parser.skips_space,
            columns,
            has_decimal_comma: false,
        })
    }

    /// Records the decimal marks that the cells of a row prove.
    pub(super) fn record_decimal_marks(&mut self, parser: &RowParser) {
        for (column, cell) in self.columns.iter_mut().zip(parser.iterate_cell_bytes()) {
            if column.column_type != ColumnType::Number {
                continue;
            }
            let DecimalMarks { has_point, has_comma } = &mut column.decimal_marks;
            let is_known = |&byte: &u8| {
                byte.is_ascii_digit() || byte == b'.' && *has_point || byte == b',' && *has_comma
            };
            if !cell.iter().all(is_known)
                && let Some(NumberSpelling::Unambiguous { decimal_mark: Some(mark), .. }) =
                    str::from_utf8(cell).ok().and_then(parse_number_spelling)
            {
                *has_point |= mark == DecimalMark::Point;
                *has_comma |= mark == DecimalMark::Comma;
                self.has_decimal_comma |= *has_comma;
            }
        }
    }

    /// Selects a decimal mark for every column, for a reader that cannot see all rows first.
    pub(super) fn assume_decimal_points(&mut self) {
        self.columns.iter_mut().for_each(|column| column.decimal_marks.has_point = true);
    }
}

/// A new name without a type suffix keeps that of `label`.
fn rename_label<'a>(label: &'a str, renamed_labels: &'a BTreeMap<String, String>) -> Cow<'a, str> {
    let rename_typed = || {
        let (name, suffix) = label.rsplit_once(':')?;
        Some(format!("{}:{suffix}", renamed_labels.get(name)?).into())
    };
    renamed_labels.get(label).map(Cow::from).or_else(rename_typed).unwrap_or(label.into())
}
