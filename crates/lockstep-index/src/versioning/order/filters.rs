//! Repeats the newer filters whose match a late write has changed.

use itertools::Itertools;
use lockstep_types::ApiError;

use super::document::VersionedDocument;
use super::ties::TieOrder;
use crate::versioning::filter_floors::{FilterGroup, PendingState};
use crate::versioning::past_state::{PastState, overlaps_path};
use crate::versioning::stored::{FeedFloor, SelectionKind, WriteVersion};
use crate::versioning::write::{Action, Write};
use crate::{RawField, iterate_fields};

type States = Vec<(WriteVersion, PastState)>;

impl<'a> VersionedDocument<'a> {
    /// Returns the states that the filters of `group` read from `version` on, unless `action`
    /// cannot change them.
    pub(super) fn list_affected_states(
        &self,
        group: &FilterGroup,
        action: Action,
        version: WriteVersion,
    ) -> Option<States> {
        let timeline = self.get_timeline();
        let is_read = |it: RawField| group.paths.iter().any(|path| overlaps_path(it.key, path));
        let is_unaffected = matches!(action, Action::Update(row) if !iterate_fields(row).any(is_read))
            && timeline.iterate_write_versions().any(|written| written <= version);
        (group.newest_version > version && !is_unaffected)
            .then(|| timeline.list_states(&group.paths, version))
    }

    /// Applies the filters above `version` that match because of a write at that version, and
    /// returns whether there was one. `old_states` has the states before the write, by group.
    /// Fails if such a filter reads one of the write's `ambiguous_keys`.
    pub(super) fn repeat_filters(
        &mut self,
        mut old_states: Vec<Option<States>>,
        (write, mut version): (&Write, WriteVersion),
        ambiguous_keys: &[&str],
        pending_states: &mut Vec<PendingState>,
    ) -> Result<bool, ApiError> {
        let (groups, mut is_deleted) = (&self.rules.filter_floors.groups, false);
        while self.editor.get_field_count() > 0 {
            let find_match = |(group_index, states): (usize, &Option<States>)| {
                self.find_first_match(group_index, states.as_ref()?, version, pending_states)
            };
            let matches = old_states.iter().enumerate().filter_map(find_match);
            let matches =
                matches.filter(|it| self.removal_version.is_none_or(|end| it.version < end));
            let matches =
                matches.filter(|it| it.is_certain || !self.is_listed_after(write, it.version));
            let Some(first) = matches.min_by_key(FilterMatch::get_sort_key) else { break };
            let paths = &groups[first.group_index].paths[..];
            let is_read = |key: &&str| paths.iter().any(|path| overlaps_path(key, path));
            if !first.is_certain || ambiguous_keys.iter().any(is_read) {
                return Err(self.create_error(format_args!(
                    "is older than a full feed or deletion by `{:.100}`, and the index no longer \
                     has the state that decides whether that task deletes the document",
                    first.floor.filter.as_deref().unwrap_or_default()
                )));
            }
            (version, is_deleted) = (first.version, true);
            let deletion = Write {
                action: Action::Delete,
                version: Some(version),
                filter_paths: Some(paths),
                feed_hash: None,
            };
            self.insert_write(&deletion, version, first.floor.kind != SelectionKind::Deletion)?;
            old_states.fill(Some(Vec::new()));
        }
        Ok(is_deleted)
    }

    /// Finds the oldest task above `start` in a group whose filter may match a state that differs
    /// from `old_states`.
    fn find_first_match(
        &self,
        group_index: usize,
        old_states: &States,
        start: WriteVersion,
        pending_states: &mut Vec<PendingState>,
    ) -> Option<FilterMatch<'a>> {
        let filter_floors = self.rules.filter_floors;
        let (group, timeline) = (&filter_floors.groups[group_index], self.get_timeline());
        let new_states = timeline.list_states(&group.paths, start);
        let firsts = old_states.iter().chain(&new_states).map(|(first, _)| *first);
        let firsts = Vec::from_iter(firsts.sorted().dedup());
        let mut matches = Vec::new();
        for (position, &first) in firsts.iter().enumerate() {
            let [old, new] = [old_states, &new_states]
                .map(|states| states.iter().rfind(|it| it.0 <= first).map(|(_, state)| state));
            if first > group.newest_version {
                break;
            }
            let Some(new) = new.filter(|new| !new.is_known() || old != Some(new)) else { continue };
            let floor_indexes =
                filter_floors.list_new_matches(group_index, (old, new), pending_states);
            let next = firsts.get(position + 1);
            // A task with the version of the next state may have arrived before that write.
            let is_in_range = |((version, _), _): &((WriteVersion, u64), _)| {
                *version > start && *version >= first && next.is_none_or(|next| version <= next)
            };
            let mut candidates =
                Vec::from_iter(floor_indexes.into_iter().map(|index| (index, None)));
            for tied in self
                .list_ties()
                .into_iter()
                .filter(|it| *it > first && next.is_none_or(|next| it <= next))
            {
                let state = self.compute_state_in_tie(&group.paths, new, tied);
                let floor_indexes =
                    filter_floors.list_new_matches(group_index, (old, &state), pending_states);
                candidates.extend(floor_indexes.into_iter().map(|index| (index, Some(tied))));
            }
            for (floor, tied) in
                candidates.into_iter().map(|(index, tied)| (&group.floors[index], tied))
            {
                let yields = |version| floor.yields_to_feed(version, filter_floors.feed_version);
                if floor.dropped_version > start
                    && floor.dropped_version >= tied.unwrap_or(first)
                    && !yields(floor.dropped_version)
                {
                    matches.push(FilterMatch {
                        version: first,
                        is_certain: false,
                        group_index,
                        floor,
                    });
                }
                let create_match = |(feed @ (version, feed_hash), arrivals)| {
                    let is_tied = timeline.iterate_write_versions().contains(&version);
                    let may_be_named = match (floor.kind, feed_hash) {
                        // Cluster version 2 did not record the documents that a feed named.
                        (SelectionKind::UpdateFeed, 0) if is_tied => return None,
                        (SelectionKind::UpdateFeed, 0) => self.newest >= version,
                        (SelectionKind::UpdateFeed, _) if self.history.feeds.contains(&feed) => {
                            return None;
                        }
                        (SelectionKind::UpdateFeed, _) => self.history.may_omit_feed(feed),
                        _ => false,
                    };
                    // A certain match is above `start`, so that `repeat_filters` terminates.
                    let holds_before = first < version && start < version.get_predecessor();
                    let extent = match tied {
                        None => (holds_before, next != Some(&version)),
                        Some(tied) if is_tied && tied == version => (false, false),
                        Some(_) => return None,
                    };
                    let order = match is_tied {
                        true => self.find_tie_order((version, arrivals), extent)?,
                        false => TieOrder::AfterWrites,
                    };
                    let is_certain = new.is_known() && order != TieOrder::Unknown && !may_be_named;
                    let version = match order {
                        TieOrder::AfterWrites => version,
                        _ => version.get_predecessor(),
                    };
                    Some(FilterMatch { version, is_certain, group_index, floor })
                };
                let tasks = floor.iterate_arrivals().filter(|((version, _), _)| !yields(*version));
                matches.extend(tasks.filter(is_in_range).find_map(create_match));
            }
        }
        matches.into_iter().min_by_key(FilterMatch::get_sort_key)
    }
}

/// A task whose filter deletes a document at `version`, or may do so.
struct FilterMatch<'a> {
    version: WriteVersion,
    is_certain: bool,
    group_index: usize,
    floor: &'a FeedFloor,
}

impl FilterMatch<'_> {
    fn get_sort_key(&self) -> (WriteVersion, bool) {
        (self.version, !self.is_certain)
    }
}
