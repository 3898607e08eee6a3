//! Finds a last row that may hold the sums of the columns.

use super::ambiguity::Ambiguity;
use super::header::CsvHeader;
use super::row_checks::is_totals_word;
use super::row_parser::RowParser;
use crate::document::{infer_primary_key, parse_number_spelling, unescape_string};

/// A currency code has as many letters. A cell with more is no amount.
const MAX_AMOUNT_LETTER_COUNT: usize = 3;

/// Covers the rounding errors of a floating-point sum.
const RELATIVE_TOLERANCE: f64 = 1e-9;

/// The value of a cell with a decimal point, and with a decimal comma.
type Readings = [f64; 2];

#[derive(Clone, Copy, Default)]
struct ColumnSum {
    sums: Readings,
    /// The number of cells that are not zero, or of ids with a digit.
    addend_count: usize,
    /// The number of cells that are neither empty nor amounts, or of ids without a digit.
    text_count: usize,
}

pub(super) struct TotalsCheck {
    primary_key: Option<String>,
    /// `None` if the header has no column for the primary key.
    key_column: Option<usize>,
    /// Includes the last row. Empty before the first.
    columns: Vec<ColumnSum>,
    /// The number of ids that contain a space.
    spaced_id_count: usize,
    /// Set while the last row may be one of totals.
    ambiguity: Option<Ambiguity>,
}

impl TotalsCheck {
    pub fn new(primary_key: Option<String>) -> Self {
        Self { primary_key, key_column: None, columns: vec![], spaced_id_count: 0, ambiguity: None }
    }

    pub fn add_row(&mut self, parser: &RowParser, header: &CsvHeader, line: usize) {
        if self.columns.is_empty() {
            self.columns.resize(header.columns.len(), ColumnSum::default());
            self.key_column = find_key_column(header, self.primary_key.as_deref());
        }
        self.ambiguity = None;
        let is_complete = parser.get_cell_count() == self.columns.len();
        let Some(key_column) = self.key_column.filter(|_| is_complete) else { return };
        let (mut id, mut has_only_sums, mut has_several_addends) = (&[][..], true, false);
        for (index, (column, cell)) in
            self.columns.iter_mut().zip(parser.iterate_cell_bytes()).enumerate()
        {
            if index == key_column {
                id = cell.trim_ascii();
                let has_digit = id.iter().any(u8::is_ascii_digit);
                column.addend_count += usize::from(has_digit);
                column.text_count += usize::from(!has_digit);
                continue;
            }
            let Some(values) = read_amount(cell) else {
                let is_empty = cell.trim_ascii().is_empty();
                has_only_sums &= is_empty;
                column.text_count += usize::from(!is_empty);
                continue;
            };
            has_only_sums = has_only_sums && is_sum(cell, values, column.sums);
            has_several_addends |= column.addend_count > 1;
            column.sums = [0, 1].map(|mark| column.sums[mark] + values[mark]);
            column.addend_count += usize::from(values != [0.0; 2]);
        }
        let has_space = id.contains(&b' ');
        self.spaced_id_count += usize::from(has_space);
        if !(has_only_sums && has_several_addends) {
            return;
        }
        let id = String::from_utf8_lossy(id);
        if (has_space && self.spaced_id_count == 1)
            || id.split(|character: char| !character.is_alphabetic()).any(is_totals_word)
        {
            self.ambiguity = Some(Ambiguity {
                readings: format!(
                    "`{id:.100}` at line {line} is either the id of a document, or the label of a row of \
                     totals, because its numbers are the sums of their columns"
                ),
                correction: "remove the row",
            });
        }
    }

    /// Counts the columns in which all cells but one have had digits so far.
    pub fn count_columns_with_one_text(&self) -> usize {
        self.columns.iter().filter(|it| it.text_count == 1 && it.addend_count > 0).count()
    }

    /// `None` before the first row.
    pub fn get_key_column(&self) -> Option<usize> {
        self.key_column
    }

    pub fn find_ambiguity(&self) -> Option<Ambiguity> {
        self.ambiguity.clone()
    }
}

fn find_key_column(header: &CsvHeader, primary_key: Option<&str>) -> Option<usize> {
    let fields = Vec::from_iter(header.columns.iter().map(|it| format!("\"{}\":0", it.key)));
    let inferred_key = infer_primary_key(&format!("{{{}}}", fields.join(","))).ok();
    let primary_key = primary_key.or(inferred_key.as_deref())?;
    header.columns.iter().position(|it| unescape_string(&it.key) == primary_key)
}

/// Reads the digits, the sign and the last decimal mark of `cell`, and ignores digit groups and
/// currencies. It runs for every cell, where `parse_number_spelling` is too slow.
fn read_amount(cell: &[u8]) -> Option<Readings> {
    let (mut digits, mut has_digit, mut sign, mut letter_count) = (0.0, false, 1.0, 0);
    // For each mark, a power of ten once the mark has occurred.
    let mut divisors = [0.0_f64; 2];
    for &byte in cell {
        match byte {
            b'0'..=b'9' => {
                (digits, has_digit) = (digits * 10.0 + f64::from(byte - b'0'), true);
                divisors = divisors.map(|divisor| divisor * 10.0);
            }
            b'.' | b',' if has_digit => divisors[usize::from(byte == b',')] = 1.0,
            b'-' | b'(' if !has_digit => sign = -1.0,
            _ if !byte.is_ascii_alphabetic() => {}
            _ if letter_count == MAX_AMOUNT_LETTER_COUNT => return None,
            _ => letter_count += 1,
        }
    }
    has_digit.then(|| divisors.map(|divisor| sign * digits / divisor.max(1.0)))
}

/// Whether `cell` is a number, and one of its `values` equals the sum of the same reading.
fn is_sum(cell: &[u8], values: Readings, sums: Readings) -> bool {
    let is_equal = |value: f64, sum: f64| (value - sum).abs() <= RELATIVE_TOLERANCE * sum.abs();
    (0..2).any(|mark| is_equal(values[mark], sums[mark]))
        && str::from_utf8(cell).ok().and_then(parse_number_spelling).is_some()
}
