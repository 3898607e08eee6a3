//! Orders a filter among the updates of a document that have its version.

use itertools::Itertools;

use super::document::VersionedDocument;
use crate::versioning::past_state::{PastState, has_recorded_values};
use crate::versioning::stored::{ArrivalRange, PastValue, WriteVersion};
use crate::versioning::write::{Action, Write};
use crate::{RawField, iterate_fields, iterate_parent_paths};

/// When a filter arrived, relative to the writes of a document that have its version.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TieOrder {
    BeforeWrites,
    AfterWrites,
    /// Possibly between two of them.
    Unknown,
}

impl VersionedDocument<'_> {
    /// Records which filters with `version` arrived before `write`, which is not yet inserted.
    pub(super) fn record_arrival(&mut self, write: &Write, version: WriteVersion) {
        let feed_version =
            write.feed_hash.map(|_| self.rules.filter_floors.feed_version.unwrap_or(version));
        if let Some(feed_version) = feed_version.filter(|it| *it != version) {
            self.record_earlier_arrivals(feed_version);
        }
        let (Action::Update(row), Some(_)) = (write.action, write.version) else { return };
        // The `FeedFloor` of a filtered feed has the arrival of the rows with its version.
        let is_feed_row = feed_version == Some(version);
        let arrival = self.rules.filter_floors.get_last_arrival(version).filter(|_| !is_feed_row);
        if (arrival.is_some() || is_feed_row)
            && self.record_earlier_arrivals(version)
            && iterate_fields(row).any(|field| self.may_overwrite_value(field, version))
        {
            self.history.overwritten_tie = self.history.overwritten_tie.max(version);
        }
        if let Some(arrival) = arrival {
            self.history.record_tie(version, arrival);
        }
    }

    /// Returns whether the document has writes at `version`. If they have no recorded arrival, they
    /// preceded every filter with that version.
    pub(super) fn record_earlier_arrivals(&mut self, version: WriteVersion) -> bool {
        let has_writes = version <= self.newest
            && self.get_timeline().iterate_write_versions().contains(&version);
        if has_writes
            && !self.history.ties.iter().any(|(other, _)| *other == version)
            && !self.history.feeds.iter().any(|(other, _)| *other == version)
        {
            self.history.record_tie(version, 0);
        }
        has_writes
    }

    /// Whether `field` at `version` may change a recorded value that was written at that version.
    fn may_overwrite_value(&self, field: RawField, version: WriteVersion) -> bool {
        let is_overwritten = |key: &str| {
            self.editor.get_version(key).is_some_and(|current| {
                let (past_value, since) = self.history.find_value(key, version);
                let is_whole = key == field.key;
                current == version && !(is_whole && self.editor.read_value(key) == field.value)
                    || current > version
                        && since == version
                        && !(is_whole && *past_value == PastValue::from_json(field.value))
            })
        };
        has_recorded_values(&self.rules.schema.settings, field.key)
            && iterate_parent_paths(field.key).chain([field.key]).any(is_overwritten)
    }

    /// Lists the versions at which a filter may have arrived between two writes.
    pub(super) fn list_ties(&self) -> Vec<WriteVersion> {
        let versions = self.history.ties.iter().map(|(version, _)| *version);
        let versions = versions.merge(self.history.feeds.iter().map(|(version, _)| *version));
        let has_several =
            |it: &WriteVersion| self.find_write_arrivals(*it).is_none_or(|it| it.first < it.last);
        versions.dedup().filter(has_several).collect()
    }

    /// Returns the states of `paths` between two writes at `version`, which follow `previous`.
    pub(super) fn compute_state_in_tie(
        &self,
        paths: &[String],
        previous: &PastState,
        version: WriteVersion,
    ) -> PastState {
        // An overwritten value of a single path does not depend on older writes.
        if paths.len() > 1 && version <= self.history.overwritten_tie {
            return PastState::Unknown;
        }
        previous.compute_intermediate(&self.get_timeline().compute_state(paths, version))
    }

    /// Returns the arrivals of the writes at `version`, unless a record of them may be missing.
    fn find_write_arrivals(&self, version: WriteVersion) -> Option<ArrivalRange> {
        if self.history.may_omit_arrival(version) {
            return None;
        }
        let ties = self.history.ties.iter().filter(|it| it.0 == version).map(|it| Some(it.1));
        let feeds = self.history.feeds.iter().filter(|it| it.0 == version);
        let feeds = feeds.map(|feed| self.rules.filter_floors.get_feed_arrivals(*feed));
        let ranges: Vec<_> = ties.chain(feeds).collect::<Option<_>>()?;
        Some(ranges.into_iter().reduce(ArrivalRange::compute_union).unwrap_or_default())
    }

    /// Returns the first position at which a `filter` at `version` reads a state, or `None` if it
    /// does not. The state may hold before the writes at that version, after them, or both.
    pub(super) fn find_tie_order(
        &self,
        (version, filter): (WriteVersion, Option<ArrivalRange>),
        (holds_before, holds_after): (bool, bool),
    ) -> Option<TieOrder> {
        let filter = filter.filter(|range| range.first > 0);
        let Some((filter, writes)) = filter.zip(self.find_write_arrivals(version)) else {
            return Some(TieOrder::Unknown);
        };
        if holds_before && filter.first <= writes.first {
            Some(TieOrder::BeforeWrites)
        } else if writes.first < writes.last.min(filter.last) && filter.first <= writes.last {
            Some(TieOrder::Unknown)
        } else {
            (holds_after && filter.last > writes.last).then_some(TieOrder::AfterWrites)
        }
    }
}
