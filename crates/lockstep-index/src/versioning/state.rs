//! The versions that belong to a whole index, and the rules of one task that follow from them.

use std::io;

use lockstep_types::{ApiError, Digest, ErrorCode, TimestampMicros};
use serde::{Deserialize, Serialize};
use twox_hash::{XxHash3_64, XxHash3_128};

use super::{Stamp, VersionKind, WriteVersion, read_version};
use crate::segment::FloorTable;
use crate::storage::FileStore;

const MICROS_PER_DAY: u64 = 86_400_000_000;

/// The floor of an absent id expires at the end of the day that is this long after its task.
const FLOOR_LIFETIME_DAYS: u64 = 30;

/// Beyond this many distinct filters of full feeds, the floor that expires first is dropped.
const MAX_FEED_FLOOR_COUNT: usize = 4096;

/// The floor that a full feed sets for the absent ids that match its filter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FeedFloor {
    pub filter: Option<String>,
    pub version: WriteVersion,
    expiry_day: u64,
}

/// A value in the `FloorTable`. Its key is an absent id, or a control character and a time token.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct FloorEntry {
    version: WriteVersion,
    /// `None` for the time of a token, which stamps refer to for as long as they exist.
    pub expiry_day: Option<u64>,
}

/// The part of a [`VersionState`] that another index can adopt.
#[derive(Serialize, Deserialize)]
pub(crate) struct IndexVersions {
    kind: Option<VersionKind>,
    min_version: WriteVersion,
    feed_floors: Vec<FeedFloor>,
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
}

impl VersionState {
    /// Makes every document start from the value of its attribute, and drops all floors.
    pub fn restart(&mut self, floors: &mut FloorTable, kind: Option<VersionKind>) {
        *self = Self { generation: self.generation + 1, kind, ..Self::default() };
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

    /// Whether a task whose oldest row has `version` resolves alike under both states.
    pub fn has_same_rules(&self, other: &Self, version: Option<WriteVersion>) -> bool {
        let [left, right] = [self, other].map(|state| {
            let floors =
                state.iterate_feed_floors(version).map(|floor| (&floor.filter, floor.version));
            (state.generation, state.uses_times(), state.min_version, Vec::from_iter(floors))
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
        self.feed_floors.push(FeedFloor { filter, version, expiry_day: compute_expiry_day(time) });
    }

    /// Stores the floors of distinct absent ids, and the time of `time_token`, for a task that was
    /// enqueued at `time`. Then drops the floors that have expired.
    pub fn record_floors<'a>(
        &mut self,
        (files, table): (&FileStore, &mut FloorTable),
        floors: impl Iterator<Item = (&'a str, WriteVersion)>,
        time_token: Option<u64>,
        time: TimestampMicros,
    ) -> io::Result<()> {
        let (task_version, expiry_day) =
            (WriteVersion::from_timestamp(time), compute_expiry_day(time));
        let token_key = time_token.map(format_token_key);
        let token_entry = FloorEntry { version: task_version, expiry_day: None };
        let token_entry = token_key.as_deref().map(|key| (key, token_entry));
        let floors = floors.map(|(id, floor)| {
            let version = floor.resolve_token(|_| task_version);
            (id, FloorEntry { version, expiry_day: Some(expiry_day) })
        });
        self.insert_floors(files, table, floors.chain(token_entry))?;
        self.drop_expired_floors(files, table, time / MICROS_PER_DAY)
    }

    /// The keys must be distinct.
    pub(crate) fn insert_floors<'a>(
        &mut self,
        files: &FileStore,
        table: &mut FloorTable,
        floors: impl Iterator<Item = (&'a str, FloorEntry)>,
    ) -> io::Result<()> {
        let (mut values, mut entries) = (Vec::new(), Vec::new());
        for (key, entry) in floors {
            let start = values.len();
            postcard::to_io(&entry, &mut values).expect("writing to a Vec cannot fail");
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
        let Self { kind, min_version, feed_floors, .. } = self.clone();
        IndexVersions { kind, min_version, feed_floors }
    }

    pub(crate) fn import_index_versions(&mut self, versions: IndexVersions) {
        IndexVersions {
            kind: self.kind,
            min_version: self.min_version,
            feed_floors: self.feed_floors,
        } = versions;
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
        postcard::to_stdvec(&summary).expect("the summary has a known length")
    }
}

fn compute_expiry_day(time: TimestampMicros) -> u64 {
    time / MICROS_PER_DAY + FLOOR_LIFETIME_DAYS + 1
}

pub(crate) fn decode_floor(value: &[u8]) -> FloorEntry {
    postcard::from_bytes(value).expect("a verified floor is well formed")
}

/// No id has a control character.
fn format_token_key(token: u64) -> String {
    format!("\0{token:x}")
}

/// Returns a token that is not 0. A later task with the same token writes the same fields again, so
/// it may replace the token's time.
pub(crate) fn create_time_token(payload_hash: Digest, options: u64) -> u64 {
    XxHash3_64::oneshot_with_seed(options, &payload_hash.0).max(1)
}

/// The time that a write without a version takes.
#[derive(Clone, Copy)]
pub(crate) enum TaskTime {
    Known(TimestampMicros),
    /// Resolved through the floor table, so that a preparation is valid at any time.
    Token(u64),
}

/// How one task reads and writes versions.
#[derive(Clone, Copy)]
pub(crate) struct VersionRules<'a> {
    pub attribute: &'a str,
    pub state: &'a VersionState,
    pub floors: &'a FloorTable,
    pub task_time: TaskTime,
}

impl VersionRules<'_> {
    /// The version of a write that has none, to an id whose newest version is `newest`.
    pub fn assign_version(&self, newest: WriteVersion) -> WriteVersion {
        let mut version = newest.get_successor();
        match self.task_time {
            _ if !self.state.uses_times() => {}
            TaskTime::Known(time) => version = version.max(WriteVersion::from_timestamp(time)),
            TaskTime::Token(token) => version.time_token = token,
        }
        version
    }

    /// The floor of an id without a document. It omits the floors of filtered feeds.
    pub fn get_absent_floor(&self, id: &str) -> WriteVersion {
        let feed_floor = self.state.feed_floors.iter().find(|floor| floor.filter.is_none());
        self.get_table_version(id)
            .max(feed_floor.map_or(WriteVersion::LOWEST, |floor| floor.version))
    }

    fn get_table_version(&self, key: &str) -> WriteVersion {
        self.floors.get(key).map_or(WriteVersion::LOWEST, |value| decode_floor(value).version)
    }

    /// The stamp of a document that is stored without one: that of a replacement at its version.
    fn derive_stamp(&self, document: &str) -> Stamp {
        let parsed = read_version(document, self.attribute).ok().flatten();
        let has_kind = |kind| (kind == VersionKind::Time) == self.state.uses_times();
        let version = parsed.filter(|(kind, _)| has_kind(*kind)).map(|(_, version)| version);
        Stamp::from_replacement(version.unwrap_or_default().max(self.state.min_version))
    }

    /// Returns the stamp of a stored document, without time tokens.
    pub fn decode_stamp(&self, document: &str, bytes: &[u8]) -> Stamp {
        match postcard::take_from_bytes::<u64>(bytes) {
            Ok((generation, bytes)) if generation == self.state.generation => {
                let stamp: Stamp =
                    postcard::from_bytes(bytes).expect("a verified stamp is well formed");
                let find_time = |token| self.get_table_version(&format_token_key(token));
                stamp.map_versions(|version| {
                    version.resolve_token(find_time).max(self.state.min_version)
                })
            }
            _ => self.derive_stamp(document),
        }
    }

    /// Appends nothing if `stamp` follows from `document`.
    pub fn encode_stamp(&self, document: &str, stamp: &Stamp, output: &mut Vec<u8>) {
        if *stamp != Stamp::from_replacement(stamp.floor) || *stamp != self.derive_stamp(document) {
            postcard::to_io(&(self.state.generation, stamp), output)
                .expect("writing to a Vec cannot fail");
        }
    }
}
