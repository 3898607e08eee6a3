//! Applies one write at its version, and moves the document's floor.

use itertools::Itertools;
use lockstep_types::ApiError;

use super::document::VersionedDocument;
use crate::versioning::editor::DocumentEditor;
use crate::versioning::past_state::{has_recorded_values, hash_path_value};
use crate::versioning::stored::{
    FloorCondition, PastValue, WriteScope, WriteVersion, create_past_value,
};
use crate::versioning::write::{Action, Write, WriteResult, has_overlapping_keys};
use crate::{RawField, get_top_level_name, iterate_fields, iterate_parent_paths};

impl<'a> VersionedDocument<'a> {
    /// Applies `write`, and then the filters of newer tasks whose match it has changed.
    pub fn apply_write(
        &mut self,
        write: &Write<'a>,
        result: &mut WriteResult,
    ) -> Result<(), ApiError> {
        let version = self.rules.select_version(write, self.newest);
        let is_skipped = version < self.floor
            && match self.insert_below_floor(write, version, result) {
                Err(_) if self.is_listed_after(write, self.floor) => {
                    (self.history.condition, self.history.omission) = (None, None);
                    self.move_floor_down(version);
                    false
                }
                outcome => !outcome?,
            };
        if is_skipped {
            // The feed has named the document, although its row is outdated.
            let feed = self.rules.filter_floors.feed_version.zip(write.feed_hash);
            if let Some((feed_version, feed_hash)) = feed
                && feed_version > self.floor
                && self.editor.get_field_count() > 0
            {
                self.record_earlier_arrivals(feed_version);
                self.history.record_feed(feed_version, feed_hash);
            }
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
        let (mut is_applied, mut is_outdated) =
            self.insert_write(write, version, self.rules.is_feed)?;
        ambiguous_keys.retain(|key| self.editor.get_version(key).is_some());
        if matches!(write.action, Action::Update(_)) {
            ambiguous_keys.iter().try_for_each(|key| self.check_version_2_arrays(key, version))?;
        }
        if let Some(feed_hash) = write.feed_hash {
            // A row without a version can be above the time of its feed.
            let feed_version = (self.rules.filter_floors.feed_version)
                .unwrap_or_else(|| self.rules.select_version(write, WriteVersion::LOWEST));
            self.history.record_feed(feed_version, feed_hash);
        }
        self.precedes_dropped_filter |= write.version.is_some()
            && (self.rules.versions.map(|it| it.state.get_dropped_version()))
                .is_some_and(|dropped| version < dropped && !self.is_listed_after(write, dropped));
        if self.repeat_filters(
            old_states,
            (write, version),
            &ambiguous_keys,
            &mut result.pending_states,
        )? {
            (is_applied, is_outdated) = (false, true);
            if let Some(keys) = old_keys {
                self.editor.sort_fields(keys.into_iter().map(|(key, _)| key));
            }
        }
        result.is_applied |= is_applied;
        let sets_fields = !matches!(write.action, Action::Delete)
            || self.rules.task_rules.counts_deletions_as_outdated();
        result.is_outdated |= is_outdated || sets_fields && !is_applied;
        Ok(())
    }

    /// Handles a write below the floor, and returns whether it applies nevertheless: if a filter has
    /// set the floor, and the write changes the values that matched. If their hashes differ,
    /// `is_unchanged` may still rule that out.
    pub(super) fn lower_floor(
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

    pub(super) fn move_floor_down(&mut self, version: WriteVersion) {
        self.history.lower_floor(std::mem::replace(&mut self.floor, version), version);
        self.newest = self.editor.iterate_versions().fold(version, Ord::max);
    }

    /// Applies a write that is not below the floor. Returns whether some field was applied, and
    /// whether some content was not. `is_feed` is whether it belongs to a full feed.
    pub(super) fn insert_write(
        &mut self,
        write: &Write<'a>,
        version: WriteVersion,
        is_feed: bool,
    ) -> Result<(bool, bool), ApiError> {
        self.history.omission = match (write.action, is_feed) {
            (Action::Delete, true) => self.create_omission(version),
            (Action::Update(_), false) => self.history.omission.take(),
            _ => None,
        };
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
}
