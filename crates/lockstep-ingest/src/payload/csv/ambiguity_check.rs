//! Refuses a CSV file that has two readings, before it is logged.
//!
//! The first reading is RFC 4180. The second is that of a writer that does not escape quotes, of a
//! spreadsheet, or of an interrupted transfer. `csvMode=strict` declares the first.

use super::ambiguity::Ambiguity;
use super::header::CsvHeader;
use super::quote_checks::QuoteCheck;
use super::row_parser::RowParser;
use super::totals::TotalsCheck;
use super::{CsvRules, reject};
use crate::document::SyntaxError;

/// What the checks of a CSV payload need to know about its write.
#[derive(Clone, Default)]
pub struct WriteContext {
    /// `None` if it is inferred from the header.
    pub primary_key: Option<String>,
    /// Whether the write deletes the documents that the payload lacks.
    pub deletes_missing: bool,
}

pub(in crate::payload) struct AmbiguityCheck {
    deletes_missing: bool,
    /// `None` for a converted workbook, whose quotes are not its author's.
    quotes: Option<QuoteCheck>,
    totals: TotalsCheck,
    /// The line on which the next token begins, from 1.
    line: usize,
    follows_carriage_return: bool,
    /// Whether any record so far has a digit.
    has_digits: bool,
}

impl AmbiguityCheck {
    pub fn new(write: WriteContext, rules: CsvRules) -> Self {
        Self {
            deletes_missing: write.deletes_missing,
            quotes: (rules != CsvRules::Workbook).then(QuoteCheck::default),
            totals: TotalsCheck::new(write.primary_key),
            line: 1,
            follows_carriage_return: false,
            has_digits: false,
        }
    }

    /// Counts the lines of a row or a separator. A line ends with CR, LF or both.
    pub(super) fn advance_over(&mut self, token: &[u8]) {
        for offset in memchr::memchr2_iter(b'\r', b'\n', token) {
            let is_paired = match offset {
                0 => self.follows_carriage_return,
                _ => token[offset - 1] == b'\r',
            };
            self.line += usize::from(token[offset] == b'\r' || !is_paired);
        }
        self.follows_carriage_return = token.ends_with(b"\r");
    }

    /// Checks the row in `parser`, whose `text` includes its line terminator. Without `header`, the
    /// row is the header.
    pub(super) fn check_row(
        &mut self,
        parser: &RowParser,
        text: &[u8],
        header: Option<&CsvHeader>,
    ) -> Result<(), SyntaxError> {
        let is_terminated = matches!(text.last(), Some(b'\r' | b'\n'));
        let may_be_truncated = self.deletes_missing && !is_terminated && header.is_some();
        // Blank rows are skipped.
        let header = header.filter(|_| !parser.get_content().trim_ascii().is_empty());
        let follows_digits = self.has_digits;
        if let Some(header) = header {
            self.has_digits = follows_digits || text.iter().any(u8::is_ascii_digit);
            self.totals.add_row(parser, header, self.line);
        }
        let is_complete = header.is_none_or(|it| it.columns.len() == parser.get_cell_count());
        let line = self.line;
        let quote_ambiguity = (self.quotes.as_mut())
            .and_then(|quotes| quotes.find_ambiguity(parser, line, is_complete, is_terminated));
        let find_header = || {
            let names = &header?.names;
            let ambiguity = names.find_other_header(parser, &self.totals, line, follows_digits)?;
            // The splitter refuses that in strict mode too.
            (!names.is_reordered_by(parser)).then_some(ambiguity)
        };
        let ambiguity = quote_ambiguity.or_else(find_header).or_else(|| {
            may_be_truncated.then(|| Ambiguity {
                readings: format!(
                    "the last row, in line {line}, has no line break, so the feed is either \
                     complete, or truncated and would delete the documents of its remaining rows"
                ),
                correction: "send the whole file with a line break at its end",
            })
        });
        ambiguity.map_or(Ok(()), |ambiguity| reject(ambiguity.format_message()))
    }

    pub fn check_last_row(&self) -> Result<(), String> {
        self.totals.find_ambiguity().map_or(Ok(()), |ambiguity| Err(ambiguity.format_message()))
    }
}
