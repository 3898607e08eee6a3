//! Numbers the values of a column in ascending order, and encodes them.

use std::cell::Cell;

use lockstep_codec::bitsets::contains_bit;

use super::{Output, Scratch};
use crate::columns::layout::{DictionaryLayout, FIRST_VALUE_CODE, TimestampLayout};
use crate::columns::{ColumnValue, DATE_TIME_LENGTH, ValueKey};
use crate::parallel::yield_periodically;

/// The entry of an unused code in a code map. As an ordinal, it denotes a deleted document.
pub(super) const UNUSED_CODE: u32 = u32::MAX;

/// The values of a column under *source codes*: markers, and then values in any order, which may
/// repeat and may be unused.
pub(super) trait ValueSource {
    /// The exclusive upper bound of source codes.
    fn get_code_count(&self) -> usize;

    fn get_value(&self, source_code: u32) -> ColumnValue<'_>;

    /// Iterates over the codes that satisfy `is_used`, in ascending order of their values.
    fn iterate_values(
        &self,
        is_used: impl Fn(u32) -> bool + Copy,
    ) -> impl Iterator<Item = (u32, ColumnValue<'_>)>;
}

pub(super) struct Dictionary<'a, Source> {
    source: &'a Source,
    /// The final code of each source code.
    pub code_map: Scratch<u32>,
    /// A source code for each value.
    source_codes: Scratch<u32>,
    value_count: u32,
    numeric_count: u32,
    numeric_string_count: usize,
    text_bytes: u64,
    /// A bit for each code whose value is another spelling of the previous one, and need not stay
    /// beside it in a row.
    respellings: Vec<u64>,
    /// The largest number of values with one sort key.
    pub max_tie_count: u32,
}

impl<'a, Source: ValueSource> Dictionary<'a, Source> {
    pub fn new(output: &Output, source: &'a Source, used_codes: &[u32]) -> Self {
        let mut code_map = output.create_scratch::<u32>(source.get_code_count());
        let map = Cell::from_mut(&mut code_map[..]).as_slice_of_cells();
        map.iter().for_each(|code| code.set(UNUSED_CODE));
        used_codes.iter().for_each(|&code| map[code as usize].set(0));
        (0..FIRST_VALUE_CODE).for_each(|marker| map[marker as usize].set(marker));

        let mut source_codes = output.create_scratch(map.len().min(used_codes.len()));
        let mut respellings = vec![0; (source_codes.len() + FIRST_VALUE_CODE as usize) / 64 + 1];
        let (mut value_count, mut numeric_count, mut numeric_string_count) = (0, 0, 0);
        let (mut text_bytes, mut tie_count, mut max_tie_count) = (0, 0, 0);
        let mut previous = None::<ColumnValue>;
        for (source_code, value) in source.iterate_values(|code| map[code as usize].get() == 0) {
            yield_periodically(source_code as usize);
            if previous != Some(value) {
                let tied = previous.replace(value).filter(|previous| previous.key == value.key);
                let code = (FIRST_VALUE_CODE + value_count) as usize;
                let is_respelling = tied.is_some_and(|tied| tied.normalized == value.normalized)
                    && !value.is_further_spelling();
                respellings[code / 64] |= u64::from(is_respelling) << (code % 64);
                tie_count = if tied.is_some() { tie_count + 1 } else { 1 };
                max_tie_count = max_tie_count.max(tie_count);
                source_codes[value_count as usize] = source_code;
                value_count += 1;
                let is_numeric = matches!(value.key, ValueKey::Number(_));
                numeric_count += u32::from(is_numeric);
                numeric_string_count += usize::from(is_numeric && !value.normalized.is_empty());
                text_bytes += list_texts(value).map(str::len).into_iter().sum::<usize>() as u64;
            }
            map[source_code as usize].set(FIRST_VALUE_CODE + value_count - 1);
        }
        Self {
            source,
            code_map,
            source_codes,
            value_count,
            numeric_count,
            numeric_string_count,
            text_bytes,
            respellings,
            max_tie_count,
        }
    }

    /// Whether the final codes `smaller` and `larger` are equal or spell one value.
    #[inline]
    pub fn is_same_value(&self, smaller: u32, larger: u32) -> bool {
        (smaller + 1..larger + 1).all(|code| contains_bit(&self.respellings, code))
    }

    fn get_value(&self, code: u32) -> ColumnValue<'a> {
        self.source.get_value(self.source_codes[(code - FIRST_VALUE_CODE) as usize])
    }

    /// Iterates over the first `count` values and their final codes.
    fn iterate_values(&self, count: u32) -> impl Iterator<Item = (ColumnValue<'a>, u32)> {
        let codes = self.source_codes[..count as usize].iter();
        codes.map(|&code| self.source.get_value(code)).zip(FIRST_VALUE_CODE..)
    }

    pub fn write(&self, output: &mut Output) -> DictionaryLayout {
        let iterate_numbers = || {
            self.iterate_values(self.numeric_count).map(|(value, _)| match value.key {
                ValueKey::Number(number) => number,
                ValueKey::String(_) => unreachable!("numbers precede strings"),
            })
        };
        let mut max_residual = 0;
        for number in iterate_numbers() {
            output.append_bytes(&number.ordered_bits.to_le_bytes());
            max_residual = max_residual.max(number.residual as u16);
        }
        let residuals = iterate_numbers().map(|number| (number.residual as u16).into());
        // An array of width 0 needs no values.
        let residual_count = if max_residual == 0 { 0 } else { usize::MAX };
        let residuals = output.write_packed(max_residual.into(), residuals.take(residual_count));

        let text_count = if self.text_bytes == 0 { 0 } else { self.value_count };
        let (texts_offset, mut timestamps) = (output.get_offset(), None);
        for (value, code) in self.iterate_values(text_count) {
            list_texts(value).iter().for_each(|text| output.append_bytes(text.as_bytes()));
            if value.is_timestamp() {
                let layout = TimestampLayout { codes: code..code, has_offsets: false };
                let layout = timestamps.get_or_insert(layout);
                let written = value.original.get(..DATE_TIME_LENGTH).unwrap_or_default();
                let normalized = &value.normalized.as_bytes()[..DATE_TIME_LENGTH];
                layout.has_offsets |= !written.as_bytes().eq_ignore_ascii_case(normalized);
                layout.codes.end = code + 1;
            }
        }
        let texts = self.iterate_values(text_count).flat_map(|(value, _)| list_texts(value));
        let ends = texts.scan(0, |end, text| {
            *end += text.len() as u64;
            Some(*end)
        });
        DictionaryLayout {
            value_count: self.value_count,
            numeric_count: self.numeric_count,
            residuals,
            texts_offset,
            text_ranges: output.write_packed(self.text_bytes, [0].into_iter().chain(ends)),
            numeric_strings: {
                let entries = self.sort_numeric_strings(output);
                let codes = entries.iter().map(|&[_, low]| low & u64::from(u32::MAX));
                output.write_packed((FIRST_VALUE_CODE + self.numeric_count).into(), codes)
            },
            timestamps,
        }
    }

    /// Returns the first 12 bytes and the code of each numeric string, in lexicographic order.
    fn sort_numeric_strings(&self, output: &Output) -> Scratch<[u64; 2]> {
        let mut entries = output.create_scratch::<[u64; 2]>(self.numeric_string_count);
        let strings = self.iterate_values(self.numeric_count);
        let strings = strings.filter(|(value, _)| !value.normalized.is_empty());
        for (entry, (value, code)) in entries.iter_mut().zip(strings) {
            let (mut bytes, length) = ([0; 16], value.normalized.len().min(12));
            bytes[..length].copy_from_slice(&value.normalized.as_bytes()[..length]);
            let key = u128::from_be_bytes(bytes) | u128::from(code);
            *entry = [(key >> 64) as u64, key as u64];
        }
        entries.sort_unstable();
        let get_prefix = |&[high, low]: &[u64; 2]| (high, low >> 32);
        for ties in entries.chunk_by_mut(|left, right| get_prefix(left) == get_prefix(right)) {
            ties.sort_unstable_by_key(|&[_, low]| (self.get_value(low as u32).normalized, low));
        }
        entries
    }
}

/// Returns the normalized text, and the original text if it differs.
fn list_texts(value: ColumnValue<'_>) -> [&str; 2] {
    [value.normalized, if value.original == value.normalized { "" } else { value.original }]
}
