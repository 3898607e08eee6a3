//! The typed header of a CSV payload.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use super::repeated_header::ColumnNames;
use super::row_parser::RowParser;
use super::{CsvRules, reject};
use crate::document::{DecimalMark, NumberSpelling, is_json_number, parse_number_spelling};
use crate::document::{SyntaxError, has_point_currency, parse_spelling_by_digits};
use crate::limits::MAX_FIELD_PATH_BYTES;

const TYPE_SUFFIXES: [(&str, ColumnType); 3] = [
    (":string", ColumnType::String),
    (":number", ColumnType::Number),
    (":boolean", ColumnType::Boolean),
];

/// The decimal marks that the cells of a number column prove.
#[derive(Clone, Copy, Default, PartialEq)]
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

#[derive(Clone)]
pub(super) struct Column {
    /// The header cell before any renaming.
    pub(super) source_label: String,
    /// The header cell, with its type suffix.
    pub(super) label: String,
    /// The field name, escaped for JSON.
    pub(super) key: String,
    pub(super) column_type: ColumnType,
    /// Whether a cell that does not have `column_type` is a string instead of an error.
    pub(super) allows_text: bool,
    /// Whether a decimal mark in this column also shows the separator of thousands in the others.
    pub(super) shows_locale: bool,
    pub(super) decimal_marks: DecimalMarks,
}

#[derive(Clone)]
pub(in crate::payload) struct CsvHeader {
    pub(super) delimiter: u8,
    pub(super) skips_space: bool,
    pub(super) columns: Box<[Column]>,
    pub(super) names: Box<ColumnNames>,
    pub(super) rules: CsvRules,
    /// Whether a cell of any column proves a decimal comma.
    pub(super) has_decimal_comma: bool,
    /// Whether a cell of any column proves a decimal point.
    pub(super) has_decimal_point: bool,
    /// Whether a cell of a string column is an amount with a decimal comma.
    pub(super) has_text_decimal_comma: bool,
    /// Whether a cell of any column proves the separator of thousands, as `1,049.50` does.
    pub(super) has_digit_groups: bool,
    /// Whether the rules of version 2 may give other documents for a payload that `rules` accept.
    pub differs_in_version_2: bool,
}

impl CsvHeader {
    /// `renamed_labels` maps header cells to those that replace them.
    pub(super) fn parse(
        parser: &RowParser,
        renamed_labels: &BTreeMap<String, String>,
        rules: CsvRules,
    ) -> Result<Self, SyntaxError> {
        let mut names = HashSet::new();
        let (mut columns, mut differs_in_version_2) = (Vec::new(), false);
        for source_label in parser.iterate_cells()?.map(str::trim) {
            let label = &*rename_label(source_label, renamed_labels);
            let (name, column_type) = match split_type(label) {
                Some((name, column_type)) if rules == CsvRules::Version2 => (name, column_type),
                Some((name, column_type)) => {
                    differs_in_version_2 |= name.ends_with(char::is_whitespace);
                    (name.trim_end(), column_type)
                }
                // Data frame libraries write their row index as an unnamed first column.
                None if label.is_empty() && !columns.is_empty() => (label, ColumnType::Unnamed),
                None => (label, ColumnType::String),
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
                source_label: source_label.to_owned(),
                label: label.to_owned(),
                key,
                column_type,
                allows_text: false,
                shows_locale: false,
                decimal_marks: DecimalMarks::default(),
            });
        }
        Ok(Self {
            delimiter: parser.delimiter,
            skips_space: parser.skips_space,
            names: Box::new(ColumnNames::new(parser.iterate_cells()?)),
            columns: columns.into(),
            rules,
            has_decimal_comma: false,
            has_decimal_point: false,
            has_text_decimal_comma: false,
            has_digit_groups: false,
            differs_in_version_2,
        })
    }

    pub fn allow_text(&mut self, names: &BTreeSet<String>) {
        for column in &mut self.columns {
            column.allows_text = names.contains(split_type_suffix(&column.label).0);
        }
    }

    pub fn set_locale_columns(&mut self, names: &[&str]) {
        for column in &mut self.columns {
            column.shows_locale = names.contains(&split_type_suffix(&column.label).0);
        }
    }

    pub fn list_source_labels(&self) -> Vec<String> {
        self.columns.iter().map(|column| column.source_label.clone()).collect()
    }

    /// Returns a parser for the rows below the header.
    pub(super) fn create_parser(&self) -> RowParser {
        let mut parser = RowParser::new(self.delimiter);
        parser.skips_space = self.skips_space;
        parser
    }

    /// Returns a copy with the decimal marks that `rows` prove. Each row has its text and the flags
    /// of its number cells.
    pub fn derive_decimal_marks<'a>(
        &self,
        rows: impl Iterator<Item = (&'a [u8], &'a [bool])>,
    ) -> Self {
        let mut header = self.clear_decimal_marks();
        let mut parser = self.create_parser();
        for (text, number_cells) in rows {
            if parser.parse_row(text, true).is_ok() {
                header.record_decimal_marks(&parser, number_cells);
            }
        }
        header
    }

    /// Whether `other`, which is this header after more rows, converts every row to the same document.
    pub fn has_same_decimal_marks(&self, other: &Self) -> bool {
        let [left, right] = [self, other].map(|header| {
            // No rest pattern, so that the compiler points here when a field is added.
            let Self {
                delimiter: _,
                skips_space: _,
                columns,
                names: _,
                rules: _,
                has_decimal_comma,
                has_decimal_point,
                has_text_decimal_comma,
                has_digit_groups,
                differs_in_version_2: _,
            } = header;
            (
                [has_decimal_comma, has_decimal_point, has_text_decimal_comma, has_digit_groups],
                Vec::from_iter(columns.iter().map(|column| column.decimal_marks)),
            )
        });
        left == right
    }

    pub(super) fn clear_decimal_marks(&self) -> Self {
        let mut header = Self {
            has_decimal_comma: false,
            has_decimal_point: false,
            has_text_decimal_comma: false,
            has_digit_groups: false,
            ..self.clone()
        };
        header.columns.iter_mut().for_each(|column| column.decimal_marks = DecimalMarks::default());
        header
    }

    /// Records the decimal marks that the cells of a row prove. The number cells of a workbook have
    /// no notation, and the cells of a row with another cell count belong to no column.
    pub(super) fn record_decimal_marks(&mut self, parser: &RowParser, number_cells: &[bool]) {
        if parser.get_cell_count() != self.columns.len() {
            return;
        }
        let reads_text = !self.has_text_decimal_comma
            && match self.rules {
                CsvRules::Version2 => false,
                CsvRules::Version3 | CsvRules::Version4 => {
                    self.delimiter == b',' && !self.has_decimal_point
                }
                CsvRules::Version5 | CsvRules::Workbook => true,
            };
        let pairs = self.columns.iter_mut().zip(parser.iterate_cell_bytes());
        for (position, (column, cell)) in pairs.enumerate() {
            self.has_text_decimal_comma |=
                reads_text && column.column_type == ColumnType::String && is_comma_amount(cell);
            if column.column_type != ColumnType::Number || number_cells.get(position) == Some(&true)
            {
                continue;
            }
            let DecimalMarks { has_point, has_comma } = &mut column.decimal_marks;
            let is_known = |&byte: &u8| {
                byte.is_ascii_digit() || byte == b'.' && *has_point || byte == b',' && *has_comma
            };
            let text = (!cell.iter().all(is_known)).then(|| str::from_utf8(cell).ok()).flatten();
            let Some(text) = text else { continue };
            match self.rules.parse_number(text) {
                Some(NumberSpelling::Unambiguous { decimal_mark: Some(mark), .. }) => {
                    *has_point |= mark == DecimalMark::Point;
                    *has_comma |= mark == DecimalMark::Comma;
                    self.has_decimal_comma |= *has_comma;
                    self.has_decimal_point |= *has_point;
                    let separator = if mark == DecimalMark::Point { b',' } else { b'.' };
                    self.has_digit_groups |= cell.array_windows().any(|&[before, byte, after]| {
                        byte == separator && before.is_ascii_digit() && after.is_ascii_digit()
                    });
                }
                spelling @ Some(_) => {
                    self.differs_in_version_2 |= spelling != CsvRules::Version2.parse_number(text);
                }
                None => {}
            }
        }
    }

    /// Whether `1.234` has a decimal point in a column that proves no mark. Programs with decimal
    /// commas avoid the comma as the delimiter, but any other delimiter occurs with both marks.
    pub(super) fn has_default_point(&self) -> bool {
        let is_point_format = match self.rules {
            CsvRules::Version2 => true,
            CsvRules::Version3 | CsvRules::Version4 | CsvRules::Version5 => {
                self.delimiter == b',' && !self.has_text_decimal_comma
            }
            CsvRules::Workbook => false,
        };
        !self.has_decimal_comma && (is_point_format || self.has_decimal_point)
    }

    /// Whether the decimal mark of another column shows that the other separator groups thousands.
    /// A mark alone does not: an engine size is `1.6` in a file with decimal commas too.
    fn has_known_locale(&self) -> bool {
        let shows_locale = |Column { shows_locale, decimal_marks: marks, .. }: &Column| {
            *shows_locale && (marks.has_point || marks.has_comma)
        };
        self.has_digit_groups || self.columns.iter().any(shows_locale)
    }

    /// Returns the decimal mark of the ambiguous `text` in a column with `marks`, if it is known.
    pub(super) fn select_decimal_mark(
        &self,
        marks: DecimalMarks,
        text: &str,
    ) -> Option<DecimalMark> {
        let (mut has_point, mut has_comma) = (marks.has_point, marks.has_comma);
        has_point |= !self.has_decimal_comma && has_point_currency(text);
        match self.rules {
            CsvRules::Version2 | CsvRules::Version3 | CsvRules::Version4 => {
                has_point |= self.has_default_point() && !text.contains(',');
            }
            // A program writes this spelling in any locale.
            _ if is_json_number(text.trim()) => has_point |= self.has_default_point(),
            // Another column can show that a separator groups thousands, but not that `150.000 ₫` is 150.
            _ if has_point || has_comma || !self.has_known_locale() => {}
            _ if text.contains(',') => {
                has_point = !self.has_decimal_comma && !self.has_text_decimal_comma
            }
            _ => has_comma = !self.has_decimal_point && !has_point_currency(text),
        }
        match (has_point, has_comma) {
            (true, false) => Some(DecimalMark::Point),
            (false, true) => Some(DecimalMark::Comma),
            _ => None,
        }
    }

    /// Selects a decimal mark for every column, for a reader that cannot see all rows first.
    pub(super) fn assume_decimal_points(&mut self) {
        self.columns.iter_mut().for_each(|column| column.decimal_marks.has_point = true);
    }
}

impl CsvRules {
    pub(super) fn parse_number(self, text: &str) -> Option<NumberSpelling> {
        match self {
            Self::Version2 => parse_number_spelling(text),
            Self::Version3 | Self::Version4 | Self::Version5 | Self::Workbook => {
                parse_spelling_by_digits(text).or_else(|| parse_accounting_zero(text))
            }
        }
    }
}

/// Parses a dash beside a currency, such as `$-`. A dash alone can also mean "no value".
fn parse_accounting_zero(text: &str) -> Option<NumberSpelling> {
    let (("", currency) | (currency, "")) = text.trim().split_once('-')? else { return None };
    let is_currency = !currency.is_empty()
        && !currency.contains(char::is_numeric)
        && parse_number_spelling(&format!("0 {currency}")).is_some();
    is_currency.then(|| NumberSpelling::Unambiguous { json: "0".to_owned(), decimal_mark: None })
}

/// Whether `cell` is `2,50`, `1250,500` or `2,5 €`. `2,5` and `2018,2019` are as likely lists.
fn is_comma_amount(cell: &[u8]) -> bool {
    let is_list_item = |item: &[u8]| item.len() >= 3 && item.iter().all(u8::is_ascii_digit);
    memchr::memrchr(b',', cell)
        .is_some_and(|offset| matches!(cell[offset + 1..], [b'0'..=b'9', _, ..]))
        && (matches!(cell.trim_ascii(), [.., b',', _, _, _])
            || !cell.trim_ascii().split(|&byte| byte == b',').all(is_list_item))
        && matches!(
            str::from_utf8(cell).ok().and_then(parse_spelling_by_digits),
            Some(NumberSpelling::Unambiguous { decimal_mark: Some(DecimalMark::Comma), .. })
        )
}

fn split_type(label: &str) -> Option<(&str, ColumnType)> {
    let (name, suffix) = label.split_at(label.rfind(':')?);
    let (_, column_type) =
        TYPE_SUFFIXES.iter().find(|(known, _)| known.eq_ignore_ascii_case(suffix))?;
    Some((name, *column_type))
}

/// Splits a header cell into its column name and its suffix, such as `:number`, which may be empty.
pub fn split_type_suffix(label: &str) -> (&str, &str) {
    split_type(label).map_or((label, ""), |(name, _)| (name.trim_end(), &label[name.len()..]))
}

/// A new name without a type suffix keeps that of `label`.
fn rename_label(label: &str, renamed_labels: &BTreeMap<String, String>) -> String {
    let (name, suffix) = split_type_suffix(label);
    match renamed_labels.get(name) {
        None => label.to_owned(),
        Some(new_label) if split_type(new_label).is_some() => new_label.clone(),
        Some(new_name) => format!("{new_name}{suffix}"),
    }
}
