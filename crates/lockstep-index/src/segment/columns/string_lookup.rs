//! Finds a string in a column's dictionary, and builds the column's [`StringTable`] when it is due.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::fast::RandomState;

use super::column::RecordHandle;
use super::string_table::{CODE_MASK, LazyStringTable, StringTable};
use super::{Column, ColumnKind, Columns};

/// No string has the code 0.
const EMPTY_SLOT: u32 = 0;
/// One binary search costs about as much as inserting this many strings.
const INSERTIONS_PER_SEARCH: u32 = 64;

impl StringTable {
    fn new(column: &Column, hasher: RandomState) -> Self {
        let codes = column.get_string_codes();
        let slots = vec![EMPTY_SLOT; (codes.len() * 2).next_power_of_two()];
        let (mut table, mut previous_text) = (Self { hasher, slots }, None);
        for code in codes {
            let text = column.get_normalized_bytes(code);
            if previous_text.replace(text) != Some(text) {
                let (tag, mut indexes) = table.hash_text(text);
                let index = indexes.find(|&index| table.slots[index] == EMPTY_SLOT);
                table.slots[index.expect("half of the slots are empty")] = tag | code;
            }
        }
        table
    }
}

impl Columns {
    /// Disables each string table that differs from one built from the current bytes.
    pub(crate) fn verify_string_tables(&self) {
        let columns = self.get_table();
        for (path, record) in columns.decoded_records.into_iter().flatten() {
            if let Some(table) = record.string_table.table.get()
                && let Some(column) = columns.find_column(ColumnKind::Values, path)
                && StringTable::new(&column, table.hasher.clone()).slots != table.slots
            {
                record.string_table.is_corrupt.store(true, Relaxed);
            }
        }
    }
}

/// Returns the codes of the non-numeric strings whose normalized text is `text`.
pub(crate) fn find_equal_strings(column: &Column, text: &str) -> Range<u32> {
    let text = text.as_bytes();
    let Some(table) = get_string_table(column) else {
        return column.find_strings(|other| other.cmp(text));
    };
    let is_equal = |&code: &u32| column.get_normalized_bytes(code) == text;
    let (tag, indexes) = table.hash_text(text);
    let first_code = (indexes.map(|index| table.slots[index]))
        .take_while(|&slot| slot != EMPTY_SLOT)
        .filter_map(|slot| (slot & !CODE_MASK == tag).then_some(slot & CODE_MASK))
        .find(is_equal);
    first_code.map_or(0..0, |start| {
        start..start + 1 + (start + 1..column.get_code_count()).take_while(is_equal).count() as u32
    })
}

fn get_string_table<'a>(column: &Column<'a>) -> Option<&'a StringTable> {
    let RecordHandle::Borrowed(record) = column.record else { return None };
    let LazyStringTable { search_count, table, is_corrupt } = &record.string_table;
    if is_corrupt.load(Relaxed) {
        return None;
    }
    table.get().or_else(|| {
        let code_count = column.get_code_count();
        // Exactly one search builds the table, and the others do not wait for it.
        let is_due = code_count <= CODE_MASK
            && search_count.fetch_add(1, Relaxed) == code_count / INSERTIONS_PER_SEARCH;
        is_due.then(|| table.get_or_init(|| StringTable::new(column, RandomState::default())))
    })
}

#[cfg(test)]
mod tests {
    use super::find_equal_strings;
    use crate::Settings;
    use crate::columns::{ColumnKind, ColumnsBuilder};

    #[test]
    fn the_table_finds_the_codes_of_a_binary_search() {
        let settings =
            Settings { sortable_attributes: ["tag".to_owned()].into(), ..Settings::default() };
        let mut builder = ColumnsBuilder::new(&settings);
        for number in 0..3000 {
            let prefix = ["a", "A", ""][number as usize % 3];
            builder.add_document(number, &format!(r#"{{"tag":"{prefix}{}"}}"#, number / 4 * 2));
        }
        let columns = builder.finish_in_memory();
        let column = columns.get_table().find_column(ColumnKind::Values, "tag").unwrap();
        for text in (0..2000).map(|number| format!("a{number}")) {
            let expected = column.find_strings(|other| other.cmp(text.as_bytes()));
            assert!(find_equal_strings(&column, &text).eq(expected), "{text}");
        }
        assert_eq!(find_equal_strings(&column, "a8").len(), 2);
        assert!(column.record.string_table.table.get().is_some());
    }
}
