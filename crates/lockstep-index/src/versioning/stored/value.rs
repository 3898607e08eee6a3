//! Versions, and their parsing from documents and parameters.

use lockstep_types::{ApiError, ErrorCode, TimestampMicros};
use serde::{Deserialize, Serialize};

use crate::{find_nested_value, is_json_number};

/// Numbers are compared exactly to this many decimals, and must be below `10^MAX_INTEGER_DIGITS`.
const FRACTION_DIGITS: i64 = 12;
const MAX_INTEGER_DIGITS: i64 = 26;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum VersionKind {
    Number,
    Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct WriteVersion {
    /// A fixed-point number or nanoseconds since the Unix epoch. `None` is below every version
    /// that a client can send.
    value: Option<i128>,
    /// Counts the writes without a version that were placed just above `value`.
    step: u64,
    /// If not 0, the version is at least the time of the task with this token. A task is prepared
    /// before it has a time.
    pub(super) time_token: u64,
}

impl WriteVersion {
    pub const LOWEST: Self = Self { value: None, step: 0, time_token: 0 };

    fn from_value(value: i128) -> Self {
        Self { value: Some(value), ..Self::LOWEST }
    }

    pub fn from_timestamp(micros: TimestampMicros) -> Self {
        Self::from_value(i128::from(micros) * 1000)
    }

    /// Whether every write with a version has a higher one.
    pub fn is_below_all_values(self) -> bool {
        self.value.is_none() && self.time_token == 0
    }

    pub fn get_successor(self) -> Self {
        Self { step: self.step + 1, ..self }
    }

    /// For a version that a client sent, returns one between it and every lower version in use.
    pub fn get_predecessor(self) -> Self {
        let create_version =
            |value: i128| Self { step: u64::MAX / 2, ..Self::from_value(value.saturating_sub(1)) };
        self.value.map_or(self, create_version)
    }

    /// Replaces the token by the time that `find_time` returns for it.
    pub(super) fn resolve_token(self, find_time: impl FnOnce(u64) -> Self) -> Self {
        match self.time_token {
            0 => self,
            token => Self { time_token: 0, ..self }.max(find_time(token)),
        }
    }

    pub fn compute_hash(self) -> u64 {
        twox_hash::XxHash3_64::oneshot(&self.value.unwrap_or(0).to_le_bytes())
    }
}

impl Default for WriteVersion {
    fn default() -> Self {
        Self::LOWEST
    }
}

pub(crate) type ParsedVersion = (VersionKind, WriteVersion);

/// Checks the value of a `version` parameter.
pub fn validate_version(text: &str) -> Result<(), ApiError> {
    parse_version(text).map(drop)
}

pub(crate) fn parse_version(text: &str) -> Result<ParsedVersion, ApiError> {
    let parse_time =
        || Some((VersionKind::Time, text.parse::<jiff::Timestamp>().ok()?.as_nanosecond()));
    let parsed =
        parse_fixed_point(text).map(|value| (VersionKind::Number, value)).or_else(parse_time);
    parsed.map(|(kind, value)| (kind, WriteVersion::from_value(value))).ok_or_else(|| {
        let message = format!(
            "The version `{text:.100}` is invalid. Expected a number of at most \
             {MAX_INTEGER_DIGITS} integer digits, or an RFC 3339 time with an offset, such as \
             `2027-01-31T22:00:00Z`."
        );
        ApiError::new(ErrorCode::InvalidDocumentVersion, message)
    })
}

/// Returns the version in `attribute` of a canonical document. `null` and `""` are no version.
pub(crate) fn read_version(
    document: &str,
    attribute: &str,
) -> Result<Option<ParsedVersion>, ApiError> {
    match find_nested_value(document, attribute) {
        None | Some("null" | "\"\"") => Ok(None),
        Some(value) => parse_version(value.trim_matches('"')).map(Some),
    }
}

/// Whether a canonical document has `attribute`, with `null` or `""` as its value.
pub(crate) fn has_empty_version(document: &str, attribute: &str) -> bool {
    matches!(find_nested_value(document, attribute), Some("null" | "\"\""))
}

/// Scales a decimal number by `10^FRACTION_DIGITS` and truncates it.
fn parse_fixed_point(text: &str) -> Option<i128> {
    if !is_json_number(text) && (text.is_empty() || !text.bytes().all(|byte| byte.is_ascii_digit()))
    {
        return None;
    }
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let magnitude = mantissa.trim_start_matches('-');
    let (integer, fraction) = magnitude.split_once('.').unwrap_or((magnitude, ""));
    let digit_count =
        integer.len() as i64 + i64::from(exponent.parse::<i16>().ok()?) + FRACTION_DIGITS;
    if digit_count > MAX_INTEGER_DIGITS + FRACTION_DIGITS {
        return None;
    }
    let digits = integer.bytes().chain(fraction.bytes()).chain(std::iter::repeat(b'0'));
    let append_digit = |value: i128, digit: u8| value * 10 + i128::from(digit - b'0');
    let value = digits.take(digit_count.max(0) as usize).fold(0, append_digit);
    Some(if mantissa.starts_with('-') { -value } else { value })
}

pub(super) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn versions_compare_by_value_whatever_their_spelling() {
        let ascending_groups: [&[&str]; 7] = [
            &["-1.5"],
            &["0", "-0", "1e-30"],
            &["1.5", "15e-1", "1.50"],
            &["10", "1E+1", "010"],
            &["1700000000000000001"],
            &["1700000000000000002"],
            &["99999999999999999999999999.9"],
        ];
        let parse = |text: &&str| parse_version(text).unwrap().1;
        let groups = ascending_groups.map(|group| Vec::from_iter(group.iter().map(parse)));
        assert!(groups.iter().all(|group| group.iter().all(|version| *version == group[0])));
        assert!(groups.is_sorted_by(|left, right| left[0] < right[0]));
        assert_eq!(
            parse_version("1970-01-01T01:00:01.5+01:00").unwrap(),
            (VersionKind::Time, WriteVersion::from_timestamp(1_500_000))
        );
        for text in ["", "1e26", "1.2.3", "true", "2027-01-31", "2027-01-31T22:00:00"] {
            assert!(parse_version(text).is_err(), "{text}");
        }
    }
}
