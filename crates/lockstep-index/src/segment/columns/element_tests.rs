//! Quick tests of an element's JSON that every selected element passes, and few others.

use std::ops::RangeInclusive;

use itertools::Itertools;
use memchr::memmem::Finder;

use super::layout::FIRST_VALUE_CODE;
use super::{Column, ValueKey};
use crate::iterate_members;

/// A test searches for at most this many strings.
const MAX_NEEDLE_COUNT: usize = 8;
/// An integer of this many digits is an exact `f64`.
const MAX_DIGIT_COUNT: usize = 15;

/// A field of the elements that a filter reads.
pub(super) struct TestedField<'a> {
    pub column: Column<'a>,
    /// Finds `"name":`, unless the field may be spelled otherwise.
    key: Option<Finder<'static>>,
}

pub(super) enum ElementTest<'t> {
    /// The JSON contains one of these.
    Strings(Vec<Finder<'t>>),
    /// The JSON has `key` with a value that is no short integer outside `interval`, or may lack it.
    Numbers { key: &'t Finder<'static>, interval: RangeInclusive<f64>, is_optional: bool },
}

/// Whether canonical JSON has `text` as it is.
fn is_unescaped(text: &str) -> bool {
    text.bytes().all(|byte| matches!(byte, b' '..=b'~') && byte != b'"' && byte != b'\\')
}

impl<'a> TestedField<'a> {
    /// `name` is relative to an element.
    pub fn new(column: Column<'a>, name: &str) -> Self {
        let is_one_key = is_unescaped(name) && !name.contains('.');
        Self { column, key: is_one_key.then(|| Finder::new(&format!("\"{name}\":")).into_owned()) }
    }

    /// Returns a test that the elements with `codes` pass, if they have few strings or no
    /// other values than numbers.
    pub fn create_test(&self, codes: &[u32]) -> Option<ElementTest<'_>> {
        let (column, forward) = (&self.column, self.column.open_forward());
        let mut value_codes = codes
            .iter()
            .map(|&element| forward.iterate_codes(element).find(|&code| code >= FIRST_VALUE_CODE));
        let (lowest, highest) = value_codes.clone().flatten().minmax().into_option()?;
        if let Some(key) = &self.key
            && let [ValueKey::Number(lowest), ValueKey::Number(highest)] =
                [lowest, highest].map(|code| column.get_key(code))
        {
            let interval = lowest.to_f64()..=highest.to_f64();
            return Some(ElementTest::Numbers {
                key,
                interval,
                is_optional: value_codes.contains(&None),
            });
        }
        let mut needles = Vec::<Finder>::new();
        value_codes.try_for_each(|code| {
            let text = column.get_value(code?).original;
            if needles.iter().any(|needle| needle.needle() == text.as_bytes()) {
                return Some(());
            }
            let is_usable = !text.is_empty() && is_unescaped(text);
            (is_usable && needles.len() < MAX_NEEDLE_COUNT).then(|| needles.push(Finder::new(text)))
        })?;
        Some(ElementTest::Strings(needles))
    }
}

/// Returns the members of `array` that pass all `tests`.
pub(super) fn list_candidates<'j>(array: &'j str, tests: &[ElementTest]) -> Vec<&'j str> {
    let passes_all = |json: &&str| tests.iter().all(|test| test.accepts_element(json.as_bytes()));
    let Some(ElementTest::Strings(needles)) = tests.first() else {
        return iterate_members(array).filter(passes_all).collect();
    };
    // One search of the whole array is much faster than one for each member.
    let offsets = needles.iter().map(|needle| needle.find_iter(array.as_bytes()));
    let (mut members, mut end) = (iterate_members(array), 0);
    let find_member = |offset| {
        (offset >= end).then(|| {
            members.find(|json| {
                end += 1 + json.len();
                offset < end
            })
        })?
    };
    offsets.kmerge().filter_map(find_member).filter(passes_all).collect()
}

impl ElementTest<'_> {
    /// `json` is a member of an array.
    #[inline]
    fn accepts_element(&self, json: &[u8]) -> bool {
        let (key, interval, is_optional) = match self {
            Self::Strings(needles) => return needles.iter().any(|it| it.find(json).is_some()),
            Self::Numbers { key, interval, is_optional } => (key, interval, *is_optional),
        };
        let mut rest = json;
        while let Some(offset) = key.find(rest) {
            rest = &rest[offset + key.needle().len()..];
            let digits = rest.iter().take(MAX_DIGIT_COUNT).take_while(|it| it.is_ascii_digit());
            let (integer, length) = digits.fold((0, 0), |(integer, length), digit| {
                (integer * 10 + i64::from(digit - b'0'), length + 1)
            });
            if !matches!(rest.get(length), Some(b',' | b'}'))
                || interval.contains(&(integer as f64))
            {
                return true;
            }
        }
        // What was found may be the key of a nested object, or the end of a longer key.
        is_optional
            && (rest.len() == json.len() || memchr::memchr2(b'{', b'\\', &json[1..]).is_some())
    }
}
