//! The short numbers of a column, such as prices and counts. Their digits are an index into a bitset,
//! which saves parsing and hashing them, and a cache miss for each.

use super::ENTRIES_PER_YIELD;
use crate::columns::Number;
use crate::parallel::yield_core;

/// Distinguishes a key from a code.
const KEY_FLAG: u32 = 1 << 31;
const MAX_LENGTH: usize = 7;
/// Bounds the bitset of a column whose numbers are sparse.
const MAX_WORDS_PER_ENTRY: usize = 1;

#[derive(Default)]
pub(super) struct ShortNumbers {
    /// By [`compute_index`].
    words: Vec<u64>,
}

impl ShortNumbers {
    /// Returns the key of the JSON number `digits` and whether it is new, unless it is too long or too
    /// large for a column of `entry_count` entries.
    #[inline]
    pub fn insert_number(&mut self, digits: &str, entry_count: usize) -> Option<(u32, bool)> {
        let index = compute_index(digits)?;
        let (word_index, bit) = (index as usize / 64, 1 << (index % 64));
        if word_index >= self.words.len() {
            if word_index >= entry_count * MAX_WORDS_PER_ENTRY {
                return None;
            }
            self.words.resize(word_index + 1, 0);
        }
        let word = &mut self.words[word_index];
        Some((index | KEY_FLAG, std::mem::replace(word, *word | bit) & bit == 0))
    }

    /// Replaces the keys in `entries` by codes from `first_code` on. Returns the number of each code.
    pub fn assign_codes(self, first_code: u32, entries: &mut [(u32, u32)]) -> Vec<(Number, u32)> {
        let (mut numbers, mut first_codes) = (Vec::new(), Vec::with_capacity(self.words.len()));
        for (&(mut word), first_index) in self.words.iter().zip((0..).step_by(64)) {
            first_codes.push(first_code + numbers.len() as u32);
            while word != 0 {
                let number = decode_index(first_index + word.trailing_zeros());
                numbers.push((number, first_code + numbers.len() as u32));
                word &= word - 1;
            }
        }
        let entries = if numbers.is_empty() { &mut [] } else { entries };
        for entries in entries.chunks_mut(ENTRIES_PER_YIELD) {
            yield_core();
            for (_, code) in entries.iter_mut().filter(|(_, code)| *code >= KEY_FLAG) {
                let word_index = (*code - KEY_FLAG) as usize / 64;
                let lower_bits = self.words[word_index] & ((1 << (*code % 64)) - 1);
                *code = first_codes[word_index] + lower_bits.count_ones();
            }
        }
        numbers
    }
}

/// For a short JSON number with at most two decimals, returns a small integer that determines it.
#[inline]
fn compute_index(digits: &str) -> Option<u32> {
    let parse_digits = |initial: u32, digits: &[u8]| {
        digits.iter().try_fold(initial, |value, byte| {
            byte.is_ascii_digit().then(|| value * 10 + u32::from(byte - b'0'))
        })
    };
    let hundredths = match digits.as_bytes() {
        bytes if bytes.len() > MAX_LENGTH => return None,
        [integer @ .., b'.', tenths, hundredths] => {
            parse_digits(parse_digits(0, integer)?, &[*tenths, *hundredths])?
        }
        [integer @ .., b'.', tenths] => parse_digits(parse_digits(0, integer)?, &[*tenths, b'0'])?,
        integer => return Some(parse_digits(0, integer)? * 2),
    };
    Some(hundredths * 2 + 1)
}

/// A division of exact integers rounds to the nearest `f64`, as parsing does.
fn decode_index(index: u32) -> Number {
    Number::from_f64(f64::from(index / 2) / if index % 2 == 1 { 100.0 } else { 1.0 })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_entry_gets_the_code_of_its_parsed_number() {
        let spellings = (0..30_000).step_by(7).flat_map(|value| {
            let (integer, cents) = (value / 10, value % 100);
            [
                format!("{value}"),
                format!("{integer}.{cents:02}"),
                format!("{integer}.{}", value % 10),
                format!("{integer}e{}", value % 3),
                format!("-{integer}.5"),
            ]
        });
        let (spellings, mut numbers) = (Vec::from_iter(spellings), ShortNumbers::default());
        let insert_number = |(digits, ordinal): (&String, u32)| {
            Some((ordinal, numbers.insert_number(digits, 1 << 20)?.0))
        };
        let mut entries = Vec::from_iter(spellings.iter().zip(0..).filter_map(insert_number));
        assert_eq!(entries.len(), spellings.len() * 3 / 5);
        let numbers = numbers.assign_codes(9, &mut entries);
        for (ordinal, code) in entries {
            let expected = Number::parse(&spellings[ordinal as usize]).unwrap();
            assert_eq!(numbers[code as usize - 9], (expected, code));
        }
    }
}
