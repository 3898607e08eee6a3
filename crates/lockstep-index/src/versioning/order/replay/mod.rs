//! Undoes the newer writes that do not commute with a late one, and applies them again after it.
//!
//! An undone write leaves a placeholder of the kind that it replaced. The old value is not needed,
//! because the same write replaces the placeholder again.

mod newer_writes;

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use lockstep_types::ApiError;

use self::newer_writes::NewerWrites;
use super::document::{VersionedDocument, create_order_error};
use super::key_log::{
    MAX_DOTTED_WRITE_COUNT, derive_writes, find_stored_scope, log_change, may_have_members,
};
use crate::versioning::editor::{FieldChange, Shadowing};
use crate::versioning::past_state::has_recorded_values;
use crate::versioning::stored::{
    History, KeyWrite, PastValue, ValueInterval, ValueKind, WriteScope, WriteVersion,
    are_overlapping, create_past_value,
};
use crate::versioning::write::Action;
use crate::{
    RawField, Settings, get_top_level_name, is_path_within, iterate_fields, iterate_parent_paths,
    strip_parent_path,
};

/// The undone writes of one late write.
#[derive(Default)]
pub(super) struct Replay<'a> {
    writes: NewerWrites<'a>,
    fields: UndoneFields<'a>,
    /// The keys of the document before the undo.
    old_keys: Vec<&'a str>,
    /// The newer fields without top-level dotted keys, whose values below a late update stay valid.
    nested_names: HashSet<&'a str>,
}

/// By top-level key.
#[derive(Default)]
struct UndoneFields<'a> {
    old_versions: HashMap<&'a str, WriteVersion>,
    placeholders: HashSet<&'a str>,
    /// The fields whose recorded past values the replay makes invalid.
    invalid_keys: std::collections::BTreeSet<&'a str>,
}

impl<'a> UndoneFields<'a> {
    fn track_change(&mut self, change: &FieldChange<'a, '_>) {
        let key = change.get_top_level_key();
        if key != change.field.key
            || change.has_shadowed_keys
            || !self.old_versions.contains_key(key)
        {
            self.invalid_keys.insert(key);
        }
        if key == change.field.key && !change.is_outdated {
            self.placeholders.remove(key);
        }
    }
}

impl Replay<'_> {
    pub fn is_empty(&self) -> bool {
        self.writes.entries.is_empty()
    }

    pub fn iterate_keys(&self) -> impl Iterator<Item = &str> {
        self.writes.indexes_by_key.keys().copied()
    }

    /// Whether an undone write replaces the top-level field `key`.
    pub fn replaces_field(&self, key: &str) -> bool {
        !key.contains('.') && self.writes.indexes_by_key.contains_key(key)
    }

    /// Iterates over the undone dotted keys that overlap a key of `row`.
    pub fn iterate_overlapping_keys(&self, row: &str) -> impl Iterator<Item = &str> {
        let is_in_row = |key| iterate_fields(row).any(|field| are_overlapping(field.key, key));
        self.iterate_keys().filter(move |key| key.contains('.') && is_in_row(key))
    }
}

/// Returns the member of the object `name` that `key` leads to, or `None` if `key` is `name`.
fn get_member_name<'a>(key: &'a str, name: &str) -> Option<&'a str> {
    strip_parent_path(key, name).map(get_top_level_name)
}

impl<'a> VersionedDocument<'a> {
    /// Lists the top-level names whose writes above `version` may not commute with `action`.
    fn list_replayed_names(&self, action: Action<'a>, version: WriteVersion) -> Vec<&'a str> {
        let row = action.get_row();
        let stored = self.editor.iterate_keys().filter(|it| it.1 >= version && it.0.contains('.'));
        let written =
            iterate_fields(row).filter(|it| it.key.contains('.') || may_have_members(it.value));
        let keys = stored.map(|(key, _)| key).chain(written.map(|field| field.key));
        let names = keys.map(get_top_level_name).chain(self.dotted_writes.keys().copied());
        let mut names = Vec::from_iter(names.sorted_unstable().dedup());
        if matches!(action, Action::Update(_)) && !names.is_empty() {
            let changed = iterate_fields(row).map(|field| get_top_level_name(field.key));
            let changed = HashSet::from_iter(changed);
            names.retain(|name| changed.contains(name));
        }
        names
    }

    /// Returns the version at which the top-level field `key` was last written as a whole.
    fn find_whole_version(&self, key: &str) -> Option<WriteVersion> {
        let current = self.editor.get_version(key)?;
        Some(self.find_logged_version(key, |other, _| other == key).unwrap_or(current))
    }

    /// Returns the version of the newest known write that has set the dotted `key` inside an object,
    /// or has set one of its parents to an object.
    pub(super) fn find_overwriting_version(&self, key: &str) -> Option<WriteVersion> {
        let objects = iterate_parent_paths(key).filter(|parent| self.editor.has_object(parent));
        let logged = self.find_logged_version(key, |other, is_object| {
            other == key || is_object && is_path_within(key, other)
        });
        objects.filter_map(|parent| self.find_whole_version(parent)).chain(logged).max()
    }

    /// Whether cluster version 2 may have stored the top-level `key` and it
    /// has outlasted a parent that is not below `version`. That write does not decide on it then.
    fn is_pinned(&self, key: &str, version: WriteVersion) -> bool {
        let log = self.dotted_writes.get(get_top_level_name(key));
        let mut writes = log.into_iter().flat_map(|log| &log.writes);
        self.history.overlaps_version_2(version)
            && iterate_parent_paths(key).any(|it| self.find_whole_version(it) >= Some(version))
            && writes.all(|it| it.key != key || it.old_kind != ValueKind::Absent)
    }

    /// Returns the keys of the fields above `version` whose values stem from cluster version 2.
    pub(super) fn collect_version_2_keys(
        &self,
        version: WriteVersion,
        replay: &Replay,
    ) -> HashSet<&'a str> {
        if !self.history.overlaps_version_2(version) {
            return HashSet::default();
        }
        let keys = self.editor.iterate_keys().filter(|it| it.1 > version).map(|(key, _)| key);
        keys.filter(|key| {
            self.find_whole_version(key) <= self.history.version_2_end
                && !replay.replaces_field(key)
        })
        .collect()
    }

    /// Returns the newest version in the log of `key` whose write `is_selected` by its key and by
    /// whether it sets an object.
    fn find_logged_version(
        &self,
        key: &str,
        is_selected: impl Fn(&str, bool) -> bool,
    ) -> Option<WriteVersion> {
        let name = get_top_level_name(key);
        let log = self.dotted_writes.get(name)?;
        let versions = log
            .writes
            .iter()
            .filter(|it| is_selected(it.key, it.value.starts_with('{')))
            .map(|it| it.version);
        versions.chain(log.base.filter(|_| is_selected(name, true))).max()
    }

    /// Undoes the writes above `version` that may not commute with `action`.
    pub(super) fn undo_newer_writes(
        &mut self,
        action: Action<'a>,
        version: WriteVersion,
    ) -> Result<Replay<'a>, ApiError> {
        let mut replay = Replay::default();
        if version >= self.newest && !self.history.overlaps_version_2(version) {
            return Ok(replay);
        }
        let mut names = self.list_replayed_names(action, version);
        // A newer object makes all writes to its name outdated.
        names.retain(|it| {
            !(self.editor.has_object(it) && self.find_whole_version(it) > Some(version))
        });
        if names.is_empty() {
            return Ok(replay);
        }
        replay.old_keys = self.editor.iterate_keys().map(|(key, _)| key).collect();
        if matches!(action, Action::Update(_)) {
            replay.nested_names.extend(names.iter().filter(|name| {
                self.editor.get_version(name) > Some(version)
                    && !self.editor.may_have_keys_below(name)
            }));
        }
        replay.writes = self.extract_newer_writes(&names, action, version)?;
        for (write, _) in replay.writes.entries.iter().rev() {
            if let Some((key, field)) = self.editor.find_top_level_field(write.key) {
                replay.fields.old_versions.entry(key).or_insert(field.version);
                match key == write.key {
                    true => replay.fields.placeholders.insert(key),
                    false => replay.fields.invalid_keys.insert(key),
                };
                self.editor.revert_value(write.key, write.old_kind);
                let base = self.dotted_writes.get(key).and_then(|log| log.base);
                self.editor.set_version(key, base.map_or(version, |base| base.max(version)));
            }
            self.editor.restore_keys(write.key, &write.removed_keys, version);
        }
        Ok(replay)
    }

    /// If `action` and all logged writes lead into the object `name`, those of different members
    /// commute. Returns the members that `action` changes, and that of the newest write, whose
    /// replay restores the version of the field. `None` selects all writes.
    fn select_replayed_members(
        &mut self,
        name: &str,
        action: Action<'a>,
    ) -> Option<HashSet<&'a str>> {
        let Action::Update(row) = action else { return None };
        let writes = &self.dotted_writes.get(name)?.writes;
        if self.editor.may_have_keys_below(name) || !writes.iter().all(|it| it.is_nested) {
            return None;
        }
        let newest = writes.iter().max_by_key(|it| it.version)?;
        let keys = iterate_fields(row).map(|it| it.key).filter(|it| get_top_level_name(it) == name);
        keys.chain([newest.key]).map(|key| get_member_name(key, name)).collect()
    }

    /// Removes the writes to the ascending `names` above `version` from the logs, and adds those
    /// that the fields imply.
    fn extract_newer_writes(
        &mut self,
        names: &[&'a str],
        action: Action<'a>,
        version: WriteVersion,
    ) -> Result<NewerWrites<'a>, ApiError> {
        let logs = names.iter().filter_map(|name| self.dotted_writes.get(name));
        let logged_keys = HashSet::from_iter(logs.flat_map(|log| &log.writes).map(|it| it.key));
        let overlaps_version_2 = self.history.overlaps_version_2(version);
        let mut writes = NewerWrites { overlaps_version_2, ..NewerWrites::default() };
        let mut pinned_keys = HashSet::default();
        for (key, current) in self.editor.iterate_keys() {
            if self.is_pinned(key, version) {
                pinned_keys.insert(key);
            }
            if current > version
                && names.binary_search(&get_top_level_name(key)).is_ok()
                && !logged_keys.contains(key)
                && (key.contains('.') || !self.editor.has_object(key))
                && let Some((_, field)) = self.editor.find_top_level_field(key)
            {
                let field = RawField { key, value: field.get_written_value() };
                let derived =
                    derive_writes((&self.rules.schema.settings, &self.history), field, current);
                let derived = derived.filter(|write| write.version > version);
                writes.entries.extend(derived.map(|write| (write, false)));
            }
        }
        for name in names {
            let members = self.select_replayed_members(name, action);
            let Some(log) = self.dotted_writes.get_mut(name) else { continue };
            if log.dropped > version {
                return Err(create_order_error(format!(
                    "the write to `{}` is older than updates of more than \
                     {MAX_DOTTED_WRITE_COUNT} dotted keys in `{name}`",
                    self.id
                )));
            }
            if let Some(write) = log.writes.iter_mut().rfind(|write| write.key == *name)
                && let Some((_, field)) = self.editor.find_top_level_field(name)
            {
                write.value = field.get_written_value();
            }
            let is_replayed = |key| {
                members.as_ref().is_none_or(|members| {
                    get_member_name(key, name).is_some_and(|it| members.contains(it))
                })
            };
            let newer = log.writes.extract_if(.., |it| it.version > version && is_replayed(it.key));
            writes.entries.extend(newer.map(|write| (write, true)));
        }
        self.editor.pinned_keys = pinned_keys;
        writes.entries.sort_by_key(|(write, _)| match write.is_derived {
            true if !write.key.contains('.') => (write.version, None),
            true => (write.version, self.editor.get_position(write.key)),
            false => (write.version, Some(usize::MAX)),
        });
        for (index, (write, _)) in writes.entries.iter().enumerate() {
            writes.indexes_by_key.entry(write.key).or_default().push(index);
        }
        if matches!(action, Action::Replace(_)) {
            writes.require_tied_keys();
        }
        for field in iterate_fields(action.get_row()) {
            self.check_dropped_arrays(&writes, (field.key, version), 0)?;
        }
        Ok(writes)
    }

    /// Returns the keys of `row` that may share `version` with a parent or a key below them, in an
    /// order that the fields do not show.
    fn collect_tied_keys(&mut self, row: &'a str, version: WriteVersion) -> HashSet<&'a str> {
        let iterate_keys = || iterate_fields(row).map(|field| field.key);
        let dotted_keys = HashSet::from_iter(iterate_keys().filter(|key| key.contains('.')));
        let may_be_tied = version <= self.newest && self.editor.has_dotted_keys;
        let mut keys = HashSet::default();
        if may_be_tied {
            keys.extend(iterate_keys().filter(|key| self.editor.may_have_keys_below(key)));
        }
        for &key in &dotted_keys {
            for parent in iterate_parent_paths(key).skip(1) {
                if dotted_keys.contains(parent) || self.editor.get_version(parent) == Some(version)
                {
                    keys.extend([parent, key]);
                }
            }
        }
        keys
    }

    /// Applies an update after [`Self::undo_newer_writes`]. Returns the applied keys if `replay` is
    /// not empty, whether some field was applied, and whether some content was not.
    pub(super) fn apply_update(
        &mut self,
        row: &'a str,
        version: WriteVersion,
        replay: &mut Replay<'a>,
    ) -> Result<(Vec<&'a str>, (bool, bool)), ApiError> {
        let tied_keys = self.collect_tied_keys(row, version);
        // As in `redo_newer_writes`, a key that is removed in any case passes an array.
        for RawField { key, .. } in iterate_fields(row) {
            if !replay.writes.overlaps_version_2
                && replay.writes.removes_key(key, 0)
                && self.editor.find_kind(key).is_none()
            {
                self.editor.insert_flat_field(RawField { key, value: "null" }, version);
                replay.fields.placeholders.insert(key);
                replay.fields.old_versions.entry(key).or_insert(version);
            }
        }
        // The row may replace the object that one of its keys has entered.
        for field in iterate_fields(row).filter(|field| tied_keys.contains(field.key)) {
            self.check_gaps(&replay.writes, (field.key, version), 0)?;
        }
        let flat_histories = self.list_flat_histories(row, version, replay);
        let Self { rules, editor, history, dotted_writes, .. } = self;
        let (Replay { writes, fields, .. }, settings) = (replay, &rules.schema.settings);
        let is_removed = |key: &str| writes.skips_key_below_array(key, 0);
        let mut applied_keys = Vec::new();
        let outcome = rules.merge_update(editor, (row, version), is_removed, |change| {
            let key = change.get_top_level_key();
            let old_version = fields.old_versions.get(key).copied();
            let stored_scope = find_stored_scope(dotted_writes, &change);
            if !change.is_outdated {
                let flags = (tied_keys.contains(change.field.key), &fields.placeholders);
                log_change((settings, history), dotted_writes, &change, None, flags);
                applied_keys.extend((!writes.entries.is_empty()).then_some(change.field.key));
            }
            if old_version.is_some() {
                fields.track_change(&change);
            }
            match old_version {
                _ if !has_recorded_values(settings, key) => {}
                None => record_past_value(settings, history, &change, stored_scope),
                Some(current) if key == change.field.key => {
                    let value = create_past_value(settings, change.field);
                    history.record_late_value(key, (version, value), WriteScope::Field, current);
                }
                Some(_) => {}
            }
        });
        if outcome.is_err() {
            applied_keys.extend(iterate_fields(row).map(|field| field.key));
        }
        applied_keys.iter().try_for_each(|key| self.check_gaps(writes, (key, version), 0))?;
        flat_histories.into_iter().for_each(|it| self.record_flat_history(it, version));
        Ok((applied_keys, outcome?))
    }

    /// Applies the undone writes after `action`, and restores the order of the keys.
    pub(super) fn redo_newer_writes(
        &mut self,
        action: Action<'a>,
        Replay { writes, fields, old_keys, .. }: &mut Replay<'a>,
    ) -> Result<(), ApiError> {
        let is_replacement = matches!(action, Action::Replace(_));
        for ((write, is_logged), next_index) in writes.entries.iter().zip(1..) {
            let KeyWrite { version, key, value, .. } = *write;
            let (Self { rules, editor, history, dotted_writes, .. }, field) =
                (&mut *self, RawField { key, value });
            let is_below_array = editor.find_kind(key).is_none();
            // The write was accepted, so an unlogged one may have replaced the array before it.
            // If that write now leads into an object, `key` cannot stay at the top level.
            let may_follow_gap = || {
                let is_top_level =
                    |key| editor.find_top_level_field(key).is_none_or(|it| it.0 == key);
                writes
                    .iterate_parents(key, next_index)
                    .filter(|it| is_top_level(it.key))
                    .any(|it| it.gap.is_some_and(|[first, _]| first <= version))
            };
            let stays_flat = editor.pinned_keys.contains(key)
                || is_below_array
                    && fields.old_versions.contains_key(key)
                    && (writes.overlaps_version_2 || may_follow_gap());
            // A key that is removed in any case stays in the log, since it may remove other keys.
            let is_temporary =
                is_below_array && !writes.overlaps_version_2 && writes.removes_key(key, next_index);
            if (stays_flat || is_temporary) && editor.get_version(key).is_none() {
                editor.insert_flat_field(RawField { key, value: "null" }, version);
                fields.placeholders.insert(key);
            } else if is_below_array
                && write.removed_keys.is_empty()
                && writes.skips_key_below_array(key, next_index)
            {
                continue;
            }
            let shadowing = match write.keeps_dotted_keys {
                true => Shadowing::Objects,
                false
                    if is_replacement
                        && write.is_derived
                        && history.overlaps_version_2(version) =>
                {
                    Shadowing::Version2
                }
                false => rules.get_shadowing(),
            };
            let outcome = editor.set_field(field, version, shadowing, |change| {
                if !change.is_outdated {
                    let (context, flags) =
                        ((&rules.schema.settings, &*history), (*is_logged, &fields.placeholders));
                    log_change(context, dotted_writes, &change, write.gap, flags);
                }
                fields.track_change(&change);
            });
            if outcome.is_err() {
                return Err(self.create_error(format_args!(
                    "would make a newer update of `{key}` lead through an array"
                )));
            }
            self.check_gaps(writes, (key, version), next_index)?;
            if !fields.old_versions.contains_key(key) {
                self.check_dropped_arrays(writes, (key, version), next_index)?;
            }
        }
        self.editor.pinned_keys.clear();
        if !writes.entries.is_empty() && !matches!(action, Action::Update(_)) {
            old_keys.sort_by_key(|key| is_replacement && key.contains('.'));
            let row_keys = iterate_fields(action.get_row()).map(|field| field.key);
            self.editor.sort_fields(row_keys.chain(old_keys.iter().copied()));
        }
        Ok(())
    }

    /// Restores the result of [`Self::copy_unchanged_values`], which `replay` leaves valid.
    pub(super) fn restore_values(
        &mut self,
        values: Vec<(String, Vec<ValueInterval>)>,
        replay: &mut Replay,
    ) {
        for (name, intervals) in values {
            replay.fields.invalid_keys.remove(name.as_str());
            self.history.values.insert(name, intervals);
        }
    }

    /// Makes the past values unknown that lack the late write at `version`.
    pub(super) fn forget_replayed_values(&mut self, replay: &Replay, version: WriteVersion) {
        let UndoneFields { old_versions, invalid_keys, .. } = &replay.fields;
        // A changed parent may remove or absorb the past values of a top-level dotted key.
        let has_invalid_parent =
            |key| iterate_parent_paths(key).any(|it| invalid_keys.contains(it));
        let dotted_keys = old_versions.keys().filter(|key| has_invalid_parent(key)).sorted();
        for key in invalid_keys.iter().chain(dotted_keys) {
            if let Some(current) = self.editor.get_version(key)
                && has_recorded_values(&self.rules.schema.settings, key)
            {
                match current > version && replay.nested_names.contains(key) {
                    true => self.history.forget_values_from(key, version, current),
                    false => self.history.forget_values(key, current),
                }
            }
        }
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
