//! The writes that a late write undoes, and whether the index has recorded enough to replay them.

use crate::versioning::editor::has_nested_path;
use crate::versioning::order::document::VersionedDocument;
use crate::versioning::stored::{KeyWrite, ValueKind, WriteVersion};
use crate::{get_top_level_name, is_path_within, iterate_parent_paths};
use foldhash::HashMap;
use lockstep_types::ApiError;

#[derive(Default)]
pub(super) struct NewerWrites<'a> {
    /// In version order, each with whether it must be logged.
    pub entries: Vec<(KeyWrite<&'a str>, bool)>,
    pub indexes_by_key: HashMap<&'a str, Vec<usize>>,
    /// Whether cluster version 2 may have applied the late write. It did not order dotted keys by
    /// version, so its writes may conflict, which fails no task.
    pub overlaps_version_2: bool,
}

impl<'a> NewerWrites<'a> {
    /// Iterates over the writes of the parents of `key`, from the entry at `start` on.
    pub fn iterate_parents(
        &self,
        key: &str,
        start: usize,
    ) -> impl Iterator<Item = &KeyWrite<&'a str>> {
        let indexes = iterate_parent_paths(key).filter_map(|it| self.indexes_by_key.get(it));
        indexes.flatten().filter(move |index| **index >= start).map(|index| &self.entries[*index].0)
    }

    /// Marks the dotted keys that share a version with a dotted parent, and that parent. The order of
    /// their fields, which a replacement changes, may be the only record of their arrival.
    pub fn require_tied_keys(&mut self) {
        for index in 0..self.entries.len() {
            let KeyWrite { key, version, .. } = self.entries[index].0;
            let parents =
                iterate_parent_paths(key).skip(1).filter_map(|it| self.indexes_by_key.get(it));
            for &parent in parents.flatten() {
                if self.entries[parent].0.version == version {
                    (self.entries[parent].1, self.entries[index].1) = (true, true);
                }
            }
        }
    }

    /// Whether `key` is outdated instead of invalid if it leads through an array before `start`.
    pub fn skips_key_below_array(&self, key: &str, start: usize) -> bool {
        self.removes_key(key, start)
            || self.overlaps_version_2 && self.iterate_parents(key, start).next().is_some()
    }

    /// Whether an entry from `start` on removes `key`, wherever that is stored.
    pub fn removes_key(&self, key: &str, start: usize) -> bool {
        self.iterate_parents(key, start).any(|parent| {
            parent.value.starts_with('{')
                || !parent.keeps_dotted_keys
                    && has_nested_path(parent.value, &key[parent.key.len() + 1..])
        })
    }
}

impl VersionedDocument<'_> {
    /// Fails if `key` leads into an object or array that an unlogged write may have replaced before
    /// `version`. The entries of `writes` from `start` on follow `key`.
    pub(super) fn check_gaps(
        &mut self,
        writes: &NewerWrites,
        (key, version): (&str, WriteVersion),
        start: usize,
    ) -> Result<(), ApiError> {
        for parent in writes.iterate_parents(key, start) {
            let sets_parent = |key: &str, is_object| {
                key == parent.key || is_object && is_path_within(parent.key, key)
            };
            if let Some([first, last]) = parent.gap
                && first <= version
                && self.editor.get_version(key).is_none()
                && (self.find_logged_version(key, sets_parent)).is_none_or(|written| {
                    (written < version || first == version) && written <= last
                })
                && self.depends_on_parent_kind(writes, (key, parent.key), start)
                && !writes.overlaps_version_2
            {
                return Err(self.create_error(format_args!(
                    "depends on whether `{}` was an object at an update of a dotted key, which the \
                     index has not recorded",
                    parent.key
                )));
            }
        }
        Ok(())
    }

    /// Whether the kind of `parent` decides if `key` outlasts the entries of `writes` from `start` on.
    fn depends_on_parent_kind(
        &mut self,
        writes: &NewerWrites,
        (key, parent): (&str, &str),
        start: usize,
    ) -> bool {
        let name = get_top_level_name(key);
        matches!(self.editor.find_kind(parent), Some(ValueKind::Object | ValueKind::Array))
            && !writes.removes_key(key, start)
            // If `parent` is a scalar, `key` enters the object beside it, which `parent` never replaces.
            || self.editor.is_beside_object(parent)
                && writes.iterate_parents(key, start).all(|it| it.key != name)
    }

    /// Like [`Self::check_gaps`], for an array that may remove `key` and is no longer in the log.
    pub(super) fn check_dropped_arrays(
        &self,
        writes: &NewerWrites,
        (key, version): (&str, WriteVersion),
        start: usize,
    ) -> Result<(), ApiError> {
        let Some(parent) = writes.iterate_parents(key, start).next() else { return Ok(()) };
        let log = self.dotted_writes.get(get_top_level_name(key));
        if log.is_none_or(|log| log.dropped_array <= version) || writes.removes_key(key, start) {
            return Ok(());
        }
        Err(self.create_error(format_args!(
            "depends on whether a newer array `{}` had the path `{key}`, which the index no longer \
             keeps",
            parent.key
        )))
    }
}
