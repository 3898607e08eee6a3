//! The input and the result of `resolve_write`, and the merge of one row into a document's fields.

use std::cell::LazyCell;

use itertools::Itertools;
use lockstep_types::ApiError;
use smallvec::SmallVec;

use super::editor::{DocumentEditor, FieldChange, Shadowing};
use super::filter_floors::{FilterFloors, PendingState};
use super::stored::{FloorCondition, VersionRules, WriteVersion};
use crate::migration::TaskRules;
use crate::schema::Schema;
use crate::{RawField, is_path_within, iterate_fields, iterate_parent_paths};

#[derive(Clone, Copy)]
pub(crate) enum Action<'a> {
    Replace(&'a str),
    Update(&'a str),
    Delete,
}

impl<'a> Action<'a> {
    pub fn get_row(self) -> &'a str {
        match self {
            Self::Replace(row) | Self::Update(row) => row,
            Self::Delete => "{}",
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Write<'a> {
    pub action: Action<'a>,
    pub version: Option<WriteVersion>,
    /// The paths that the filter of a deletion reads, if later arrivals are subject to that filter.
    pub filter_paths: Option<&'a [String]>,
    /// The hash of the filtered `PUT` feed that has the row, under the same condition.
    pub feed_hash: Option<u64>,
}

#[derive(Clone, Copy)]
pub(crate) struct StoredDocument<'a> {
    pub json: &'a str,
    pub stamp: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    Skip,
    /// The overlay can hold `changed_fields` and the stamp.
    Patch,
    /// The document goes to a new segment.
    Rewrite,
    /// The id has no document afterward. It keeps a floor if the index has versions.
    Tombstone(Option<WriteVersion>),
}

/// The details of a decision. The buffers are reused from one id to the next.
#[derive(Default)]
pub(crate) struct WriteResult {
    /// The new document, unless `is_verbatim`.
    pub document: String,
    /// Whether the new document is that of the last write.
    pub is_verbatim: bool,
    pub changed_fields: String,
    /// Whether `changed_fields` has a key that the stored document lacks.
    pub adds_fields: bool,
    /// `true` promises that the new document has the keys of the stored one.
    pub keeps_fields: bool,
    pub stamp: Vec<u8>,
    pub newest_version: WriteVersion,
    /// Whether some field of the writes was taken, whatever its stored value.
    pub is_applied: bool,
    /// Whether a version made a write skip in whole or in part.
    pub is_outdated: bool,
    /// The condition of the floor of a tombstone.
    pub floor_condition: Option<FloorCondition>,
    /// If there are any, the result is void, and the writes must be resolved again once these
    /// states are evaluated.
    pub pending_states: Vec<PendingState>,
}

#[derive(Clone, Copy)]
pub(crate) struct WriteRules<'a> {
    pub schema: &'a Schema,
    pub primary_key: &'a str,
    /// `false` promises that no stored document has a top-level key with a dot.
    pub has_dotted_keys: bool,
    pub task_rules: TaskRules,
    pub(super) versions: Option<VersionRules<'a>>,
    pub(super) filter_floors: &'a FilterFloors,
    /// Those of [`Write::filter_paths`] for the deletions of the task.
    pub(super) filter_paths: Option<&'a [String]>,
    /// Whether the task is a full feed.
    pub(super) is_feed: bool,
}

impl WriteRules<'_> {
    /// Whether an update that creates a document applies its dotted keys to its own objects.
    pub(super) fn merges_new_documents(&self) -> bool {
        !self.task_rules.has_version_2_dotted_keys()
    }

    pub(super) fn get_shadowing(&self) -> Shadowing {
        match self.task_rules.has_version_2_dotted_keys() {
            true => Shadowing::Version2,
            false => Shadowing::ObjectsAndArrays,
        }
    }

    pub(super) fn keeps_history(&self) -> bool {
        self.versions.is_some_and(|rules| rules.state.keeps_history())
    }

    pub(super) fn select_version(&self, write: &Write, newest: WriteVersion) -> WriteVersion {
        let assign_version = || self.versions.map_or(newest, |rules| rules.assign_version(newest));
        write.version.unwrap_or_else(assign_version)
    }

    /// Returns whether some field was applied, and whether some content was not. `is_version_2`
    /// selects the keys of the newer fields that follow [`Shadowing::Version2`].
    pub(super) fn merge_replacement<'a>(
        &self,
        editor: &mut DocumentEditor<'a>,
        document: &'a str,
        version: WriteVersion,
        is_version_2: impl Fn(&str) -> bool,
    ) -> (bool, bool) {
        let mut is_outdated = false;
        let get_shadowing = |key: &str| {
            self.keeps_history()
                .then(|| if is_version_2(key) { Shadowing::Version2 } else { self.get_shadowing() })
        };
        editor.replace_fields(document, version, get_shadowing, |key| {
            is_outdated |= self.is_content(key)
        });
        (editor.iterate_versions().any(|stored| stored == version), is_outdated)
    }

    /// Returns whether some field was applied, and whether some content was not. `is_removed`
    /// selects the dotted keys that a newer write removes.
    pub(super) fn merge_update<'a>(
        &self,
        editor: &mut DocumentEditor<'a>,
        (update, version): (&'a str, WriteVersion),
        is_removed: impl Fn(&str) -> bool,
        mut on_change: impl FnMut(FieldChange<'a, '_>),
    ) -> Result<(bool, bool), ApiError> {
        let (mut is_applied, mut is_outdated) = (false, false);
        // A dotted key changes the object that the same update may set.
        let mut fields = SmallVec::<[RawField; 8]>::from_iter(iterate_fields(update));
        let parents = fields.iter().flat_map(|field| iterate_parent_paths(field.key));
        let is_version_2 = self.get_shadowing() == Shadowing::Version2;
        let parents = foldhash::HashSet::from_iter(parents.filter(|_| !is_version_2));
        fields.sort_by_key(|RawField { key, value }| {
            let is_parent = value.starts_with('{') && key.contains('.') && parents.contains(key);
            if is_parent { key.len() } else { usize::MAX }
        });
        let counts_by_lowercase =
            LazyCell::new(|| fields.iter().counts_by(|it| it.key.to_lowercase()));
        let keys = LazyCell::new(|| foldhash::HashSet::from_iter(fields.iter().map(|it| it.key)));
        for is_dotted in [false, true] {
            for &field in fields.iter().filter(|field| field.key.contains('.') == is_dotted) {
                editor.check_key_case(field.key, |key| keys.contains(key))?;
                if is_dotted && !is_version_2 {
                    editor.check_path_case(field.key, |path| {
                        keys.contains(path) || counts_by_lowercase[&field.key.to_lowercase()] > 1
                    })?;
                    if let Some(change) =
                        editor.find_change_below_newer_array(field, version, is_removed(field.key))
                    {
                        on_change(change);
                        is_outdated |= self.is_content(field.key);
                        continue;
                    }
                }
                // A dotted key cannot enter an array, so it stays beside that of its own update.
                let shadowing = if parents.contains(field.key) {
                    Shadowing::Objects
                } else {
                    self.get_shadowing()
                };
                if editor.set_field(field, version, shadowing, &mut on_change)? {
                    is_applied = true;
                } else {
                    is_outdated |= self.is_content(field.key);
                }
            }
        }
        Ok((is_applied, is_outdated))
    }

    /// Whether `key` holds neither the id nor the version, which every write has.
    pub(super) fn is_content(&self, key: &str) -> bool {
        let attribute = self.versions.map_or("", |rules| rules.attribute);
        !is_path_within(self.primary_key, key) && !is_path_within(attribute, key)
    }
}

/// Whether `row` has a key such as `size.width` beside an object or array `size`. Stored verbatim,
/// such an update would give another document than when it is merged into an older write.
pub(super) fn has_overlapping_keys(row: &str) -> bool {
    let containers = iterate_fields(row).filter(|field| field.value.starts_with(['{', '[']));
    let keys = LazyCell::new(|| foldhash::HashSet::from_iter(containers.map(|field| field.key)));
    let mut parents = iterate_fields(row).flat_map(|field| iterate_parent_paths(field.key));
    parents.any(|parent| keys.contains(parent))
}
