//! What a document keeps of its earlier states, so that a late write has the result of version
//! order: the values that a late filter reads, and the dotted keys that a late object must not revert.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::arrival::ArrivalRange;
use super::dotted_writes::DottedWrites;
use super::intervals::{
    PastValue, ValueInterval, WriteLog, forget_dependent_values, insert_write,
    merge_oldest_intervals,
};
use super::omission::Omission;
use super::value::WriteVersion;

/// Most stored intervals of a field.
const MAX_INTERVAL_COUNT: usize = 3;

/// Most entries of [`History::feeds`].
const MAX_FEED_COUNT: usize = 9;

/// Most entries of [`History::ties`].
const MAX_TIE_COUNT: usize = 8;

/// Most fields of one document that have intervals.
const MAX_FIELD_COUNT: usize = 256;

/// What a write replaces of a top-level field.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteScope {
    DottedKey,
    Field,
    /// The field and the top-level dotted keys below it.
    Document,
}

/// The value of one path that made a document match a filter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MatchedValue {
    pub path: String,
    /// The hash of the members that overlap `path`.
    pub hash: u64,
    /// A write below this version cannot change the value.
    pub since: WriteVersion,
}

/// Marks a floor that a filter has set. It holds only while no older write changes the match.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FloorCondition {
    pub values: Vec<MatchedValue>,
    /// The newest write that the floor has removed or rejected.
    pub newest_removed: WriteVersion,
    /// An encoded `RemovedDocument`, or empty if it is not kept.
    pub removed_document: Box<[u8]>,
    /// Another filter may have deleted the document between these versions, both inclusive.
    /// `removed_document` is exact only below the first.
    pub possible_deletion: Option<[WriteVersion; 2]>,
}

impl FloorCondition {
    /// Whether the one matched value is all that a filter on `paths` reads.
    pub fn determines_paths(&self, paths: &[String]) -> bool {
        matches!((&self.values[..], paths), ([value], [path]) if value.path == *path)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct History {
    /// Before its first interval a field was absent, but below this version its value is unknown.
    pub unknown_below: WriteVersion,
    /// The ascending intervals of the fields that have columns, by escaped key.
    pub values: BTreeMap<String, Vec<ValueInterval>>,
    /// By escaped top-level name.
    pub dotted_writes: BTreeMap<String, DottedWrites<String>>,
    pub condition: Option<FloorCondition>,
    /// The version and the hash of the oldest and the newest filtered `PUT` feeds that named the
    /// document, ascending.
    pub feeds: Vec<(WriteVersion, u64)>,
    #[serde(default)]
    pub write_log: WriteLog,
    /// The newest versions at which an update arrived after a filter with that version, ascending.
    pub ties: Vec<(WriteVersion, ArrivalRange)>,
    /// The newest version at which a filter may have read a value that an equal version replaced.
    pub overwritten_tie: WriteVersion,
    /// The newest write of cluster version 2. Its objects may have changed by dotted keys, and they
    /// removed only the dotted keys whose paths they had. Its arrays removed none.
    #[serde(default)]
    pub version_2_end: Option<WriteVersion>,
    /// Marks a floor that a full feed has set, from cluster version 5 on. It is stored in `condition`.
    #[serde(skip)]
    pub omission: Option<Omission>,
}

impl History {
    /// Whether cluster version 2 may have applied a write with `version`.
    pub fn overlaps_version_2(&self, version: WriteVersion) -> bool {
        self.version_2_end >= Some(version)
    }

    pub fn record_tie(&mut self, version: WriteVersion, arrival: u64) {
        let range = ArrivalRange::from_number(arrival);
        match self.ties.binary_search_by_key(&version, |(version, _)| *version) {
            Ok(position) => self.ties[position].1 = self.ties[position].1.compute_union(range),
            Err(position) => self.ties.insert(position, (version, range)),
        }
        self.ties.drain(..self.ties.len().saturating_sub(MAX_TIE_COUNT));
    }

    /// Whether an entry with `version` may have been dropped from `ties` or `feeds`.
    pub fn may_omit_arrival(&self, version: WriteVersion) -> bool {
        self.ties.len() >= MAX_TIE_COUNT && version < self.ties[0].0
            || self.feeds.len() >= MAX_FEED_COUNT
                && (self.feeds[0].0..=self.feeds[1].0).contains(&version)
    }

    pub fn record_feed(&mut self, version: WriteVersion, feed_hash: u64) {
        let feed = (version, feed_hash);
        if !self.feeds.contains(&feed) {
            // A token counts as the newest version until `map_versions` resolves it.
            let position = self.feeds.partition_point(|it| version.time_token != 0 || *it < feed);
            self.feeds.insert(position, feed);
            if self.feeds.len() > MAX_FEED_COUNT {
                self.feeds.remove(1);
            }
        }
    }

    /// Whether `feed` may have been dropped from `feeds`.
    pub fn may_omit_feed(&self, feed: (WriteVersion, u64)) -> bool {
        self.feeds.len() >= MAX_FEED_COUNT && (self.feeds[0]..self.feeds[1]).contains(&feed)
    }

    /// Iterates over the known versions of the writes of past values.
    pub fn iterate_write_versions(&self) -> impl Iterator<Item = WriteVersion> {
        self.values.values().flatten().flat_map(|it| it.iterate_writes(&self.write_log))
    }

    /// Whether the last write of a past value at or below `version` may have an unknown version.
    /// It ignores unknown values, which [`Self::lower_floor`] extends.
    pub fn may_omit_last_write(&self, version: WriteVersion) -> bool {
        let intervals = self.values.values().flatten().filter(|it| it.value != PastValue::Unknown);
        intervals.filter(|it| (it.first..it.last).contains(&version)).any(|it| {
            let previous = self.find_previous_write(it, version);
            it.is_gap || self.write_log.may_omit_writes(previous, version.get_successor())
        })
    }

    /// Iterates over the recorded keys with their JSON values.
    pub fn iterate_fields(&self) -> impl Iterator<Item = (&str, &str)> {
        let values = self.values.iter().flat_map(|(key, intervals)| {
            let candidates = intervals.iter().filter_map(|it| it.value.list_candidates());
            let flat_fields = intervals.iter().filter_map(|it| it.value.get_flat_fields());
            candidates.flatten().flatten().chain(flat_fields).map(move |json| (&**key, json))
        });
        let writes = self.dotted_writes.values().flat_map(|object| &object.writes);
        let removed_keys = writes.clone().flat_map(|write| &write.removed_keys);
        values
            .chain(removed_keys.map(|it| (&*it.key, "0")))
            .chain(writes.map(|write| (&*write.key, &*write.value)))
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns the value of `key` at a `version` below its current one, and a version below which
    /// no write changes it.
    pub fn find_value(&self, key: &str, version: WriteVersion) -> (&PastValue, WriteVersion) {
        let mut intervals = self.values.get(key).into_iter().flatten();
        match intervals.rfind(|interval| interval.first <= version) {
            Some(it) => (&it.value, self.find_previous_write(it, version)),
            None if version < self.unknown_below => (&PastValue::Unknown, WriteVersion::LOWEST),
            None => (&PastValue::Absent, WriteVersion::LOWEST),
        }
    }

    /// Returns the oldest candidate of `key` if its merged interval begins at `version`. Writing it
    /// again invalidates no value: any other write there has made the dependent ones unknown.
    pub fn find_first_merged_value(&self, key: &str, version: WriteVersion) -> Option<PastValue> {
        let oldest = self.values.get(key)?.first()?;
        let PastValue::OneOf(candidates) = &oldest.value else { return None };
        let [Some(json), _, ..] = &candidates[..] else { return None };
        let is_merged = !oldest.is_gap && version < oldest.last;
        (is_merged && oldest.first == version && !self.overlaps_version_2(version))
            .then(|| PastValue::Json(json.clone()))
    }

    /// Returns the newest known write of `interval` at or below `version`, or else its start.
    pub fn find_previous_write(
        &self,
        interval: &ValueInterval,
        version: WriteVersion,
    ) -> WriteVersion {
        let writes = interval.iterate_writes(&self.write_log).chain([interval.last]);
        writes.filter(|written| *written <= version).fold(interval.first, Ord::max)
    }

    /// Records that `key` had `value` from a write with `scope` at `version` until `new_version`.
    pub fn record_replaced_value(
        &mut self,
        key: &str,
        (version, value): (WriteVersion, PastValue),
        scope: WriteScope,
        new_version: WriteVersion,
    ) {
        if version < new_version {
            self.insert_value(key, (version, value), scope == WriteScope::DottedKey, new_version);
        }
    }

    /// Records a write of `key` that is below its `current_version`.
    pub fn record_late_value(
        &mut self,
        key: &str,
        (version, mut value): (WriteVersion, PastValue),
        scope: WriteScope,
        current_version: WriteVersion,
    ) {
        let old = self.values.get(key).into_iter().flatten().rfind(|it| it.first <= version);
        let (is_object, has_dotted_keys) = match scope {
            WriteScope::DottedKey => (old.is_some_and(|it| it.value.is_object()), true),
            WriteScope::Field if !value.is_object() => (
                false,
                old.is_some_and(|it| it.has_dotted_keys && it.value.list_candidates().is_none()),
            ),
            WriteScope::Field | WriteScope::Document => (value.is_object(), false),
        };
        if has_dotted_keys {
            value = PastValue::Unknown;
        }
        let is_changed = value == PastValue::Unknown || *self.find_value(key, version).0 != value;
        // Below `unknown_below`, the version of the next write is unknown too. An absent value
        // needs no first interval, whose start would count as a write after a merge.
        if version >= self.unknown_below && value != PastValue::Absent || old.is_some() {
            self.insert_value(key, (version, value), has_dotted_keys, current_version);
        }
        if is_changed && let Some(intervals) = self.values.get_mut(key) {
            forget_dependent_values(intervals, version, (is_object, has_dotted_keys && !is_object));
        }
    }

    /// Makes every value of `key` below `current_version` unknown.
    pub fn forget_values(&mut self, key: &str, current_version: WriteVersion) {
        self.record_gap(key, (WriteVersion::LOWEST, current_version), PastValue::Unknown);
        self.values.get_mut(key).into_iter().flatten().for_each(|it| it.has_dotted_keys = true);
    }

    /// Like [`Self::forget_values`], but keeps the intervals whose writes are below `start`.
    pub fn forget_values_from(
        &mut self,
        key: &str,
        start: WriteVersion,
        current_version: WriteVersion,
    ) {
        let mut older = self.values.get_mut(key).map(std::mem::take).unwrap_or_default();
        let kept_count = older.iter().take_while(|it| it.last < start && !it.is_gap).count();
        let start = older.get(kept_count).map_or(start, |it| it.first.min(start));
        older.truncate(kept_count);
        self.forget_values(key, current_version);
        if let Some(intervals) = self.values.get_mut(key).filter(|_| kept_count > 0) {
            intervals[0].first = start;
            intervals.splice(..0, older);
        }
    }

    /// Records that the writes of `key` between `floor` and `current_version` were not recorded.
    pub fn record_gap(
        &mut self,
        key: &str,
        (floor, current_version): (WriteVersion, WriteVersion),
        value: PastValue,
    ) {
        if let Some(intervals) = self.get_intervals(key, current_version) {
            *intervals = vec![ValueInterval::from_gap(floor, current_version, value)];
        }
    }

    fn get_intervals(
        &mut self,
        key: &str,
        current_version: WriteVersion,
    ) -> Option<&mut Vec<ValueInterval>> {
        if self.values.len() >= MAX_FIELD_COUNT && !self.values.contains_key(key) {
            self.unknown_below = self.unknown_below.max(current_version);
            return None;
        }
        Some(self.values.entry(key.to_owned()).or_default())
    }

    fn insert_value(
        &mut self,
        key: &str,
        (version, value): (WriteVersion, PastValue),
        has_dotted_keys: bool,
        current_version: WriteVersion,
    ) {
        let write_mask = match value {
            PastValue::Absent => 0,
            _ => self.write_log.insert_version(version, self.values.values_mut().flatten()),
        };
        if self.get_intervals(key, current_version).is_some()
            && let Some(intervals) = self.values.get_mut(key)
        {
            let write = ValueInterval::from_write(version, value, write_mask);
            let write = ValueInterval { has_dotted_keys, ..write };
            insert_write(intervals, write, (&self.write_log, current_version));
            // One write adds up to three intervals, and its floor may drop the older ones.
            merge_oldest_intervals(intervals, MAX_INTERVAL_COUNT + 3);
        }
    }

    /// Reduces the intervals to the count that is stored.
    pub fn limit_intervals(&mut self) {
        self.values.values_mut().for_each(|it| merge_oldest_intervals(it, MAX_INTERVAL_COUNT));
    }

    /// Drops the intervals that end at or below `floor`, and those of the keys that are not kept.
    pub fn truncate_values(&mut self, floor: WriteVersion, is_kept: impl Fn(&str) -> bool) {
        self.values.retain(|key, intervals| {
            let position = intervals.partition_point(|interval| interval.first <= floor);
            intervals.drain(..position.saturating_sub(1));
            for interval in intervals.iter_mut() {
                (interval.first, interval.last) =
                    (interval.first.max(floor), interval.last.max(floor));
            }
            is_kept(key)
        });
    }

    /// Follows a floor that falls from `old_floor` to `floor`, with no known write between them.
    pub fn lower_floor(&mut self, old_floor: WriteVersion, floor: WriteVersion) {
        for intervals in self.values.values_mut() {
            intervals.retain(|it| it.last > old_floor || it.value != PastValue::Absent);
            if let Some(oldest) = intervals.first_mut()
                && oldest.first <= old_floor
                && oldest.last > old_floor
                && oldest.value == PastValue::Unknown
            {
                oldest.first = floor;
            }
        }
    }

    pub(super) fn map_versions(&mut self, map: impl Fn(WriteVersion) -> WriteVersion) {
        let update = |version: &mut WriteVersion| *version = map(*version);
        update(&mut self.unknown_below);
        update(&mut self.overwritten_tie);
        self.version_2_end.iter_mut().for_each(update);
        self.feeds.iter_mut().for_each(|(version, _)| update(version));
        self.feeds.sort_unstable();
        self.ties.iter_mut().for_each(|(version, _)| update(version));
        self.write_log.0.iter_mut().for_each(update);
        for interval in self.values.values_mut().flatten() {
            update(&mut interval.first);
            update(&mut interval.last);
        }
        self.dotted_writes
            .values_mut()
            .flat_map(DottedWrites::iterate_versions_mut)
            .for_each(update);
        if let Some(condition) = &mut self.condition {
            update(&mut condition.newest_removed);
            condition.possible_deletion.iter_mut().flatten().for_each(update);
            condition.values.iter_mut().for_each(|value| update(&mut value.since));
        }
    }
}
