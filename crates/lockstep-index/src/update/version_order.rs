//! Inserts writes into the history of one document at their versions.
//!
//! Writes of whole fields commute through the field versions. Dotted keys and filters depend on the
//! state at their version, so a late write repeats the newer ones. If that needs a value that the
//! history lacks, the task fails.

mod below_floor;
mod replaced_objects;
mod ties;

use itertools::Itertools;
use lockstep_types::{ApiError, ErrorCode};

use self::ties::TieOrder;
use super::decision::{Action, Write, WriteResult, WriteRules, has_overlapping_keys};
use super::editor::{DocumentEditor, FieldChange, has_nested_path};
use super::filter_floors::{FilterGroup, PendingState};
use super::past_state::{
    DottedWriteMap, PastState, Timeline, has_recorded_values, hash_path_value, overlaps_path,
};
use crate::versioning::{
    DottedWrites, FeedFloor, FloorCondition, History, OmittedNames, PastValue, SelectionKind,
    Stamp, WriteVersion,
};
use crate::{
    RawField, get_top_level_name, is_path_within, iterate_fields, iterate_parent_paths,
    strip_parent_path,
};

/// Most dotted keys of one object whose writes are recorded.
const MAX_DOTTED_WRITE_COUNT: usize = 256;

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
                replaced_objects: stamp.history.replaced_objects.clone(),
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
        self.history.replaced_objects.retain(|_, object| object.max_end > self.floor);
        self.history.limit_intervals();
        let objects = self.dotted_writes.iter();
        let objects = objects.map(|(key, it)| (key.to_string(), it.map_text(|it| it.to_string())));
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
        self.record_arrival(write, version);
        let (mut is_applied, mut is_outdated) = self.insert_write(write, version)?;
        if let Some(feed_hash) = write.feed_hash {
            // A row without a version can be above the time of its feed.
            let feed_version = self.rules.select_version(write, WriteVersion::LOWEST);
            self.history.record_feed(feed_version, feed_hash);
        }
        self.precedes_dropped_filter |= write.version.is_some()
            && self.rules.versions.is_some_and(|it| version < it.state.get_dropped_version());
        if self.repeat_filters(old_states, version, &mut result.pending_states)? {
            (is_applied, is_outdated) = (false, true);
        }
        result.is_applied |= is_applied;
        result.is_outdated |= is_outdated || !is_applied;
        Ok(())
    }

    /// Handles a write below the floor, and returns whether it applies nevertheless: if a filter has
    /// set the floor, and the write changes the values that matched.
    fn lower_floor(&mut self, write: &Write, version: WriteVersion) -> Result<bool, ApiError> {
        let Some(condition) = self.history.condition.as_mut() else { return Ok(false) };
        let hash_new_value = |path: &str| match write.action {
            Action::Delete => Some(0),
            Action::Replace(row) => Some(hash_path_value(row, path).unwrap_or(0)),
            Action::Update(row) => hash_path_value(row, path),
        };
        let mut values = condition.values.iter().filter(|value| value.since <= version);
        let changed =
            values.find(|it| hash_new_value(&it.path).is_some_and(|hash| hash != it.hash));
        let Some(changed) = changed else {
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
        let added_keys = self.collect_added_keys(write.action);
        let newer_writes = self.revert_dotted_writes(write.action, version)?;
        self.record_replaced_objects(write.action, version)?;
        let (is_applied, mut is_outdated) = match write.action {
            Action::Update(row)
                if self.editor.get_field_count() == 0 && !has_overlapping_keys(row) =>
            {
                self.editor = DocumentEditor::new(row, std::iter::repeat(version));
                (true, false)
            }
            Action::Update(row) => {
                let Self { rules, editor, history, dotted_writes, .. } = self;
                rules.merge_update(editor, row, version, |change| {
                    record_change(rules, history, dotted_writes, change)
                })?
            }
            Action::Replace(row) => {
                let outcome = self.rules.merge_replacement(&mut self.editor, row, version, |key| {
                    self.dotted_writes.get(key).is_some_and(|object| object.has_version_2_base)
                });
                self.raise_floor(row, version, None);
                outcome
            }
            Action::Delete => {
                self.editor.remove_fields(version);
                self.raise_floor("{}", version, condition.flatten());
                (false, self.editor.get_field_count() > 0)
            }
        };
        self.newest = self.newest.max(version);
        let Self { rules, editor, history, dotted_writes, .. } = self;
        for &(newer_version, field) in &newer_writes {
            editor.set_field(field, newer_version, rules.shadowing, |change| {
                record_change(rules, history, dotted_writes, change)
            })?;
            is_outdated |= rules.is_content(field.key)
                && match write.action {
                    Action::Update(row) => iterate_fields(row).any(|it| {
                        is_path_within(it.key, field.key) || is_path_within(field.key, it.key)
                    }),
                    _ => true,
                };
        }
        // The recorded values of these fields lack the late write.
        for key in newer_writes.iter().flat_map(|(_, it)| [it.key, get_top_level_name(it.key)]) {
            if let Some(current) = editor.get_version(key)
                && has_recorded_values(&rules.schema.settings, key)
            {
                history.forget_values(key, current);
            }
        }
        is_outdated |= self.remove_replaced_keys(write.action, version, &added_keys)?;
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
            let value = values.get(key).map_or(PastValue::Absent, |it| PastValue::from_json(it));
            if history.values.contains_key(key)
                || value != PastValue::Absent && has_recorded_values(&rules.schema.settings, key)
            {
                history.record_late_value(key, (version, value), current);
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
        history.truncate_values(version, is_newer);
        history.ties.retain(|(tied, _)| *tied > version);
        self.dotted_writes.retain(|_, object| object.base > version);
        (self.floor, history.condition) = (version, condition);
    }

    /// Reverts the writes of dotted keys above `version` into the objects that `action` changes,
    /// and returns them in version order.
    fn revert_dotted_writes(
        &mut self,
        action: Action,
        version: WriteVersion,
    ) -> Result<Vec<(WriteVersion, RawField<'a>)>, ApiError> {
        if version >= self.newest || self.dotted_writes.is_empty() && !self.editor.has_dotted_keys {
            return Ok(Vec::new());
        }
        let names = match action {
            Action::Update(row) => Some(foldhash::HashSet::from_iter(
                iterate_fields(row).map(|field| get_top_level_name(field.key)),
            )),
            _ => None,
        };
        let is_changed =
            |key: &str| names.as_ref().is_none_or(|names| names.contains(get_top_level_name(key)));
        // A dotted key beside its object stays there, unless the update sets one of its parents.
        // One beside an array also outlasts a new array that lacks its path.
        let mut kept_keys = foldhash::HashSet::default();
        if let Action::Update(row) = action {
            let values =
                foldhash::HashMap::from_iter(iterate_fields(row).map(|it| (it.key, it.value)));
            kept_keys.extend(self.editor.iterate_keys().map(|(key, _)| key).filter(|key| {
                let name = get_top_level_name(key);
                let mut parents = iterate_parent_paths(key)
                    .filter_map(|parent| Some((values.get(parent)?, &key[parent.len() + 1..])));
                if self.editor.has_array(name) {
                    parents.all(|(value, path)| {
                        value.starts_with('[') && !has_nested_path(value, path)
                    })
                } else {
                    self.editor.has_object(name) && parents.next().is_none()
                }
            }));
        }
        // A deletion adds no object that could absorb a dotted key, so the key keeps its position.
        let is_reverted = |key: &str| {
            !matches!(action, Action::Delete) && is_changed(key) && !kept_keys.contains(key)
        };
        let mut writes = self.editor.extract_dotted_keys(version, is_reverted);
        for (key, object) in &mut self.dotted_writes {
            if object.base > version || !is_changed(key) {
                continue;
            }
            if object.dropped > version {
                let cause = format!(
                    "is older than updates of more than {MAX_DOTTED_WRITE_COUNT} dotted keys in `{key}`"
                );
                return Err(create_order_error(format!("the write to `{}` {cause}", self.id)));
            }
            let newer = object.writes.extract_if(.., |_, write| write.0 > version);
            writes.extend(newer.map(|(key, (version, value))| (version, RawField { key, value })));
            let older = object.writes.values().map(|write| write.0);
            self.editor.set_version(key, older.fold(object.base.max(object.dropped), Ord::max));
        }
        writes.sort_by_key(|(version, _)| *version);
        Ok(writes)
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
    fn repeat_filters(
        &mut self,
        mut old_states: Vec<Option<States>>,
        mut version: WriteVersion,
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
            if !first.is_certain {
                return Err(self.create_error(format_args!(
                    "is older than a full feed or deletion by `{:.100}`, and the index no longer \
                     has the state that decides whether that task deletes the document",
                    first.floor.filter.as_deref().unwrap_or_default()
                )));
            }
            (version, is_deleted) = (first.version, true);
            let filter_paths = Some(&groups[first.group_index].paths[..]);
            let deletion = Write {
                action: Action::Delete,
                version: Some(version),
                filter_paths,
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
fn record_change<'a>(
    rules: &WriteRules,
    history: &mut History,
    dotted_writes: &mut DottedWriteMap<'a>,
    change: FieldChange<'a, '_>,
) {
    let FieldChange { field, version, stored, is_outdated, has_shadowed_keys } = change;
    let key = stored.map_or(field.key, |(key, _)| key);
    if has_recorded_values(&rules.schema.settings, key) {
        match stored {
            _ if has_shadowed_keys && !is_outdated => history.forget_values(key, version),
            Some((_, stored)) if is_outdated && stored.version > version => {
                let is_whole = key == field.key;
                let value =
                    if is_whole { PastValue::from_json(field.value) } else { PastValue::Unknown };
                history.record_late_value(key, (version, value), stored.version);
            }
            Some((_, stored)) if !is_outdated && stored.version < version => {
                history.record_replaced_value(key, (stored.version, stored.copy_value()), version);
            }
            _ => {}
        }
    }
    match stored {
        _ if is_outdated => {}
        Some((_, stored)) if key != field.key && !key.contains('.') => {
            let object = dotted_writes.entry(key).or_insert_with(|| DottedWrites {
                base: stored.version,
                dropped: WriteVersion::LOWEST,
                writes: Default::default(),
                has_version_2_base: false,
            });
            object.writes.retain(|other, _| strip_parent_path(other, field.key).is_none());
            object.writes.insert(field.key, (version, field.value));
            if object.writes.len() > MAX_DOTTED_WRITE_COUNT {
                object.dropped = version;
                object.writes.clear();
            }
        }
        _ => drop(dotted_writes.remove(key)),
    }
}
