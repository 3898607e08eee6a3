//! Finds the values of a field that words of a query spell.

use std::borrow::Cow;
use std::sync::Arc;

use twox_hash::XxHash3_64;

use super::layout::FIRST_VALUE_CODE;
use super::{Column, FieldView};
use crate::SegmentView;
use crate::analysis::normalize_text;
use crate::cache::ANY_SECTION_SIZE;

/// Appends the letters and digits of `text` in their normal form, which are its *key*. A decimal mark
/// or fraction bar between digits stays, because `1.5` and `1/5` are not `15`.
pub fn push_value_key(text: &str, key: &mut String) {
    let text = normalize_text(text);
    let is_digit_at = |offset| text.as_bytes().get(offset).is_some_and(u8::is_ascii_digit);
    key.extend(text.char_indices().filter_map(|(offset, character)| match character {
        '.' | ',' | '/' if is_digit_at(offset.wrapping_sub(1)) && is_digit_at(offset + 1) => {
            Some(if character == '/' { '/' } else { '.' })
        }
        _ => character.is_alphanumeric().then_some(character),
    }));
}

/// The hash of each value's key and its code, ascending.
type KeyTable = Arc<[(u64, u32)]>;

/// The values of one field in one segment by their keys. Some may be in no live document.
pub struct Vocabulary<'a>(Vec<(Column<'a>, KeyTable)>);

fn create_key_table(column: &Column) -> KeyTable {
    let hash_key = |code| {
        let mut key = String::new();
        push_value_key(&column.get_value(code).get_spelling(), &mut key);
        (XxHash3_64::oneshot(key.as_bytes()), code)
    };
    let mut entries = Vec::from_iter((FIRST_VALUE_CODE..column.get_code_count()).map(hash_key));
    entries.sort_unstable();
    entries.into()
}

impl<'a> Vocabulary<'a> {
    pub fn new(segment: &'a SegmentView, path: &str) -> Self {
        let open_run = |(_, column): (_, &Column<'a>)| {
            let (cache, create_entry) =
                (&column.owner.caches.vocabularies, || (create_key_table(column), 0));
            (
                column.clone(),
                cache.get_or_compute(ANY_SECTION_SIZE, column.record.offset, create_entry),
            )
        };
        Self(FieldView::open_stored(segment, path).iterate_runs().map(open_run).collect())
    }

    /// Iterates over the spellings of all values. They may repeat.
    pub fn iterate_all_spellings(&self) -> impl Iterator<Item = Cow<'a, str>> {
        let values = (self.0.iter())
            .flat_map(|(column, table)| table.iter().map(move |entry| column.get_value(entry.1)));
        values.filter(|it| !it.is_further_spelling()).map(|it| it.get_spelling())
    }

    /// Iterates over the spellings of the values that have `key`. They may repeat.
    pub fn iterate_spellings(&self, key: &str) -> impl Iterator<Item = Cow<'a, str>> {
        let hash = XxHash3_64::oneshot(key.as_bytes());
        let values = self.0.iter().flat_map(move |(column, table)| {
            let entries = &table[table.partition_point(|entry| entry.0 < hash)..];
            entries.iter().take_while(move |entry| entry.0 == hash).map(|it| column.get_value(it.1))
        });
        let spellings = values.filter(|it| !it.is_further_spelling()).map(|it| it.get_spelling());
        spellings.filter(move |spelling| {
            let mut other_key = String::new();
            push_value_key(spelling, &mut other_key);
            other_key == key
        })
    }
}
