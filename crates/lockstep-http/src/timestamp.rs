//! Conversions between microsecond timestamps and their RFC 3339 and ISO 8601 text forms.

use jiff::civil::{Date, DateTime};
use jiff::fmt::temporal::Pieces;
use jiff::{SignedDuration, Timestamp};
use lockstep_types::TimestampMicros;
use schemars::JsonSchema;
use serde::Serialize;

const MICROS_PER_DAY: u64 = 86_400_000_000;
const UNIX_EPOCH: DateTime = DateTime::constant(1970, 1, 1, 0, 0, 0, 0);

fn convert_to_micros(since_epoch: SignedDuration) -> TimestampMicros {
    since_epoch.as_micros().try_into().unwrap_or(0)
}

pub(crate) fn get_current_timestamp() -> TimestampMicros {
    convert_to_micros(Timestamp::now().as_duration())
}

#[derive(Serialize, JsonSchema)]
#[schemars(inline, extend("format" = "date-time"))]
pub(crate) struct DateTimeText(pub String);

pub(crate) fn format_timestamp(micros: TimestampMicros) -> DateTimeText {
    let time = UNIX_EPOCH.saturating_add(std::time::Duration::from_micros(micros));
    DateTimeText(format!("{time:.6}Z"))
}

/// Formats the `duration` of a task or batch, which is `None` until it has finished.
pub(crate) fn format_duration(
    started_at: Option<TimestampMicros>,
    finished_at: Option<TimestampMicros>,
) -> Option<String> {
    let micros = finished_at?.saturating_sub(started_at?);
    Some(format!("PT{}.{:06}S", micros / 1_000_000, micros % 1_000_000))
}

/// Parses an RFC 3339 timestamp, or a date with an optional time in UTC. Clamps to the Unix epoch.
pub(crate) fn parse_timestamp(text: &str) -> Option<TimestampMicros> {
    // The range of `Timestamp` omits 9999-12-31, a common upper bound.
    let pieces = Pieces::parse(text).ok()?;
    let local_time = pieces.date().to_datetime(pieces.time().unwrap_or_default());
    let offset_seconds = pieces.to_numeric_offset().map_or(0, |offset| offset.seconds());
    let offset = SignedDuration::from_secs(offset_seconds.into());
    Some(convert_to_micros(local_time.duration_since(UNIX_EPOCH) - offset))
}

/// Parses an exclusive lower bound. A date without a time excludes that whole day.
pub(crate) fn parse_lower_bound(text: &str) -> Option<TimestampMicros> {
    let is_date = text.parse::<Date>().is_ok_and(|date| date.to_string() == text);
    Some(parse_timestamp(text)? + if is_date { MICROS_PER_DAY - 1 } else { 0 })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_every_accepted_layout() {
        for text in [
            "1970-01-02",
            "1970-01-02 00:00:00",
            "1970-01-02T00:00:00Z",
            "1970-01-02T01:00:00+01:00",
        ] {
            assert_eq!(parse_timestamp(text), Some(MICROS_PER_DAY), "{text}");
        }
        assert_eq!(parse_timestamp("tomorrow"), None);
        assert_eq!(parse_lower_bound("1970-01-01"), Some(MICROS_PER_DAY - 1));
        assert_eq!(parse_lower_bound("1970-01-01T00:00:01Z"), Some(1_000_000));
    }

    #[test]
    fn keeps_the_last_day_of_the_year_9999() {
        let last = "9999-12-31T23:59:59.999999Z";
        for (text, expected) in [
            (last, last),
            ("9999-12-31", "9999-12-31T00:00:00.000000Z"),
            ("9999-12-31T23:00:00+01:00", "9999-12-31T22:00:00.000000Z"),
            ("9999-12-31T23:00:00-05:00", last),
        ] {
            assert_eq!(format_timestamp(parse_timestamp(text).expect(text)).0, expected);
        }
    }

    #[test]
    fn formats_with_microsecond_precision() {
        assert_eq!(format_timestamp(1_500_000).0, "1970-01-01T00:00:01.500000Z");
        assert_eq!(format_duration(Some(5), Some(61_000_010)).unwrap(), "PT61.000005S");
    }
}
