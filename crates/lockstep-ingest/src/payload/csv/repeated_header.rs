//! Recognizes the header of a second file below the rows of the first.

use std::collections::{BTreeSet, HashMap};

use super::ambiguity::Ambiguity;
use super::header::split_type_suffix;
use super::row_parser::RowParser;
use super::totals::TotalsCheck;
use crate::document::normalize_attribute_name;

/// The names of the columns in the file, without regard to case, separators and types.
#[derive(Clone)]
pub(super) struct ColumnNames {
    /// The number of each distinct name.
    name_ids: HashMap<String, usize>,
    /// By column, the number of its name.
    column_ids: Vec<usize>,
    /// Whether a name can have each byte. Nearly every row fails this test in its first cell.
    allowed_bytes: [bool; 256],
}

fn normalize_label(label: &str) -> String {
    let label = label.trim_start_matches('\u{feff}').trim_matches('"').trim();
    let name = split_type_suffix(label).0;
    // `-` does not name the unnamed column.
    Some(normalize_attribute_name(name)).filter(|it| !it.is_empty()).unwrap_or_else(|| name.into())
}

impl ColumnNames {
    pub fn new<'a>(labels: impl Iterator<Item = &'a str>) -> Self {
        let (mut name_ids, mut column_ids) = (HashMap::new(), Vec::new());
        let mut allowed_bytes = std::array::from_fn(|byte| !(byte as u8).is_ascii_alphanumeric());
        for name in labels.map(normalize_label) {
            for byte in name.bytes() {
                allowed_bytes[usize::from(byte)] = true;
                allowed_bytes[usize::from(byte.to_ascii_uppercase())] = true;
            }
            let next_id = name_ids.len();
            column_ids.push(*name_ids.entry(name).or_insert(next_id));
        }
        Self { name_ids, column_ids, allowed_bytes }
    }

    fn find_name_id(&self, cell: &[u8]) -> Option<usize> {
        let mut name_bytes = cell.iter().take_while(|byte| **byte != b':');
        if !name_bytes.all(|byte| self.allowed_bytes[usize::from(*byte)]) {
            return None;
        }
        self.name_ids.get(&normalize_label(str::from_utf8(cell).ok()?)).copied()
    }

    fn iterate_name_ids(&self, parser: &RowParser) -> impl Iterator<Item = Option<usize>> {
        parser.iterate_cell_bytes().map(|cell| self.find_name_id(cell))
    }

    /// Whether each cell of the row in `parser` names its own column.
    pub fn is_repeated_by(&self, parser: &RowParser) -> bool {
        self.iterate_name_ids(parser).eq(self.column_ids.iter().copied().map(Some))
    }

    /// Whether the row in `parser` names the columns in another order. The rows below it then have
    /// that order too, so it cannot be skipped as one invalid row.
    pub fn is_reordered_by(&self, parser: &RowParser) -> bool {
        let ids: Option<BTreeSet<_>> = self.iterate_name_ids(parser).collect();
        ids.is_some_and(|ids| ids.len() == self.name_ids.len()) && !self.is_repeated_by(parser)
    }

    /// Finds a header that has only some of the names: that of the primary key and one in place of
    /// the id, or one in another column and no digit outside the names. The latter marks a header
    /// only if the row `follows_digits` in the records above it. A header without any of the names
    /// has distinct words, of which two are the first text in their columns. `totals` has the row.
    pub fn find_other_header(
        &self,
        parser: &RowParser,
        totals: &TotalsCheck,
        line: usize,
        follows_digits: bool,
    ) -> Option<Ambiguity> {
        let key_column = totals.get_key_column()?;
        let id = parser.iterate_cell_bytes().nth(key_column)?;
        let key_id = self.column_ids[key_column];
        let has_key_name = || {
            self.find_name_id(id).is_some()
                && self.iterate_name_ids(parser).any(|it| it == Some(key_id))
                && !self.is_repeated_by(parser)
        };
        let may_be_name =
            |cell: &[u8]| !cell.iter().any(u8::is_ascii_digit) || self.find_name_id(cell).is_some();
        let is_moved_name = |(cell, column_id): (&[u8], &usize)| {
            self.find_name_id(cell).is_some_and(|name_id| name_id != *column_id)
                && !cell.trim_ascii().is_empty()
        };
        let has_new_names = || {
            let is_word = |cell: &[u8]| String::from_utf8_lossy(cell).contains(char::is_alphabetic);
            let names = parser.iterate_cell_bytes().filter(|cell| is_word(cell));
            let unnamed_id = self.name_ids.get("");
            let cells = parser.iterate_cell_bytes().zip(&self.column_ids);
            let cells = cells.filter(|(cell, id)| Some(*id) != unnamed_id || !cell.is_empty());
            totals.count_columns_with_one_text() >= 2
                && BTreeSet::from_iter(names).len() == cells.count()
                && !self.is_repeated_by(parser)
        };
        let is_header = !id.is_empty()
            && may_be_name(id)
            && (has_key_name()
                || (follows_digits
                    && parser.iterate_cell_bytes().all(may_be_name)
                    && (parser.iterate_cell_bytes().zip(&self.column_ids).any(is_moved_name)
                        || has_new_names())));
        is_header.then(|| Ambiguity {
            readings: format!(
                "line {line} is either the document `{:.100}`, or the header of a second table",
                String::from_utf8_lossy(id)
            ),
            correction: "send each table as a file of its own",
        })
    }
}
