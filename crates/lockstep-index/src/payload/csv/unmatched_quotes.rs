//! Refuses valid rows that also read as one cell whose inner quotes are not doubled.

use super::quote_errors::MAX_DOUBTFUL_RECORD_COUNT;
use super::quote_scan::{may_precede_inner_quote, scan_quotes};
use super::reject;
use super::row_parser::RowParser;
use crate::document::SyntaxError;

/// Remembers the quoted cells whose closing quote may be an inch mark.
#[derive(Default)]
pub(super) struct UnmatchedQuoteCheck {
    row_count: usize,
    /// By column, the number of the last row with such a cell.
    row_numbers: Vec<Option<usize>>,
}

impl UnmatchedQuoteCheck {
    /// Fails if an unquoted cell of the row in `parser` ends in an unmatched quote that may close
    /// a doubtful cell of its column.
    pub fn check_row(&mut self, parser: &RowParser) -> Result<(), SyntaxError> {
        self.row_count += 1;
        if parser.quoted_cells.is_empty() {
            return Ok(());
        }
        self.row_numbers.resize(self.row_numbers.len().max(parser.get_cell_count()), None);
        let cells = parser.iterate_cell_bytes().zip(&parser.quoted_cells);
        for (row_number, (cell, &is_quoted)) in self.row_numbers.iter_mut().zip(cells) {
            if is_quoted {
                if may_precede_inner_quote(cell) {
                    *row_number = Some(self.row_count);
                }
            } else if let Some(distance) = row_number.map(|number| self.row_count - number)
                && distance <= MAX_DOUBTFUL_RECORD_COUNT
                && cell.trim_ascii_end().ends_with(b"\"")
                && scan_quotes(cell, parser.delimiter).has_unmatched_end
            {
                return reject(format!(
                    "the last quote of `{:.100}` has no opening quote and is no inch mark, so it may \
                     close the quoted field {distance} row(s) above (remove it, or enclose its field in \
                     quotes and double each quote inside)",
                    String::from_utf8_lossy(cell)
                ));
            }
        }
        Ok(())
    }
}
