//! CSV payloads: delimiter selection and row boundaries.
//!
//! Unless `csvMode=strict` selects the first reading, these files are refused. The last three rows fail
//! the task, and the others get 400.
//!
//! | The file has | First reading | Second reading |
//! | --- | --- | --- |
//! | A quoted cell whose lines each have enough delimiters for a row, unless it is prose that ends in no digit or delimiter. Prose has a space after each delimiter, unlike the rest of its row | One cell | Rows with a stray quote, an inch mark or a ditto mark |
//! | An unpaired closing quote, as in `Type A"`, below a quoted cell of its column that ends in a digit | Rows | One cell with an unescaped inch mark |
//! | A row without a digit that has the name of one column in another, or whose id is the name of the primary key | A document | The header of a second table |
//! | A cell such as `="00123"` | That text | The formula for `00123` |
//! | With `deleteMissing`, a last row without a line break | A complete feed | A truncated one |
//! | A last row of column sums, whose id has a word such as `Total` or is the only one with a space | A document | Totals |
//! | An id such as `Subtotal:`, `4711 Total` or `Summe 2 Stück`, beside amounts only | A document | Totals |
//! | An id of several words in an otherwise empty row | A document | A note |
//! | An id such as `4.00638E+12`, `1234.0` or `1,234`, or with a space at either end | That id | A number or a cell that a spreadsheet has reformatted |

mod ambiguity;
mod ambiguity_check;
mod converter;
mod header;
mod legacy_checks;
mod quote_checks;
mod repeated_header;
mod respelling;
mod row_checks;
mod row_parser;
mod totals;

use std::collections::BTreeMap;

pub(super) use self::ambiguity_check::AmbiguityCheck;
pub use self::ambiguity_check::WriteContext;
pub(super) use self::converter::CsvConverter;
pub(super) use self::header::CsvHeader;
pub use self::header::split_type_suffix;
use self::legacy_checks::UnmatchedQuoteCheck;
pub(super) use self::respelling::respell_row;
pub(super) use self::row_checks::check_csv_id;
pub use self::row_checks::find_csv_id_problem;
use self::row_parser::RowParser;
use super::{Token, decode_utf8};
use crate::document::SyntaxError;

const COMMON_DELIMITERS: [u8; 4] = *b",;\t|";

/// How a payload is read. A logged task keeps the rules of its batch's cluster version.
#[derive(Clone, Copy, PartialEq)]
pub enum CsvRules {
    Version2,
    Version3,
    /// Version 3 without `legacy_checks`.
    Version4,
    /// Digit groups in other columns can make `1,500` and `1.500 €` thousands, and nothing there
    /// makes them a fraction. A repeated header may have another spelling.
    Version5,
    /// The newest version for a converted sheet, whose delimiter and quotes do not come from its author.
    Workbook,
}

impl CsvRules {
    pub const NEWEST: Self = Self::Version5;

    pub fn select_for_version(engine_version: u32) -> Self {
        match engine_version {
            ..=2 => Self::Version2,
            3 => Self::Version3,
            4 => Self::Version4,
            5.. => Self::Version5,
        }
    }
}

fn reject<T>(message: impl Into<String>) -> Result<T, SyntaxError> {
    Err(SyntaxError::new(0, message))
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

pub(super) struct CsvSplitter {
    /// From the `csvDelimiter` parameter or a `sep=` line.
    explicit_delimiter: Option<u8>,
    rules: CsvRules,
    parser: RowParser,
    legacy_check: UnmatchedQuoteCheck,
    /// Set before a payload is logged, unless it is strict.
    pub ambiguity_check: Option<Box<AmbiguityCheck>>,
    pub header: Option<CsvHeader>,
    pub renamed_labels: BTreeMap<String, String>,
    /// Whether rows are converted before all are split. The decimal marks of the columns are then
    /// unknown, so the values of ambiguous numbers are arbitrary.
    pub is_streaming: bool,
}

impl CsvSplitter {
    pub fn new(explicit_delimiter: Option<u8>, rules: CsvRules) -> Self {
        Self {
            explicit_delimiter,
            rules,
            parser: RowParser::new(b','),
            legacy_check: UnmatchedQuoteCheck::default(),
            ambiguity_check: None,
            header: None,
            renamed_labels: BTreeMap::new(),
            is_streaming: false,
        }
    }

    pub fn read_token(&mut self, input: &[u8], is_last: bool) -> Result<Token, SyntaxError> {
        let token = self.parse_token(input, is_last)?;
        if let (Some(check), Token::Record(length) | Token::Separator(length)) =
            (&mut self.ambiguity_check, &token)
        {
            check.advance_over(&input[..*length]);
        }
        Ok(token)
    }

    fn parse_token(&mut self, input: &[u8], is_last: bool) -> Result<Token, SyntaxError> {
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
        if let Some(check) = &mut self.ambiguity_check {
            check.check_row(&self.parser, &input[..length], self.header.as_ref())?;
        }
        if let CsvRules::Version2 | CsvRules::Version3 = self.rules {
            let rules = self.header.as_ref().map_or(CsvRules::Version2, |header| header.rules);
            self.parser.check_joined_rows(rules)?;
        }
        if self.parser.get_content().trim_ascii().is_empty() {
            return Ok(Token::Separator(length));
        }
        let may_have_other_delimiter = match &self.header {
            Some(header) => header.columns.len() == 1 && self.explicit_delimiter.is_none(),
            None => true,
        };
        if may_have_other_delimiter
            && self.parser.get_cell_count() == 1
            && let Some((_, delimiter)) = count_delimiters(&input[..length]).0.first()
        {
            return reject(format!(
                "the header has one column, but a row contains the delimiter `{}` (remove any \
                 title above the header, or set `csvDelimiter` to the file's delimiter)",
                delimiter.escape_ascii()
            ));
        }
        if let Some(header) = &mut self.header {
            if self.rules == CsvRules::Version3 {
                self.legacy_check.check_row(&self.parser)?;
            }
            if !self.is_streaming {
                header.record_decimal_marks(&self.parser, &[]);
            } else if header.names.is_reordered_by(&self.parser) {
                return reject("a row repeats the header in another order");
            }
            return Ok(Token::Record(length));
        }
        decode_utf8(&input[..length])?;
        self.parser.skips_space =
            self.parser.skipped_space_count + 1 == self.parser.get_cell_count();
        let header =
            self.header.insert(CsvHeader::parse(&self.parser, &self.renamed_labels, self.rules)?);
        if self.is_streaming {
            header.assume_decimal_points();
        }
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
