//! The past values of one field, as intervals of versions.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::value::WriteVersion;

/// A longer value is recorded as [`PastValue::Unknown`].
pub(crate) const MAX_PAST_VALUE_BYTES: usize = 256;

/// Most values of [`PastValue::OneOf`].
const MAX_CANDIDATE_COUNT: usize = 4;

/// Most versions in a [`WriteLog`].
const MAX_WRITE_COUNT: usize = u8::BITS as usize;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PastValue {
    Unknown,
    Absent,
    Json(String),
    /// JSON values, and `None` for an absent field. A filter that matches none of them has a known
    /// result.
    OneOf(Vec<Option<String>>),
    /// A JSON object of the field and the top-level dotted keys below it, which a newer object has
    /// removed.
    FlatFields(String),
}

impl PastValue {
    pub fn from_json(json: &str) -> Self {
        if json.len() <= MAX_PAST_VALUE_BYTES { Self::Json(json.to_owned()) } else { Self::Unknown }
    }

    pub fn get_flat_fields(&self) -> Option<&str> {
        match self {
            Self::FlatFields(json) if json.starts_with('{') => Some(json),
            _ => None,
        }
    }

    /// Whether every candidate is an object.
    pub fn is_object(&self) -> bool {
        let is_object = |value: &Option<&str>| value.is_some_and(|it| it.starts_with('{'));
        self.list_candidates().is_some_and(|values| values.iter().all(is_object))
    }

    /// Returns `None` if any value is possible, and for [`Self::FlatFields`].
    pub fn list_candidates(&self) -> Option<Vec<Option<&str>>> {
        match self {
            Self::Unknown | Self::FlatFields(_) => None,
            Self::Absent => Some(vec![None]),
            Self::Json(json) => Some(vec![Some(json)]),
            Self::OneOf(values) => Some(values.iter().map(Option::as_deref).collect()),
        }
    }

    fn get_last_candidate(&self) -> Self {
        let Self::OneOf(values) = self else { return self.clone() };
        values.last().cloned().flatten().map_or(Self::Absent, Self::Json)
    }

    /// Returns the candidates of both values, in order.
    fn compute_union(&self, other: &Self) -> Self {
        let Some((left, right)) = self.list_candidates().zip(other.list_candidates()) else {
            return Self::Unknown;
        };
        let values = left.into_iter().chain(right).unique().map(|it| it.map(str::to_owned));
        let values = Vec::from_iter(values);
        if values.len() <= MAX_CANDIDATE_COUNT { Self::OneOf(values) } else { Self::Unknown }
    }
}

/// The newest versions at which the past values of a document were written, ascending. Its fields
/// share them, because most writes set several.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WriteLog(pub(super) Vec<WriteVersion>);

impl WriteLog {
    /// Whether a write between `start` and `end`, both exclusive, may have been dropped.
    pub fn may_omit_writes(&self, start: WriteVersion, end: WriteVersion) -> bool {
        self.0.len() >= MAX_WRITE_COUNT && start.get_successor() < end.min(self.0[0])
    }

    /// Adds `version`, renumbers the bits of `intervals`, and returns the bit of `version`.
    pub(super) fn insert_version<'a>(
        &mut self,
        version: WriteVersion,
        intervals: impl Iterator<Item = &'a mut ValueInterval>,
    ) -> u8 {
        self.0.truncate(MAX_WRITE_COUNT);
        let position = match self.0.binary_search(&version) {
            Ok(position) => return 1 << position,
            Err(position) => position,
        };
        self.0.insert(position, version);
        let dropped_count = self.0.len().saturating_sub(MAX_WRITE_COUNT);
        self.0.drain(..dropped_count);
        for interval in intervals {
            let mask = u16::from(interval.write_mask);
            let lower_bits = mask & ((1 << position) - 1);
            interval.write_mask =
                ((lower_bits | ((mask - lower_bits) << 1)) >> dropped_count) as u8;
        }
        ((1u16 << position) >> dropped_count) as u8
    }
}

/// A field has `value` from `first` until the next interval, or until its current version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ValueInterval {
    pub first: WriteVersion,
    /// No write in the interval is newer.
    pub last: WriteVersion,
    pub value: PastValue,
    /// The writes in the interval, as bits for the positions in the [`WriteLog`].
    #[serde(default)]
    pub write_mask: u8,
    /// Whether the interval may have no write at all. If it has some, they set the last candidate.
    #[serde(default)]
    pub is_gap: bool,
    /// Whether dotted keys may have contributed to `value`, which then depends on older writes.
    #[serde(default)]
    pub has_dotted_keys: bool,
}

impl ValueInterval {
    pub fn from_write(version: WriteVersion, value: PastValue, write_mask: u8) -> Self {
        Self {
            first: version,
            last: version,
            value,
            write_mask,
            is_gap: false,
            has_dotted_keys: false,
        }
    }

    pub fn from_gap(first: WriteVersion, last: WriteVersion, value: PastValue) -> Self {
        Self { first, last, value, write_mask: 0, is_gap: true, has_dotted_keys: false }
    }

    /// Iterates over the known versions of the writes that set a value.
    pub fn iterate_writes(&self, log: &WriteLog) -> impl Iterator<Item = WriteVersion> {
        let versions = log.0.iter().zip(0..u8::BITS).filter(|(version, bit)| {
            (self.write_mask >> bit) & 1 == 1 && (self.first..self.last).contains(*version)
        });
        let has_writes = !self.is_gap && self.value != PastValue::Absent;
        let versions = versions.map(|(version, _)| *version).chain([self.first, self.last]);
        versions.filter(move |_| has_writes)
    }

    /// Returns the intervals that replace this one after `write`, which is at or above `first`.
    /// Some may be empty.
    fn split_at_write(&self, write: Self, log: &WriteLog) -> Vec<Self> {
        let (version, mut head) = (write.first, self.clone());
        if version >= self.last {
            return vec![head, write];
        }
        let create_gap = |end, old_value: &PastValue| Self {
            has_dotted_keys: self.has_dotted_keys,
            ..Self::from_gap(version.get_successor(), end, write.value.compute_union(old_value))
        };
        match &self.value {
            PastValue::Unknown => vec![head],
            PastValue::OneOf(values) if self.is_gap => {
                let old_value = self.value.get_last_candidate();
                head.last = version;
                match old_value == write.value {
                    true if values.len() == 1 => vec![self.clone()],
                    true => vec![head, Self { last: self.last, ..write }],
                    false => vec![head, write.clone(), create_gap(self.last, &old_value)],
                }
            }
            PastValue::OneOf(_) => {
                vec![Self { value: self.value.compute_union(&write.value), ..head }]
            }
            value if *value == write.value => {
                vec![Self { write_mask: self.write_mask | write.write_mask, ..head }]
            }
            value => {
                let previous = self.iterate_writes(log).filter(|it| *it < version).max();
                let next = self.iterate_writes(log).filter(|it| *it > version).min();
                let (previous, next) = (previous.unwrap_or(self.first), next.unwrap_or(self.last));
                head.last = if log.may_omit_writes(previous, version) { version } else { previous };
                let gap = log.may_omit_writes(version, next).then(|| create_gap(next, value));
                let rest = Self { first: next, ..self.clone() };
                [Some(head), Some(write), gap, Some(rest)].into_iter().flatten().collect()
            }
        }
    }
}

/// Adds `write` to the ascending `intervals` of a field that has `current_version`.
pub(super) fn insert_write(
    intervals: &mut Vec<ValueInterval>,
    write: ValueInterval,
    (log, current_version): (&WriteLog, WriteVersion),
) {
    let version = write.first;
    // A gap continues the value before it, which a write with an equal version replaces.
    for gap in intervals.iter_mut().filter(|it| it.is_gap && it.first == version.get_successor()) {
        gap.value = write.value.compute_union(&gap.value.get_last_candidate());
    }
    match intervals.iter().rposition(|interval| interval.first <= version) {
        Some(position) => {
            let parts = intervals[position].split_at_write(write, log);
            intervals.splice(position..=position, parts);
        }
        None => intervals.insert(0, write),
    }
    intervals.retain(|interval| interval.first < current_version || interval.first <= version);
    intervals.dedup_by(|later, earlier| {
        let is_empty = earlier.first >= later.first;
        if is_empty {
            std::mem::swap(later, earlier);
        }
        is_empty
    });
    intervals.dedup_by(|later, earlier| {
        let is_same = later.value == earlier.value && !later.is_gap && !earlier.is_gap;
        if is_same {
            earlier.last = earlier.last.max(later.last);
            earlier.write_mask |= later.write_mask;
            earlier.has_dotted_keys |= later.has_dotted_keys;
        }
        is_same
    });
}

/// Makes the values unknown that depend on a changed value at `version`. `is_object` is whether the
/// field is an object there, and `has_flat_keys` whether unrecorded top-level dotted keys may be
/// stored beside it. Those last until the next object.
pub(super) fn forget_dependent_values(
    intervals: &mut [ValueInterval],
    version: WriteVersion,
    (is_object, mut has_flat_keys): (bool, bool),
) {
    for interval in intervals.iter_mut().filter(|it| it.last > version) {
        if interval.has_dotted_keys {
            has_flat_keys |= !is_object;
        } else if !interval.is_gap && (!has_flat_keys || interval.value.is_object()) {
            return;
        } else if !has_flat_keys {
            continue;
        }
        (interval.value, interval.has_dotted_keys) = (PastValue::Unknown, true);
    }
}

/// Merges the oldest `intervals` into one, so that at most `max_count` remain.
pub(super) fn merge_oldest_intervals(intervals: &mut Vec<ValueInterval>, max_count: usize) {
    while intervals.len() > max_count {
        let ValueInterval { first, value, write_mask, has_dotted_keys, .. } = intervals.remove(0);
        let next = &mut intervals[0];
        (next.first, next.value, next.is_gap) = (first, value.compute_union(&next.value), false);
        next.write_mask |= write_mask;
        next.has_dotted_keys |= has_dotted_keys;
    }
}
