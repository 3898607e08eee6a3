//! Orders late writes around a top-level object that a value such as `null` has replaced.
//!
//! A dotted key is gone if it precedes that value: the object has removed or absorbed it.

use itertools::Itertools;
use lockstep_types::ApiError;

use super::VersionedDocument;
use crate::update::decision::Action;
use crate::update::past_state::has_recorded_values;
use crate::versioning::{PastValue, ReplacedObject, WriteVersion};
use crate::{get_top_level_name, iterate_fields};

impl VersionedDocument<'_> {
    /// Updates the [`ReplacedObject`]s for `action`, which is not yet inserted.
    pub(super) fn record_replaced_objects(
        &mut self,
        action: Action,
        version: WriteVersion,
    ) -> Result<(), ApiError> {
        let mut fields = Vec::from_iter(iterate_fields(get_row(action)));
        if !matches!(action, Action::Update(_)) {
            // A dotted key that a replacement stores beside its object outlasts that object.
            let parents = fields.iter().filter_map(|field| Some(field.key.split_once('.')?.0));
            let parents = foldhash::HashSet::from_iter(parents);
            fields.retain(|field| field.value.starts_with('{') && !parents.contains(field.key));
            let objects = foldhash::HashSet::from_iter(fields.iter().map(|field| field.key));
            let keys = self.history.replaced_objects.keys();
            for key in keys.filter(|key| !objects.contains(key.as_str())).cloned().collect_vec() {
                self.record_late_replacement(&key, version)?;
            }
        }
        for field in fields.into_iter().filter(|field| !field.key.contains('.')) {
            let Some(current) = self.editor.get_version(field.key) else { continue };
            match (self.editor.has_object(field.key), field.value.starts_with('{')) {
                (true, false) if current <= version => {
                    let object = ReplacedObject {
                        written: self.dotted_writes.get(field.key).map_or(current, |it| it.base),
                        newest_removed: current,
                        min_end: version,
                        max_end: version,
                    };
                    self.history.replaced_objects.insert(field.key.to_owned(), object);
                }
                (true, _) => {}
                (false, true) if current <= version => {
                    self.history.replaced_objects.remove(field.key);
                }
                (false, true) => self.record_late_object(field.key, version, current),
                (false, false) => self.record_late_replacement(field.key, version)?,
            }
        }
        Ok(())
    }

    /// Records that `key` is no object at `version`.
    fn record_late_replacement(
        &mut self,
        key: &str,
        version: WriteVersion,
    ) -> Result<(), ApiError> {
        let object = self.history.replaced_objects.get_mut(key);
        let Some(object) = object.filter(|object| object.written <= version) else { return Ok(()) };
        if version < object.newest_removed {
            return Err(self.create_error(format_args!(
                "removes the object `{key}` before an update of a dotted key that the index no \
                 longer has"
            )));
        }
        object.min_end = object.min_end.min(version);
        object.max_end = object.max_end.min(version);
        Ok(())
    }

    /// Records an object at `version`, which is below the `current` version of `key`.
    fn record_late_object(&mut self, key: &str, version: WriteVersion, current: WriteVersion) {
        if let Some(object) = self.history.replaced_objects.get_mut(key)
            && version < object.max_end
        {
            object.written = object.written.max(version);
            object.min_end = object.min_end.max(version);
            return;
        }
        let is_first_write = has_recorded_values(&self.rules.schema.settings, key)
            && *self.history.find_value(key, version).0 == PastValue::Absent;
        let mut firsts = self.history.values.get(key).into_iter().flatten().map(|it| it.first);
        let [min_end, max_end] = match is_first_write {
            true => [firsts.find(|first| *first > version).unwrap_or(current); 2],
            false => [version, current],
        };
        let object = ReplacedObject { written: version, newest_removed: version, min_end, max_end };
        self.history.replaced_objects.insert(key.to_owned(), object);
    }

    /// Returns the keys that `action`, which is not yet inserted, adds beside [`ReplacedObject`]s.
    pub(super) fn collect_added_keys<'r>(&self, action: Action<'r>) -> foldhash::HashSet<&'r str> {
        let row = if self.history.replaced_objects.is_empty() { "{}" } else { get_row(action) };
        let keys = iterate_fields(row).map(|field| field.key);
        keys.filter(|key| self.editor.get_version(key).is_none()).collect()
    }

    /// Removes the dotted keys that precede the end of a [`ReplacedObject`] once `action` is
    /// inserted. Returns whether one of them has `version`.
    pub(super) fn remove_replaced_keys(
        &mut self,
        action: Action,
        version: WriteVersion,
        added_keys: &foldhash::HashSet<&str>,
    ) -> Result<bool, ApiError> {
        if version >= self.newest || self.history.replaced_objects.is_empty() {
            return Ok(false);
        }
        let (row, mut is_outdated) = (get_row(action), false);
        let objects = iterate_fields(row).filter(|field| field.value.starts_with('{'));
        let objects = foldhash::HashSet::from_iter(objects.map(|field| field.key));
        for key in iterate_fields(row).map(|field| get_top_level_name(field.key)).unique() {
            let Some(object) = self.history.replaced_objects.get_mut(key) else { continue };
            let is_written =
                objects.contains(key) && object.written == version && version < object.max_end;
            let (mut is_known, mut has_removed_keys) = (true, false);
            let keeps_stored_keys = matches!(action, Action::Update(_)) && !objects.contains(key);
            self.editor.remove_dotted_keys(key, |dotted_key, key_version| {
                // A stored key below `min_end` was beside the object, so it outlasts that object.
                if keeps_stored_keys
                    && key_version < object.min_end
                    && !added_keys.contains(dotted_key)
                {
                    return false;
                }
                let is_removed =
                    key_version < object.min_end || is_written && key_version == version;
                is_known &= is_removed || key_version >= object.max_end;
                if is_removed {
                    object.newest_removed = object.newest_removed.max(key_version);
                    is_outdated |= key_version == version;
                    has_removed_keys = true;
                }
                is_removed
            });
            if !is_known {
                return Err(self.create_error(format_args!(
                    "depends on whether `{key}` was an object at an update of a dotted key, which \
                     the index has not recorded"
                )));
            }
            if let Some(current) = self.editor.get_version(key)
                && has_removed_keys
                && has_recorded_values(&self.rules.schema.settings, key)
            {
                self.history.forget_values(key, current);
            }
        }
        Ok(is_outdated)
    }
}

fn get_row(action: Action<'_>) -> &str {
    match action {
        Action::Replace(row) | Action::Update(row) => row,
        Action::Delete => "{}",
    }
}
