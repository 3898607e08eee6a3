//! Inserts writes into the history of one document at their versions.
//!
//! Writes of whole fields commute through the field versions. Dotted keys and filters depend on the
//! state at their version, so a late write repeats the newer ones. If that needs a value that the
//! history lacks, the task fails.

mod below_floor;
mod flat_fields;
mod key_log;
mod repeats;
mod replay;
mod ties;

use itertools::Itertools;
use lockstep_types::{ApiError, ErrorCode};

use self::ties::TieOrder;
use super::decision::{Action, Write, WriteResult, WriteRules, has_overlapping_keys};
use super::editor::{DocumentEditor, FieldChange};
use super::filter_floors::{FilterGroup, PendingState};
use super::past_state::{
    DottedWriteMap, PastState, Timeline, has_recorded_values, hash_path_value, overlaps_path,
};
use crate::versioning::{
    FeedFloor, FloorCondition, History, OmittedNames, PastValue, SelectionKind, Stamp, WriteScope,
    WriteVersion, create_past_value,
};
use crate::{RawField, Settings, get_top_level_name, iterate_fields, iterate_parent_paths};

/// The late rows of one id in a payload may read this many stored fields in total.
const MAX_VISITED_FIELD_COUNT: usize = 1 << 22;

type States = Vec<(WriteVersion, PastState)>;

/// A document with its floor and history. It has no fields while it is absent.
pub(super) struct VersionedDocument<'a> {
    rules: &'a WriteRules<'a>,
    id: &'a str,
    pub editor: DocumentEditor<'a>,
    floor: WriteVersion,
    newest: WriteVersion,
    /// Without `dotted_writes`.
    history: History,
    dotted_writes: DottedWriteMap<'a>,
    visited_field_count: usize,
    /// For a `RemovedDocument`, the names that it lacks and the version of its deletion.
    omitted_names: OmittedNames,
    removal_version: Option<WriteVersion>,
    /// Whether a write was older than a filter that the index no longer keeps.
    pub precedes_dropped_filter: bool,
}

pub(super) fn create_order_error(cause: String) -> ApiError {
    let message = format!(
        "The result in version order cannot be determined: {cause}. No document was changed. Send \
         current data with a newer version."
    );
    ApiError::new(ErrorCode::InvalidDocumentVersion, message)
}

impl<'a> VersionedDocument<'a> {
    pub fn new(rules: &'a WriteRules<'a>, id: &'a str, json: &'a str, stamp: &'a Stamp) -> Self {
        let History {
            unknown_below, values, dotted_writes, condition, feeds, write_log, ties, ..
        } = &stamp.history;
        let dotted_writes =
            dotted_writes.iter().map(|(key, object)| (&**key, object.map_text(String::as_str)));
        Self {
            rules,
            id,
            editor: DocumentEditor::new(json, stamp.iterate_versions()),
            floor: stamp.floor,
            newest: stamp.get_newest_version(),
            history: History {
                unknown_below: *unknown_below,
                values: values.clone(),
                condition: condition.clone(),
                feeds: feeds.clone(),
                write_log: write_log.clone(),
                ties: ties.clone(),
                overwritten_tie: stamp.history.overwritten_tie,
                version_2_end: stamp.history.version_2_end,
                ..History::default()
            },
            dotted_writes: dotted_writes.collect(),
            visited_field_count: 0,
            omitted_names: OmittedNames::default(),
            removal_version: None,
            precedes_dropped_filter: false,
        }
    }

    pub fn create_stamp(mut self) -> Stamp {
        self.history.values.retain(|key, _| self.editor.get_version(key).is_some());
        self.history.limit_intervals();
        let objects = self.dotted_writes.iter();
        let objects = objects.map(|(key, it)| (key.to_string(), key_log::encode_log(it)));
        self.history.dotted_writes = objects.collect();
        Stamp::from_fields(self.floor, self.editor.iterate_versions()).with_history(self.history)
    }

    pub fn get_timeline(&self) -> Timeline<'a, '_> {
        let Self { rules, editor, history, dotted_writes, omitted_names, .. } = self;
        Timeline { settings: &rules.schema.settings, editor, history, dotted_writes, omitted_names }
    }

    fn create_error(&self, cause: impl std::fmt::Display) -> ApiError {
        create_order_error(format!("the write to document `{}` {cause}", self.id))
    }

    fn count_visited_fields(&mut self, field_count: usize) -> Result<(), ApiError> {
        self.visited_field_count += field_count;
        if self.visited_field_count > MAX_VISITED_FIELD_COUNT {
            return Err(self.create_error("is one of too many late rows with that id"));
        }
        Ok(())
    }

    /// Applies `write`, and then the filters of newer tasks whose match it has changed.
    pub fn apply_write(
        &mut self,
        write: &Write<'a>,
        result: &mut WriteResult,
    ) -> Result<(), ApiError> {
        let version = self.rules.select_version(write, self.newest);
        if version < self.floor && !self.insert_below_floor(write, version, result)? {
            result.is_outdated = true;
            return Ok(());
        }
        let is_repeated_deletion = matches!(write.action, Action::Delete)
            && version == self.floor
            && self.get_timeline().iterate_write_versions().all(|written| written > version);
        let groups = match write.version.filter(|_| !is_repeated_deletion) {
            Some(_) if version < self.rules.filter_floors.newest_version => {
                &self.rules.filter_floors.groups[..]
            }
            _ => &[],
        };
        if version < self.newest || !groups.is_empty() {
            self.count_visited_fields(self.editor.get_field_count())?;
        }
        let list_old_states = |group| self.list_affected_states(group, write.action, version);
        let old_states = Vec::from_iter(groups.iter().map(list_old_states));
        // The update may move a dotted key into an object that a newer filter then removes.
        let may_move_keys = matches!(write.action, Action::Update(_))
            && self.editor.has_dotted_keys
            && !groups.is_empty();
        let old_keys = may_move_keys.then(|| self.editor.iterate_keys().collect_vec());
        self.check_version_2_parents(write.action.get_row(), version)?;
        self.record_arrival(write, version);
        let mut ambiguous_keys = self.list_ambiguous_keys(write.action.get_row(), version);
        let (mut is_applied, mut is_outdated) = self.insert_write(write, version)?;
        ambiguous_keys.retain(|key| self.editor.get_version(key).is_some());
        if matches!(write.action, Action::Update(_)) {
            ambiguous_keys.iter().try_for_each(|key| self.check_version_2_arrays(key, version))?;
        }
        if let Some(feed_hash) = write.feed_hash {
            // A row without a version can be above the time of its feed.
            let feed_version = self.rules.select_version(write, WriteVersion::LOWEST);
            self.history.record_feed(feed_version, feed_hash);
        }
        self.precedes_dropped_filter |= write.version.is_some()
            && self.rules.versions.is_some_and(|it| version < it.state.get_dropped_version());
        if self.repeat_filters(old_states, version, &ambiguous_keys, &mut result.pending_states)? {
            (is_applied, is_outdated) = (false, true);
            if let Some(keys) = old_keys {
                self.editor.sort_fields(keys.into_iter().map(|(key, _)| key));
            }
        }
        result.is_applied |= is_applied;
        result.is_outdated |= is_outdated || !is_applied;
        Ok(())
    }

    /// Handles a write below the floor, and returns whether it applies nevertheless: if a filter has
    /// set the floor, and the write changes the values that matched. If their hashes differ,
    /// `is_unchanged` may still rule that out.
    fn lower_floor(
        &mut self,
        write: &Write,
        version: WriteVersion,
        is_unchanged: impl FnOnce(&FloorCondition) -> bool,
    ) -> Result<bool, ApiError> {
        let Some(condition) = self.history.condition.as_mut() else { return Ok(false) };
        let hash_new_value = |path: &str| match write.action {
            Action::Delete => Some(0),
            Action::Replace(row) => Some(hash_path_value(row, path).unwrap_or(0)),
            Action::Update(row) => hash_path_value(row, path),
        };
        let mut values = condition.values.iter().filter(|value| value.since <= version);
        let changed =
            values.find(|it| hash_new_value(&it.path).is_some_and(|hash| hash != it.hash));
        let Some(changed) = changed.filter(|_| !is_unchanged(condition)) else {
            // Beside an absent value, the condition may have those of an older floor.
            if condition.values.iter().all(|value| value.hash != 0) {
                let values = condition.values.iter_mut();
                for value in values.filter(|it| hash_new_value(&it.path) == Some(it.hash)) {
                    value.since = value.since.max(version);
                }
            }
            condition.newest_removed = condition.newest_removed.max(version);
            return Ok(false);
        };
        if version < condition.newest_removed || matches!(write.action, Action::Update(_)) {
            let cause = format!(
                "changes `{}`, by which a newer full feed or deletion has removed its other fields",
                changed.path
            );
            return Err(self.create_error(cause));
        }
        self.move_floor_down(version);
        Ok(true)
    }

    fn move_floor_down(&mut self, version: WriteVersion) {
        self.history.lower_floor(std::mem::replace(&mut self.floor, version), version);
        self.newest = self.editor.iterate_versions().fold(version, Ord::max);
    }

    /// Applies a write that is not below the floor. Returns whether some field was applied, and
    /// whether some content was not.
    fn insert_write(
        &mut self,
        write: &Write<'a>,
        version: WriteVersion,
    ) -> Result<(bool, bool), ApiError> {
        let condition = write.filter_paths.map(|paths| self.create_condition(paths, version));
        let unchanged_values = self.copy_unchanged_values(write.action, version);
        let removed_keys = self.list_keys_removed_in_version_2(write.action, version);
        let mut replay = self.undo_newer_writes(write.action, version)?;
        let (applied_keys, (mut is_applied, mut is_outdated)) = match write.action {
            Action::Update(row)
                if self.editor.get_field_count() == 0 && !has_overlapping_keys(row) =>
            {
                self.editor = DocumentEditor::new(row, std::iter::repeat(version));
                (Vec::new(), (true, false))
            }
            Action::Update(row) => self.apply_update(row, version, &mut replay)?,
            Action::Replace(row) => {
                let version_2_keys = self.collect_version_2_keys(version, &replay);
                let outcome = self.rules.merge_replacement(&mut self.editor, row, version, |key| {
                    version_2_keys.contains(key)
                });
                let keys =
                    self.editor.iterate_keys().filter(|it| it.1 == version && !replay.is_empty());
                (keys.map(|(key, _)| key).collect(), outcome)
            }
            Action::Delete => {
                self.editor.remove_fields(version);
                (Vec::new(), (false, self.editor.get_field_count() > 0))
            }
        };
        self.newest = self.newest.max(version);
        if let Action::Update(row) = write.action {
            self.redo_newer_writes(write.action, &mut replay)?;
            self.restore_values(unchanged_values, &mut replay);
            is_outdated |= replay.iterate_overlapping_keys(row).any(|it| self.rules.is_content(it));
        } else {
            self.dotted_writes.retain(|_, log| log.truncate_writes(version));
            self.redo_newer_writes(write.action, &mut replay)?;
            removed_keys.iter().for_each(|key| self.editor.remove_flat_field(key, version));
            self.raise_floor(write.action.get_row(), version, condition.flatten());
            self.restore_values(unchanged_values, &mut replay);
            self.history
                .truncate_values(version, |key| self.editor.get_version(key) > Some(version));
            is_outdated |= replay.iterate_keys().any(|key| self.rules.is_content(key));
        }
        self.forget_replayed_values(&replay, version);
        if !replay.is_empty() {
            let is_kept = |key: &&str| !replay.replaces_field(key) && self.editor.has_value(key);
            let (kept_keys, lost_keys): (Vec<_>, _) = applied_keys.into_iter().partition(is_kept);
            is_applied = !kept_keys.is_empty();
            is_outdated |= lost_keys.iter().any(|key| self.rules.is_content(key));
        }
        Ok((is_applied, is_outdated))
    }

    /// Returns the condition of a floor at `version` whose filter reads `paths`.
    fn create_condition(&self, paths: &[String], version: WriteVersion) -> Option<FloorCondition> {
        let (timeline, old) = (self.get_timeline(), self.history.condition.as_ref());
        if version == self.floor && old.is_none() && timeline.is_written_after(paths, version) {
            return None;
        }
        let mut values = timeline.list_matched_values(paths, (self.floor, version));
        // A value may be absent only because the previous floor has removed it.
        if let Some(old) = old.filter(|_| values.iter().any(|value| value.hash == 0)) {
            values.splice(..0, old.values.iter().cloned());
            values = values.into_iter().unique_by(|it| (it.path.clone(), it.hash)).collect();
        }
        let removed = timeline.iterate_write_versions().filter(|written| *written <= version);
        let removed = removed.chain(self.history.may_omit_last_write(version).then_some(version));
        let previous = old.map_or(self.floor, |old| old.newest_removed);
        Some(FloorCondition {
            values,
            newest_removed: removed.fold(previous, Ord::max),
            removed_document: self.encode_removed_document(paths),
            possible_deletion: None,
        })
    }

    /// Updates the history after `row` has replaced the fields that are not newer than `version`.
    fn raise_floor(&mut self, row: &str, version: WriteVersion, condition: Option<FloorCondition>) {
        let Self { rules, editor, history, .. } = self;
        let is_newer = |key: &str| editor.get_version(key).is_some_and(|current| current > version);
        let values = iterate_fields(row).filter(|field| is_newer(field.key));
        let values = foldhash::HashMap::from_iter(values.map(|field| (field.key, field.value)));
        for (key, current) in editor.iterate_keys().filter(|(_, current)| *current > version) {
            let value = values.get(key).map_or(PastValue::Absent, |value| {
                create_past_value(&rules.schema.settings, RawField { key, value })
            });
            let base = || self.dotted_writes.get(get_top_level_name(key)).and_then(|log| log.base);
            if key.contains('.') && value != PastValue::Absent && base() > Some(version) {
                // A newer object has removed this value before `current`.
                if has_recorded_values(&rules.schema.settings, key) {
                    history.forget_values(key, current);
                }
            } else if history.values.contains_key(key)
                || value != PastValue::Absent && has_recorded_values(&rules.schema.settings, key)
            {
                history.record_late_value(key, (version, value), WriteScope::Document, current);
            }
        }
        // A newer object has absorbed these dotted keys.
        for field in iterate_fields(row).filter(|field| editor.get_version(field.key).is_none()) {
            for key in iterate_parent_paths(field.key) {
                if let Some(current) = editor.get_version(key) {
                    history.forget_values(key, current);
                }
            }
        }
        history.ties.retain(|(tied, _)| *tied > version);
        // A redone write may have derived older ones from the values below `version`.
        self.dotted_writes
            .values_mut()
            .for_each(|log| log.writes.retain(|it| it.version >= version));
        (self.floor, history.condition) = (version, condition);
    }

    /// Returns the states that the filters of `group` read from `version` on, unless `action`
    /// cannot change them.
    fn list_affected_states(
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
    fn repeat_filters(
        &mut self,
        mut old_states: Vec<Option<States>>,
        mut version: WriteVersion,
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
            self.insert_write(&deletion, version)?;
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
                if floor.dropped_version > start && floor.dropped_version >= tied.unwrap_or(first) {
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
                matches.extend(floor.iterate_arrivals().filter(is_in_range).find_map(create_match));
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

/// Records the value that one member of an update replaces, or the member itself if it is outdated.
/// `stored_scope` is that of the last write of the replaced value.
fn record_past_value(
    settings: &Settings,
    history: &mut History,
    change: &FieldChange,
    stored_scope: WriteScope,
) {
    let FieldChange { field, version, stored, is_outdated, has_shadowed_keys, .. } = *change;
    let key = change.get_top_level_key();
    let create_value = |value: Option<&str>| {
        value.map_or(PastValue::Unknown, |value| {
            create_past_value(settings, RawField { key, value })
        })
    };
    match stored {
        _ if has_shadowed_keys && !is_outdated => history.forget_values(key, version),
        // An earlier row of the payload may have removed a dotted key that has past values.
        None if !is_outdated => drop(history.values.remove(key)),
        Some((_, stored)) if is_outdated && stored.version > version => {
            let value = create_value((key == field.key).then_some(field.value));
            let scope = if key == field.key { WriteScope::Field } else { WriteScope::DottedKey };
            history.record_late_value(key, (version, value), scope, stored.version);
        }
        Some((_, stored)) if !is_outdated && stored.version < version => {
            let value = create_value(stored.copy_value().as_deref());
            history.record_replaced_value(key, (stored.version, value), stored_scope, version);
        }
        _ => {}
    }
}
