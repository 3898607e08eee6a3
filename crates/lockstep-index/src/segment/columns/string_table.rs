//! A hash table over the strings of a column's dictionary, for equality conditions.
//!
//! A binary search takes two dependent cache misses at each of its lower levels. The table is built
//! in memory once the searches of a column have cost as much as building it.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use foldhash::fast::RandomState;

use super::Column;
use super::column::RecordHandle;

/// A slot holds a code in this many low bits, and bits of its hash above. Larger dictionaries get
/// no table, which bounds it to 2 MiB and its construction to a few milliseconds.
const CODE_BITS: u32 = 18;
const CODE_MASK: u32 = (1 << CODE_BITS) - 1;
/// No string has the code 0.
const EMPTY_SLOT: u32 = 0;
/// One binary search costs about as much as inserting this many strings.
const INSERTIONS_PER_SEARCH: u32 = 64;

#[derive(Default)]
pub(super) struct LazyStringTable {
    search_count: AtomicU32,
    table: OnceLock<StringTable>,
}

/// Maps each normalized text to its first code, with linear probing.
struct StringTable {
    hasher: RandomState,
    /// At most half are occupied, and their number is a power of two.
    slots: Vec<u32>,
}

impl StringTable {
    fn new(column: &Column) -> Self {
        let codes = column.get_string_codes();
        let slots = vec![EMPTY_SLOT; (codes.len() * 2).next_power_of_two()];
        let (mut table, mut previous_text) = (Self { hasher: RandomState::default(), slots }, None);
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

    /// Returns the high bits of the slot of `text`, and its probe sequence.
    fn hash_text(&self, text: &[u8]) -> (u32, impl Iterator<Item = usize> + use<>) {
        let (hash, mask) = (self.hasher.hash_one(text), self.slots.len() - 1);
        let indexes = (hash as usize & mask..).map(move |index| index & mask);
        ((hash >> 32) as u32 & !CODE_MASK, indexes)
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
    let LazyStringTable { search_count, table } = &record.string_table;
    table.get().or_else(|| {
        let code_count = column.get_code_count();
        // Exactly one search builds the table, and the others do not wait for it.
        let is_due = code_count <= CODE_MASK
            && search_count.fetch_add(1, Relaxed) == code_count / INSERTIONS_PER_SEARCH;
        is_due.then(|| table.get_or_init(|| StringTable::new(column)))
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
