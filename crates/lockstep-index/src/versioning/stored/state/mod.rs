//! The versions that belong to a whole index.

mod earlier_feeds;
mod rules;

use std::collections::BTreeMap;
use std::io;

use lockstep_types::{ApiError, ErrorCode, TimestampMicros};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

use self::earlier_feeds::EarlierFeeds;
pub(crate) use self::rules::{TaskTime, VersionRules, create_time_token};
use super::arrival::ArrivalRange;
use super::feed_floor::{FeedFloor, SelectionKind};
use super::history::FloorCondition;
use super::value::{VersionKind, WriteVersion, is_default};
use crate::Settings;
use crate::migration::TaskRules;
use crate::segment::FloorTable;
use crate::storage::FileStore;

const MICROS_PER_DAY: u64 = 86_400_000_000;

/// From this cluster version on, documents keep a [`History`] and floors do not expire.
const HISTORY_CLUSTER_VERSION: u32 = 3;

/// Before [`HISTORY_CLUSTER_VERSION`], the floor of an absent id expires at the end of the day that
/// is this long after its task.
const FLOOR_LIFETIME_DAYS: u64 = 30;

/// Beyond this many distinct filters of full feeds, the floor that expires first is dropped.
const MAX_FEED_FLOOR_COUNT: usize = 4096;

/// The same limit for the total length of the filters. Only those of deletions can reach it.
const MAX_FEED_FILTER_BYTES: usize = 4 << 20;

/// A value in the `FloorTable`. Its key is an absent id, or a control character and a time token.
/// A [`FloorCondition`] may follow it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct FloorEntry {
    version: WriteVersion,
    /// `None` for the time of a token, which stamps refer to for as long as they exist, and for
    /// every floor since cluster version 5.
    expiry_day: Option<u64>,
}

/// The part of a [`VersionState`] that another index can adopt.
#[derive(Serialize, Deserialize)]
pub(crate) struct IndexVersions {
    kind: Option<VersionKind>,
    min_version: WriteVersion,
    feed_floors: Vec<FeedFloor>,
    #[serde(default, skip_serializing_if = "is_default")]
    dropped_version: WriteVersion,
    #[serde(default, skip_serializing_if = "is_default")]
    earlier_feeds: Option<EarlierFeeds>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VersionState {
    /// Counts restarts. The stamps of other generations are ignored, and 0 has none.
    generation: u64,
    /// `None` until a document has a version. Writes without one take times meanwhile.
    kind: Option<VersionKind>,
    /// The version of the newest full replacement. Every stored version counts as at least this,
    /// so that the unchanged rows of a feed need no new stamps.
    min_version: WriteVersion,
    feed_floors: Vec<FeedFloor>,
    /// The first day on which an entry of the floor table expires.
    next_expiry_day: Option<u64>,
    /// The wrapping sum of the hashes of all entries that were written to the floor table.
    floor_hash_sum: u128,
    /// Whether the last task on the index had at least [`HISTORY_CLUSTER_VERSION`].
    #[serde(default)]
    keeps_history: bool,
    /// Counts the changes of the fields whose past values are recorded.
    #[serde(default)]
    column_generation: u64,
    /// The `column_generation` since which a top-level field has had columns. `*` stands for the
    /// other fields, and the default is 0.
    #[serde(default)]
    first_column_generations: BTreeMap<String, u64>,
    /// The newest version of a filter that was dropped from `feed_floors`.
    #[serde(default)]
    dropped_version: WriteVersion,
    /// While `versionAttribute` is not set, the one that this state belongs to.
    #[serde(default)]
    suspended_attribute: Option<String>,
    /// No entry of the floor table above this version has a [`FloorCondition`].
    #[serde(default, skip_serializing_if = "is_default")]
    newest_conditional_floor: WriteVersion,
    /// `None` until the first task of cluster version 5.
    #[serde(default, skip_serializing_if = "is_default")]
    earlier_feeds: Option<EarlierFeeds>,
}

impl VersionState {
    /// Selects the rules of a batch with `engine_version`. `find_kind` reads the kind in all
    /// documents, of which the earlier rules read only a sample.
    pub fn select_rules(
        &mut self,
        floors: &mut FloorTable,
        engine_version: u32,
        find_kind: impl FnOnce() -> Option<VersionKind>,
    ) {
        let kept_history = self.keeps_history;
        self.keeps_history = engine_version >= HISTORY_CLUSTER_VERSION;
        if self.keeps_history && !kept_history && self.kind.is_none() {
            match find_kind() {
                kind @ Some(VersionKind::Number) => self.restart(floors, kind),
                kind => self.kind = kind,
            }
        }
        self.earlier_feeds = match (TaskRules { engine_version }).raises_feed_rows() {
            true => None,
            false => {
                self.earlier_feeds.take().or_else(|| Some(EarlierFeeds::new(&self.feed_floors)))
            }
        };
    }

    /// Returns the earlier feeds, if there were any.
    fn get_earlier_feeds(&self) -> Option<&EarlierFeeds> {
        self.earlier_feeds.as_ref().filter(|feeds| !is_default(*feeds))
    }

    pub fn keeps_history(&self) -> bool {
        self.keeps_history && self.has_stamps()
    }

    pub fn get_suspended_attribute(&self) -> Option<&str> {
        self.suspended_attribute.as_deref()
    }

    pub fn get_dropped_version(&self) -> WriteVersion {
        self.dropped_version
    }

    /// Lists the ids in `table` whose floors have a condition and are at least `version`, ascending.
    pub fn list_conditional_floors<'a>(
        &self,
        table: &'a FloorTable,
        version: WriteVersion,
    ) -> Vec<&'a str> {
        if self.newest_conditional_floor < version {
            return Vec::new();
        }
        let is_listed = |value| {
            postcard::take_from_bytes::<FloorEntry>(value)
                .is_ok_and(|(entry, condition)| entry.version >= version && !condition.is_empty())
        };
        table.iterate_entries().filter(|(_, value)| is_listed(value)).map(|(id, _)| id).collect()
    }

    /// Follows a change of the fields that have columns. Those that gain one have no past values.
    pub fn change_columns(&mut self, old: &Settings, new: &Settings) {
        if !self.keeps_history() {
            return;
        }
        self.column_generation += 1;
        let generations = new.iterate_column_names().map(|name| match old.may_have_columns(name) {
            true => (name.to_owned(), self.get_first_column_generation(name)),
            false => (name.to_owned(), self.column_generation),
        });
        self.first_column_generations = generations.collect();
    }

    fn get_first_column_generation(&self, name: &str) -> u64 {
        let generations = &self.first_column_generations;
        generations.get(name).or_else(|| generations.get("*")).copied().unwrap_or(0)
    }

    /// Follows a change of `versionAttribute` from `old` to `new`. Versions outlast the removal of
    /// the setting, until it names another attribute. `find_kind` reads the kind in the documents,
    /// and its argument is whether it must read all of them.
    pub fn change_attribute(
        &mut self,
        floors: &mut FloorTable,
        (old, new): (Option<&str>, Option<&str>),
        find_kind: impl FnOnce(bool) -> Option<VersionKind>,
    ) {
        let is_resumed = self.suspended_attribute.take().is_some_and(|name| new == Some(&name));
        if self.keeps_history && new.is_none() {
            self.suspended_attribute = old.map(str::to_owned);
        } else if !is_resumed || self.kind.is_none() {
            match find_kind(self.keeps_history) {
                kind @ (None | Some(VersionKind::Time)) if is_resumed => self.kind = kind,
                kind => self.restart(floors, kind),
            }
        }
    }

    /// Follows the deletion of all documents. Their versions end with them, so that the same rows
    /// can be loaded again. The ids that were deleted earlier keep their floors.
    pub fn clear_documents(&mut self, floors: &mut FloorTable, has_floors: bool) {
        if !self.keeps_history {
            return self.restart(floors, None);
        }
        self.generation += 1;
        self.feed_floors.clear();
        (self.min_version, self.dropped_version) = Default::default();
        self.kind.take_if(|_| !has_floors);
    }

    /// Makes every document start from the value of its attribute, and drops all floors.
    pub fn restart(&mut self, floors: &mut FloorTable, kind: Option<VersionKind>) {
        let (generation, keeps_history) = (self.generation + 1, self.keeps_history);
        let earlier_feeds = self.earlier_feeds.as_ref().map(|_| EarlierFeeds::default());
        *self = Self { generation, kind, keeps_history, earlier_feeds, ..Self::default() };
        *floors = FloorTable::default();
    }

    /// Whether documents can have stamps, of any generation.
    pub fn has_stamps(&self) -> bool {
        self.generation > 0
    }

    /// Fixes the kind of the index's versions, or fails if it has the other one.
    pub fn require_kind(
        &mut self,
        floors: &mut FloorTable,
        kind: VersionKind,
    ) -> Result<(), ApiError> {
        match (self.kind, kind) {
            (None, VersionKind::Number) => self.restart(floors, Some(kind)),
            (None, VersionKind::Time) => self.kind = Some(kind),
            (Some(current), _) if current == kind => {}
            (Some(current), _) => {
                let noun = if current == VersionKind::Time { "times" } else { "numbers" };
                let message = format!(
                    "The versions of this index are {noun}, but those of the task are not."
                );
                return Err(ApiError::new(ErrorCode::InvalidDocumentVersion, message));
            }
        }
        Ok(())
    }

    pub fn uses_times(&self) -> bool {
        self.kind != Some(VersionKind::Number)
    }

    pub fn raise_min_version(&mut self, version: WriteVersion) {
        self.min_version = self.min_version.max(version);
    }

    /// Iterates over the floors of feeds that can affect a task whose oldest row has `version`.
    pub fn iterate_feed_floors(
        &self,
        version: Option<WriteVersion>,
    ) -> impl Iterator<Item = &FeedFloor> {
        self.feed_floors.iter().filter(move |floor| {
            floor.filter.is_none() || version.is_some_and(|version| floor.version > version)
        })
    }

    /// Whether a task whose oldest row has `version` resolves alike under both states. The task may
    /// be a full feed at `feed_version`.
    pub fn has_same_rules(
        &self,
        other: &Self,
        version: Option<WriteVersion>,
        feed_version: Option<WriteVersion>,
    ) -> bool {
        let is_read =
            |it: &&FeedFloor| it.filter.is_none() || !it.yields_to_feed(it.version, feed_version);
        let [left, right] = [self, other].map(|state| {
            let floors = state.iterate_feed_floors(version).filter(is_read).map(|it| {
                (&it.filter, it.kind, Vec::from_iter(it.iterate_arrivals()), it.dropped_version)
            });
            (
                (state.generation, state.uses_times(), state.min_version, Vec::from_iter(floors)),
                (state.keeps_history(), state.column_generation, state.dropped_version),
                state.get_earlier_feeds(),
            )
        });
        left == right
    }

    pub fn raise_feed_floor(
        &mut self,
        filter: Option<&str>,
        mut version: WriteVersion,
        time: TimestampMicros,
    ) {
        for old in self.feed_floors.extract_if(.., |floor| floor.filter.as_deref() == filter) {
            version = version.max(old.version);
        }
        if self.feed_floors.len() == MAX_FEED_FLOOR_COUNT {
            self.feed_floors.remove(0);
        }
        let filter = filter.map(str::to_owned);
        let expiry_day = compute_expiry_day(time);
        self.feed_floors.push(FeedFloor { filter, version, expiry_day, ..FeedFloor::default() });
    }

    /// Records that a task has deleted the documents that matched `filter` at `version`.
    pub fn record_selection(
        &mut self,
        filter: Option<String>,
        kind: SelectionKind,
        (version, feed_hash): (WriteVersion, u64),
        enqueued_at: TimestampMicros,
    ) {
        let kind = if filter.is_some() { kind } else { SelectionKind::default() };
        let mut floor = FeedFloor { filter, version, kind, feed_hash, ..FeedFloor::default() };
        // A later write without a version may take this time, and it records no arrival.
        let is_ahead = self.uses_times() && version >= WriteVersion::from_timestamp(enqueued_at);
        if floor.filter.is_some() {
            let arrivals = self.feed_floors.iter().flat_map(|it| it.arrivals.iter().flatten());
            let last_arrival = arrivals.map(|range| range.last).max().unwrap_or(0);
            let last = last_arrival.saturating_add(1);
            floor
                .arrivals
                .push(Some(ArrivalRange { first: if is_ahead { 0 } else { last }, last }));
        }
        let is_same = |old: &FeedFloor| old.filter == floor.filter && old.kind == kind;
        match self.feed_floors.iter().position(is_same).map(|it| self.feed_floors.remove(it)) {
            Some(old) if floor.filter.is_none() => floor.version = version.max(old.version),
            Some(old) => floor.add_versions(&old),
            None => {}
        }
        self.feed_floors.push(floor);
        let get_length = |floor: &FeedFloor| floor.filter.as_ref().map(String::len);
        let mut count = self.feed_floors.len();
        let mut bytes: usize = self.feed_floors.iter().filter_map(get_length).sum();
        self.feed_floors.retain(|floor| {
            let is_full = count > MAX_FEED_FLOOR_COUNT || bytes > MAX_FEED_FILTER_BYTES;
            let Some(length) = get_length(floor).filter(|_| is_full) else { return true };
            (count, bytes) = (count - 1, bytes - length);
            self.dropped_version = self.dropped_version.max(floor.version);
            false
        });
    }

    /// Stores the floors of distinct absent ids, and the time of `time_token`, for a task that was
    /// enqueued at `time`. Then drops the floors that have expired.
    pub fn record_floors<'a>(
        &mut self,
        (files, table): (&FileStore, &mut FloorTable),
        floors: impl Iterator<Item = (&'a str, WriteVersion, Option<&'a FloorCondition>)>,
        time_token: Option<u64>,
        time: TimestampMicros,
    ) -> io::Result<()> {
        let task_version = WriteVersion::from_timestamp(time);
        let expiry_day = self.earlier_feeds.is_none().then(|| compute_expiry_day(time));
        let token_key = time_token.map(format_token_key);
        let token_entry = FloorEntry { version: task_version, expiry_day: None };
        let token_entry = token_key.as_deref().map(|key| (key, token_entry, None));
        let floors = floors.map(|(id, floor, condition)| {
            let version = floor.resolve_token(|_| task_version);
            (id, FloorEntry { version, expiry_day }, condition)
        });
        self.insert_floors(files, table, floors.chain(token_entry))?;
        if self.keeps_history {
            return Ok(());
        }
        self.drop_expired_floors(files, table, time / MICROS_PER_DAY)
    }

    /// The keys must be distinct.
    pub(crate) fn insert_floors<'a>(
        &mut self,
        files: &FileStore,
        table: &mut FloorTable,
        floors: impl Iterator<Item = (&'a str, FloorEntry, Option<&'a FloorCondition>)>,
    ) -> io::Result<()> {
        let (mut values, mut entries) = (Vec::new(), Vec::new());
        for (key, entry, condition) in floors {
            let start = values.len();
            postcard::to_io(&entry, &mut values).expect("writing to a Vec cannot fail");
            if let Some(condition) = condition {
                self.newest_conditional_floor = self.newest_conditional_floor.max(entry.version);
                postcard::to_io(condition, &mut values).expect("writing to a Vec cannot fail");
            }
            entries.push((key, start..values.len()));
            self.next_expiry_day = self.next_expiry_day.into_iter().chain(entry.expiry_day).min();
        }
        let entries = entries.into_iter().map(|(key, range)| (key, &values[range]));
        let entries = entries.inspect(|(key, value)| {
            let hash =
                XxHash3_128::oneshot(key.as_bytes()).wrapping_mul(XxHash3_128::oneshot(value) | 1);
            self.floor_hash_sum = self.floor_hash_sum.wrapping_add(hash);
        });
        table.insert_entries(files, entries)
    }

    pub(crate) fn export_index_versions(&self) -> IndexVersions {
        let Self { kind, min_version, feed_floors, dropped_version, earlier_feeds, .. } =
            self.clone();
        IndexVersions { kind, min_version, feed_floors, dropped_version, earlier_feeds }
    }

    pub(crate) fn import_index_versions(&mut self, versions: IndexVersions) {
        let earlier_feeds;
        IndexVersions {
            earlier_feeds,
            kind: self.kind,
            min_version: self.min_version,
            feed_floors: self.feed_floors,
            dropped_version: self.dropped_version,
        } = versions;
        if let Some(feeds) = &mut self.earlier_feeds {
            *feeds = earlier_feeds.unwrap_or_else(|| EarlierFeeds::new(&self.feed_floors));
        }
        if !self.keeps_history {
            self.dropped_version = WriteVersion::LOWEST;
            for floor in &mut self.feed_floors {
                let FeedFloor { filter, version, expiry_day, .. } = std::mem::take(floor);
                *floor = FeedFloor { filter, version, expiry_day, ..FeedFloor::default() };
            }
        }
    }

    /// Reads the table at most once a day.
    fn drop_expired_floors(
        &mut self,
        files: &FileStore,
        table: &mut FloorTable,
        today: u64,
    ) -> io::Result<()> {
        self.feed_floors.retain(|floor| floor.expiry_day > today);
        if self.next_expiry_day.take_if(|day| *day <= today).is_none() {
            return Ok(());
        }
        let (old_table, mut expired) = (table.clone(), Vec::new());
        for (id, value) in old_table.iterate_entries() {
            match decode_floor(value).expiry_day {
                Some(day) if day <= today => expired.push((id, &[][..])),
                Some(day) => {
                    self.next_expiry_day = Some(day.min(self.next_expiry_day.unwrap_or(day)))
                }
                None => {}
            }
        }
        table.insert_entries(files, expired)
    }

    /// The part of the state digest that covers versions.
    pub fn encode_for_digest(&self) -> Vec<u8> {
        let summary =
            (self.generation, self.kind, self.min_version, &self.feed_floors, self.floor_hash_sum);
        let mut bytes = postcard::to_stdvec(&summary).expect("the summary has a known length");
        let extension = (
            (self.column_generation, self.first_column_generations.clone()),
            self.dropped_version,
            self.suspended_attribute.as_deref(),
        );
        if !is_default(&extension) {
            postcard::to_io(&extension, &mut bytes).expect("writing to a Vec cannot fail");
        }
        if let Some(feeds) = self.get_earlier_feeds() {
            postcard::to_io(feeds, &mut bytes).expect("writing to a Vec cannot fail");
        }
        bytes
    }
}

fn compute_expiry_day(time: TimestampMicros) -> u64 {
    time / MICROS_PER_DAY + FLOOR_LIFETIME_DAYS + 1
}

pub(crate) fn decode_floor(value: &[u8]) -> FloorEntry {
    postcard::from_bytes(value).expect("a verified floor is well formed")
}

pub(crate) fn decode_floor_condition(value: &[u8]) -> Option<FloorCondition> {
    let (_, rest) = postcard::take_from_bytes::<FloorEntry>(value).ok()?;
    (!rest.is_empty()).then(|| postcard::from_bytes(rest).expect("a verified floor is well formed"))
}

/// No id has a control character.
fn format_token_key(token: u64) -> String {
    format!("\0{token:x}")
}

pub(crate) fn is_token_key(key: &str) -> bool {
    key.starts_with('\0')
}
