//! Column values and their total order.

use std::borrow::Cow;
use std::fmt;

use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

use crate::{NumberSpelling, parse_number_spelling};

const SIGN_BIT: u64 = 1 << 63;
/// Integers below this magnitude (2^53) are exact in an `f64`.
const EXACT_FLOAT_LIMIT: f64 = 9_007_199_254_740_992.0;
/// Integers up to this magnitude (2^64) are exact in a [`Number`].
const EXACT_INTEGER_LIMIT: f64 = 18_446_744_073_709_551_616.0;

/// serde_json writes much smaller fractions with an exponent.
const MIN_PLAIN_FRACTION: f64 = 0.001;

/// Unlike `""`, this has a mapped address. With AVX-512, `memcmp` reads empty strings by a masked
/// load, which is many times slower on an unmapped page.
pub(super) const EMPTY_TEXT: &str = " ".split_at(0).0;

/// A string with more digits than a [`Number`] distinguishes is an identifier.
const MAX_DIGIT_COUNT: usize = 19;

/// The length of `2026-06-01t16:00:00`, and of a normalized timestamp.
pub(crate) const DATE_TIME_LENGTH: usize = 19;
const TIMESTAMP_LENGTH: usize = 30;

/// The range of `jiff::Timestamp` ends in this month, before the common upper bound 9999-12-31.
pub(crate) const LAST_MONTH_PREFIX: &str = "9999-12-";

/// Precedes the original text of a further spelling, which therefore sorts after all ordinary ones.
pub(super) const FURTHER_SPELLING_PREFIX: &str = "\u{10FFFF}";

/// A totally ordered number that represents every `f64`, `i64` and `u64` exactly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Number {
    /// The nearest `f64`, encoded so that integer order is numeric order.
    pub(super) ordered_bits: u64,
    /// The exact integer minus the nearest `f64`.
    pub(super) residual: i16,
}

impl Number {
    /// Parses decimal or exponent notation. Magnitudes beyond `f64` saturate.
    pub fn parse(text: &str) -> Option<Self> {
        // Rejects "inf" and "NaN", which `f64::from_str` accepts.
        if text.ends_with(|character: char| character.is_ascii_alphabetic()) {
            return None;
        }
        // Adding zero turns negative zero into zero.
        let nearest = text.parse::<f64>().ok()?.clamp(f64::MIN, f64::MAX) + 0.0;
        let mut residual = 0;
        if (EXACT_FLOAT_LIMIT..=EXACT_INTEGER_LIMIT).contains(&nearest.abs()) {
            let integer_part = text.split_once('.').map_or(text, |(integer, _)| integer);
            if let (Ok(integer), false) = (integer_part.parse::<i128>(), text.contains(['e', 'E']))
            {
                residual = (integer - nearest as i128) as i16;
            }
        }
        Some(Self { residual, ..Self::from_f64(nearest) })
    }

    /// `number` is finite, and not negative zero.
    #[inline]
    pub(crate) fn from_f64(number: f64) -> Self {
        let bits = number.to_bits();
        Self {
            ordered_bits: if bits & SIGN_BIT == 0 { bits | SIGN_BIT } else { !bits },
            residual: 0,
        }
    }

    /// Returns the value of a normalized string, if it has only one. A plain decimal such as `1.234`
    /// has the value that it has in JSON.
    pub(crate) fn from_text(text: &str) -> Option<Self> {
        let digit_count = text.bytes().filter(u8::is_ascii_digit).count();
        if !(1..=MAX_DIGIT_COUNT).contains(&digit_count) {
            return None;
        } else if is_decimal(text) {
            return Self::parse(text);
        }
        match parse_number_spelling(text)? {
            NumberSpelling::Unambiguous { json, .. } => Self::parse(&json),
            NumberSpelling::Ambiguous { .. } => None,
        }
    }

    /// Appends what [`fmt::Display`] writes, in a fraction of its time.
    pub fn write_json(self, output: &mut Vec<u8>) {
        let nearest = self.to_f64();
        match nearest.abs() {
            ..EXACT_FLOAT_LIMIT if nearest.fract() == 0.0 => {
                serde_json::to_writer(output, &(nearest as i64))
            }
            MIN_PLAIN_FRACTION..EXACT_FLOAT_LIMIT => serde_json::to_writer(output, &nearest),
            _ => return output.extend_from_slice(self.to_string().as_bytes()),
        }
        .expect("a Vec accepts every write");
    }

    pub fn to_f64(self) -> f64 {
        let bits = self.ordered_bits;
        f64::from_bits(if bits & SIGN_BIT == 0 { !bits } else { bits ^ SIGN_BIT })
    }
}

impl fmt::Display for Number {
    /// Writes a valid JSON number, without a fraction when it is an integer.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let nearest = self.to_f64();
        if nearest.abs() <= EXACT_INTEGER_LIMIT && nearest.fract() == 0.0 {
            (nearest as i128 + i128::from(self.residual)).fmt(formatter)
        } else {
            nearest.fmt(formatter)
        }
    }
}

/// What sorting compares: numbers and numeric strings first, then normalized strings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ValueKey<'a> {
    Number(Number),
    String(&'a str),
}

impl ValueKey<'_> {
    /// Whether a facet may list this key under an equal number, as it does a string of 20 digits. It
    /// then takes none of the facet's `maxValuesPerFacet` entries.
    pub fn may_join_number(self) -> bool {
        matches!(self, Self::String(text) if text.len() > MAX_DIGIT_COUNT && is_decimal(text))
    }
}

/// A number, string or boolean of a document. Booleans are the strings `true` and `false`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "CompactValue<'a>", into = "CompactValue<'a>", bound(deserialize = "'de: 'a"))]
pub struct ColumnValue<'a> {
    pub key: ValueKey<'a>,
    /// The result of [`normalize_facet_text`], with a timestamp in UTC. Empty for a JSON number.
    pub normalized: &'a str,
    /// The spelling in the document. Empty for a JSON number.
    pub original: &'a str,
}

/// A [`ColumnValue`] in a message, which has each text once.
#[derive(Serialize, Deserialize)]
struct CompactValue<'a> {
    number: Option<Number>,
    normalized: &'a str,
    /// Absent if it equals `normalized`.
    original: Option<&'a str>,
}

impl<'a> From<ColumnValue<'a>> for CompactValue<'a> {
    fn from(ColumnValue { key, normalized, original }: ColumnValue<'a>) -> Self {
        let number = if let ValueKey::Number(number) = key { Some(number) } else { None };
        Self { number, normalized, original: (original != normalized).then_some(original) }
    }
}

impl<'a> From<CompactValue<'a>> for ColumnValue<'a> {
    fn from(CompactValue { number, normalized, original }: CompactValue<'a>) -> Self {
        let key = number.map_or(ValueKey::String(normalized), ValueKey::Number);
        Self { key, normalized, original: original.unwrap_or(normalized) }
    }
}

impl<'a> ColumnValue<'a> {
    pub fn from_number(number: Number) -> Self {
        Self { key: ValueKey::Number(number), normalized: EMPTY_TEXT, original: EMPTY_TEXT }
    }

    pub fn from_text(normalized: &'a str, original: &'a str) -> Self {
        let key =
            Number::from_text(normalized).map_or(ValueKey::String(normalized), ValueKey::Number);
        Self { key, normalized, original }
    }

    /// True for every timestamp and for few other strings.
    pub(crate) fn is_timestamp(self) -> bool {
        let text = self.normalized.as_bytes();
        text.len() == TIMESTAMP_LENGTH && [text[10], text[19], text[29]] == *b"t.z"
    }

    /// Whether this is a timestamp whose row also has a smaller spelling of the same instant. Filters
    /// need it, because a plain date compares with the written text. Facets do not count it.
    pub(crate) fn is_further_spelling(self) -> bool {
        self.original.starts_with(FURTHER_SPELLING_PREFIX)
            && !self.normalized.starts_with(FURTHER_SPELLING_PREFIX)
    }

    /// Like `normalized`, but a timestamp keeps its offset.
    pub fn get_written_text(self) -> Cow<'a, str> {
        match self.is_timestamp() {
            true if self.is_further_spelling() => {
                normalize_facet_text(&self.original[FURTHER_SPELLING_PREFIX.len()..]).into()
            }
            true => normalize_facet_text(self.original).into(),
            false => self.normalized.into(),
        }
    }

    /// Returns the original text, or the digits of a JSON number.
    pub fn get_spelling(self) -> Cow<'a, str> {
        match self.key {
            ValueKey::Number(number) if self.original.is_empty() => number.to_string().into(),
            _ => self.original.into(),
        }
    }

    /// Equal for values with one identity, and in a fraction of its memory.
    pub fn hash_identity(self) -> u128 {
        match self.key {
            ValueKey::Number(number) if self.normalized.is_empty() => {
                u128::from(number.ordered_bits) << 16 | u128::from(number.residual as u16)
            }
            _ => twox_hash::XxHash3_128::oneshot(self.normalized.as_bytes()),
        }
    }

    /// Drops the spelling. Facets and distinct treat values with one identity as the same value.
    pub fn get_identity(self) -> Self {
        Self { original: EMPTY_TEXT, ..self }
    }
}

#[inline]
pub(super) fn decode_text(bytes: &[u8]) -> &str {
    match bytes {
        [] => EMPTY_TEXT,
        // SAFETY: ASCII is UTF-8. This test is inlined, and much faster for a short text.
        bytes if bytes.is_ascii() => unsafe { str::from_utf8_unchecked(bytes) },
        bytes => str::from_utf8(bytes).expect("the text of a column value is UTF-8"),
    }
}

/// Trims, decomposes (NFKD) and lowercases `text`. Strings compare in this form.
pub fn normalize_facet_text(text: &str) -> String {
    let text = text.trim();
    if text.is_ascii() {
        text.to_ascii_lowercase()
    } else {
        text.nfkd().collect::<String>().to_lowercase()
    }
}

/// Converts a normalized RFC 3339 timestamp to UTC with nine fractional digits, so that the order
/// of texts is the order of instants.
pub(crate) fn normalize_timestamp(text: &str) -> Option<String> {
    normalize_with_jiff(text).or_else(|| normalize_last_month_timestamp(text))
}

/// Whether the normalized `text` is a timestamp after 9999-12-30T22:00:00Z, where `jiff` ends.
pub(crate) fn is_last_day_timestamp(text: &str) -> bool {
    normalize_last_month_timestamp(text).is_some() && normalize_with_jiff(text).is_none()
}

fn normalize_with_jiff(text: &str) -> Option<String> {
    let bytes = text.as_bytes();
    if bytes.len() < 16 || [bytes[4], bytes[7], bytes[13]] != *b"--:" || text.ends_with(']') {
        return None;
    }
    let timestamp: jiff::Timestamp = text.parse().ok()?;
    Some(format!("{timestamp:.9}").to_ascii_lowercase())
        .filter(|normalized| normalized.len() == TIMESTAMP_LENGTH)
}

/// Like [`normalize_timestamp`], for a text that starts with [`LAST_MONTH_PREFIX`]. The days of the
/// year 10000 become December 32 and later, which keeps the order.
fn normalize_last_month_timestamp(text: &str) -> Option<String> {
    let shifted = format!("9998-12-{}", text.strip_prefix(LAST_MONTH_PREFIX)?);
    let shifted = normalize_with_jiff(&shifted)?;
    Some(match shifted.strip_prefix("9999-01-") {
        Some(rest) => {
            format!("{LAST_MONTH_PREFIX}{}{}", 31 + rest[..2].parse::<u8>().ok()?, &rest[2..])
        }
        None => format!("9999{}", &shifted[4..]),
    })
}

/// Whether `text` matches `-?[0-9]+(\.[0-9]+)?`.
fn is_decimal(text: &str) -> bool {
    let magnitude = text.strip_prefix('-').unwrap_or(text);
    let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    magnitude.splitn(2, '.').all(is_digits)
}

/// Whether equality by value is safe for the numeric string `text`. Leading zeros, or groups of
/// digits as in `1 457 429 192`, denote an identifier.
pub(crate) fn is_quantity(text: &str) -> bool {
    !matches!(text.trim_start_matches('-').as_bytes(), [b'0', b'0'..=b'9', ..])
        && !has_only_digit_groups(text)
}

pub(crate) fn has_only_digit_groups(text: &str) -> bool {
    let bytes = text.trim_start_matches('-').as_bytes();
    let is_grouped = |separator| {
        bytes.iter().all(|&byte| byte.is_ascii_digit() || byte == separator)
            && bytes.iter().filter(|&&byte| byte == separator).count()
                > usize::from(separator == b'.')
    };
    is_grouped(b' ') || is_grouped(b'.')
}
