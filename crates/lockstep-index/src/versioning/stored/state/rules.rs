//! How one task reads and writes the versions of an index.

use std::borrow::Cow;

use super::{FloorEntry, VersionState, decode_floor, decode_floor_condition, format_token_key};
use crate::segment::FloorTable;
use crate::versioning::stored::history::{FloorCondition, History};
use crate::versioning::stored::intervals::PastValue;
use crate::versioning::stored::large_objects::create_past_value;
use crate::versioning::stored::omission::Omission;
use crate::versioning::stored::stamp::Stamp;
use crate::versioning::stored::value::{VersionKind, WriteVersion, read_version};
use crate::{Settings, get_top_level_name, iterate_fields, unescape_string};
use lockstep_types::{Digest, TimestampMicros};
use twox_hash::XxHash3_64;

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
    pub settings: &'a Settings,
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

    /// Returns the floor of the absent `id` in the table, with its condition and its omission.
    pub fn read_floor(&self, id: &str) -> (WriteVersion, Option<FloorCondition>, Option<Omission>) {
        let Some(value) = self.floors.get(id) else { return Default::default() };
        let mut condition = decode_floor_condition(value);
        let omission = Omission::unpack_from(&mut condition, self.state.generation);
        let FloorEntry { version, expiry_day } = decode_floor(value);
        let earlier_feeds = self.state.get_earlier_feeds().filter(|_| expiry_day.is_some());
        let is_earlier_omission =
            earlier_feeds.is_some_and(|feeds| feeds.may_have_set(version, condition.is_some()));
        (version, condition, omission.or(is_earlier_omission.then(Omission::default)))
    }

    /// Whether a feed of cluster version 4 or earlier may have set the `floor` of a stored document.
    /// A stamp need not keep the condition of that floor.
    pub fn may_be_earlier_feed_floor(&self, floor: WriteVersion) -> bool {
        let feeds = self.state.get_earlier_feeds();
        feeds.is_some_and(|it| it.may_have_set(floor, false) || it.may_have_set(floor, true))
    }

    /// Returns the stored form of `condition` and `omission`.
    pub fn pack_condition(
        &self,
        mut condition: Option<FloorCondition>,
        omission: Option<&Omission>,
    ) -> Option<FloorCondition> {
        omission.inspect(|it| it.pack_into(&mut condition, self.state.generation));
        condition
    }

    /// Returns the stored form of `history`.
    pub fn pack_history<'b>(&self, history: &'b History) -> Cow<'b, History> {
        let Some(omission) = &history.omission else { return Cow::Borrowed(history) };
        let condition = self.pack_condition(history.condition.clone(), Some(omission));
        Cow::Owned(History { condition, omission: None, ..history.clone() })
    }

    /// The stamp of an id without a document. It omits the floors of filtered feeds. If
    /// `is_overridden` holds for the floor of the other feeds, a filter's condition takes precedence.
    /// With `counts_feed_as_write`, that floor counts as a write which the filter has removed.
    pub fn get_absent_stamp(
        &self,
        id: &str,
        counts_feed_as_write: bool,
        is_overridden: impl Fn(WriteVersion) -> bool,
    ) -> Stamp {
        let feed_floor = self.state.feed_floors.iter().find(|floor| floor.filter.is_none());
        let mut feed_floor = feed_floor.map_or(WriteVersion::LOWEST, |floor| floor.version);
        let (version, condition, omission) = self.read_floor(id);
        let omission = omission.unwrap_or_else(|| Omission::from_floor(version));
        // `resolve_versions` drops a condition that is not above `min_version`.
        if condition.is_some()
            && omission.floor == version
            && version > self.state.min_version
            && is_overridden(version)
            && is_overridden(feed_floor.max(version))
        {
            feed_floor = WriteVersion::LOWEST;
        }
        let mut stamp = Stamp::from_replacement(version.max(feed_floor));
        stamp.history.omission = Some(omission).filter(|it| it.floor < stamp.floor);
        let Some(mut condition) = condition.filter(|_| version >= feed_floor) else { return stamp };
        if counts_feed_as_write {
            condition.newest_removed = condition.newest_removed.max(feed_floor);
        }
        stamp.history.condition = Some(condition);
        self.resolve_versions(stamp)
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
        let Some((stamp, rest)) = self.split_stamp(bytes) else {
            return self.derive_stamp(document);
        };
        if !self.state.keeps_history {
            return self.resolve_versions(stamp);
        }
        let (column_generation, mut history): (Option<u64>, History) = match rest {
            [] => Default::default(),
            _ => postcard::from_bytes(rest).expect("a verified stamp is well formed"),
        };
        history.omission = Omission::unpack_from(&mut history.condition, self.state.generation);
        let stamp = self.resolve_versions(Stamp::with_history(stamp, history));
        self.add_history_gaps(document, stamp, column_generation)
    }

    /// Marks the fields whose past values were not recorded in a `stamp` of `column_generation`,
    /// which is `None` for cluster version 2. Its filters read current values, so the current value
    /// is the only candidate there.
    pub fn add_history_gaps(
        &self,
        document: &str,
        mut stamp: Stamp,
        column_generation: Option<u64>,
    ) -> Stamp {
        if column_generation == Some(self.state.column_generation)
            || stamp.get_newest_version() == stamp.floor
        {
            return stamp;
        }
        let mut history = std::mem::take(&mut stamp.history);
        if column_generation.is_none() {
            history.version_2_end = Some(stamp.get_newest_version());
        }
        let fields = iterate_fields(document).zip(stamp.iterate_versions());
        for (field, version) in fields.filter(|(_, version)| *version > stamp.floor) {
            let key = unescape_string(field.key);
            let name = get_top_level_name(&key);
            let value = match column_generation {
                _ if !self.settings.may_have_columns(name) => continue,
                None => match create_past_value(self.settings, field) {
                    PastValue::Json(json) => PastValue::OneOf(vec![Some(json)]),
                    value => value,
                },
                Some(it) if it >= self.state.get_first_column_generation(name) => continue,
                Some(_) => PastValue::Unknown,
            };
            history.record_gap(field.key, (stamp.floor, version), value);
        }
        stamp.with_history(history)
    }

    /// Whether the stamp in `bytes` has fields above `version` and no floor above it.
    pub fn spans_version(&self, bytes: &[u8], version: WriteVersion) -> bool {
        let stamp = self.split_stamp(bytes).map(|(stamp, _)| self.resolve_versions(stamp));
        stamp.is_some_and(|stamp| (stamp.floor..stamp.get_newest_version()).contains(&version))
    }

    /// Whether a filter above `version` has set the floor of the stamp in `bytes`.
    pub fn has_condition_above(&self, bytes: &[u8], version: WriteVersion) -> bool {
        self.split_stamp(bytes).is_some_and(|(stamp, rest)| {
            self.resolve_versions(stamp).floor > version
                && postcard::from_bytes::<(Option<u64>, History)>(rest)
                    .is_ok_and(|(_, history)| history.condition.is_some())
        })
    }

    /// Returns a stamp of the current generation, and the encoding of its history.
    fn split_stamp<'b>(&self, bytes: &'b [u8]) -> Option<(Stamp, &'b [u8])> {
        let (generation, bytes) = postcard::take_from_bytes::<u64>(bytes).ok()?;
        (generation == self.state.generation)
            .then(|| postcard::take_from_bytes(bytes).expect("a verified stamp is well formed"))
    }

    /// Replaces time tokens, and raises every version to `min_version`.
    pub fn resolve_versions(&self, stamp: Stamp) -> Stamp {
        let find_time = |token| self.get_table_version(&format_token_key(token));
        let min_version = self.state.min_version;
        let mut stamp = stamp.map_versions(|it| it.resolve_token(find_time).max(min_version));
        stamp.history.condition.take_if(|_| stamp.floor == min_version);
        stamp
    }

    /// Appends nothing if `stamp` follows from `document`.
    pub fn encode_stamp(&self, document: &str, stamp: &Stamp, output: &mut Vec<u8>) {
        if *stamp != Stamp::from_replacement(stamp.floor) || *stamp != self.derive_stamp(document) {
            postcard::to_io(&(self.state.generation, stamp), &mut *output)
                .expect("writing to a Vec cannot fail");
            let has_history = stamp.get_newest_version() > stamp.floor || !stamp.history.is_empty();
            if self.state.keeps_history && has_history {
                let history = self.pack_history(&stamp.history);
                postcard::to_io(&(Some(self.state.column_generation), &*history), output)
                    .expect("writing to a Vec cannot fail");
            }
        }
    }
}
