//! The state of a document at an earlier version, as far as a filter reads it.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::editor::DocumentEditor;
use super::stored::{
    DottedWrites, History, KeyWrite, MatchedValue, OmittedNames, PastValue, WriteVersion,
    are_overlapping, may_omit_paths,
};
use crate::{
    RawField, Settings, get_top_level_name, is_path_within, iterate_fields, iterate_parent_paths,
    push_field, strip_parent_path, unescape_string,
};

/// Most states of [`PastState::OneOf`].
const MAX_STATE_COUNT: usize = 64;

/// By escaped top-level name.
pub(super) type DottedWriteMap<'a> = BTreeMap<&'a str, DottedWrites<&'a str>>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum PastState {
    /// The document has no field that is this old, so a deletion removes nothing.
    Empty,
    Unknown,
    /// The top-level fields that overlap the filter's paths.
    Json(String),
    /// A filter has a known result only if it matches none of these states.
    OneOf(Vec<String>),
}

impl PastState {
    pub fn is_known(&self) -> bool {
        matches!(self, Self::Empty | Self::Json(_))
    }

    /// Returns the states that some of the updates from this state to `next` can give.
    pub fn compute_intermediate(&self, next: &Self) -> Self {
        let (mut states, mut json) = (vec!["{}".to_owned()], ["{}"; 2]);
        for (json, state) in json.iter_mut().zip([self, next]) {
            match state {
                Self::Empty => {}
                Self::Json(state) => *json = state,
                Self::Unknown | Self::OneOf(_) => return Self::Unknown,
            }
        }
        let values =
            json.map(|it| BTreeMap::from_iter(iterate_fields(it).map(|it| (it.key, it.value))));
        for &key in values.iter().flat_map(BTreeMap::keys).unique() {
            let candidates = values.iter().map(|values| values.get(key).copied()).dedup();
            states = add_candidates(states, key, candidates.collect());
            if states.len() > MAX_STATE_COUNT {
                return Self::Unknown;
            }
        }
        Self::OneOf(states)
    }

    /// Returns the JSON of the states that the document may have had, unless any is possible.
    pub fn get_candidates(&self) -> Option<&[String]> {
        match self {
            Self::Empty => Some(&[]),
            Self::Unknown => None,
            Self::Json(json) => Some(std::slice::from_ref(json)),
            Self::OneOf(states) => Some(states),
        }
    }
}

/// Combines each of `states` with each value of `key`. `None` is an absent value.
fn add_candidates(states: Vec<String>, key: &str, candidates: Vec<Option<&str>>) -> Vec<String> {
    let add_value = |(mut json, value): (String, Option<&str>)| {
        value.into_iter().for_each(|value| push_field(&mut json, RawField { key, value }));
        json
    };
    states.into_iter().cartesian_product(candidates).map(add_value).collect()
}

/// Whether a write of the escaped `key` can change the value at `path`.
pub(super) fn overlaps_path(key: &str, path: &str) -> bool {
    are_overlapping(&unescape_string(key), path)
}

/// Whether the value at `path` after `write` is independent of older writes.
fn determines_path(write: &KeyWrite<&str>, path: &str) -> bool {
    let key = unescape_string(write.key);
    key == path || is_path_within(path, &key) && write.value.starts_with(['{', '['])
}

/// Returns the scalar at `path` in the past `value` of `key`, if one member holds it and no other
/// member overlaps `path`.
pub(super) fn find_scalar<'a>(key: &str, value: &'a PastValue, path: &str) -> Option<&'a str> {
    let (object, path) = match value {
        PastValue::Json(json) if json.starts_with('{') => {
            (&**json, strip_parent_path(path, &unescape_string(key))?)
        }
        _ => (value.get_flat_fields()?, path),
    };
    let member =
        iterate_fields(object).filter(|it| overlaps_path(it.key, path)).exactly_one().ok()?;
    (member.name() == path && !member.value.starts_with(['{', '['])).then_some(member.value)
}

/// Whether the history records the values of the escaped `key`.
pub(super) fn has_recorded_values(settings: &Settings, key: &str) -> bool {
    settings.may_have_columns(get_top_level_name(&unescape_string(key)))
}

/// Hashes the members of `object` that overlap `path`, without their siblings. A dotted key has the
/// hash of the nested member. Returns `None` if there is none.
pub(super) fn hash_path_value(object: &str, path: &str) -> Option<u64> {
    hash_members("", object, path)
}

/// The escaped paths of the members of `object` begin with `prefix`.
fn hash_members(prefix: &str, object: &str, path: &str) -> Option<u64> {
    let hash_field = |RawField { key, value }| {
        let key = format!("{prefix}{key}");
        let hash_value = |value: &str| {
            let seed = twox_hash::XxHash3_64::oneshot(key.as_bytes());
            twox_hash::XxHash3_64::oneshot_with_seed(seed, value.as_bytes())
        };
        if !overlaps_path(&key, path) {
            None
        } else if value.starts_with('{') && !is_path_within(&unescape_string(&key), path) {
            hash_members(&format!("{key}."), value, path).or_else(|| Some(hash_value("{}")))
        } else {
            Some(hash_value(value))
        }
    };
    iterate_fields(object).filter_map(hash_field).reduce(u64::wrapping_add)
}

#[derive(Clone, Copy)]
pub(super) struct Timeline<'a, 'b> {
    pub settings: &'b Settings,
    pub editor: &'b DocumentEditor<'a>,
    pub history: &'b History,
    pub dotted_writes: &'b DottedWriteMap<'a>,
    pub omitted_names: &'b OmittedNames,
}

impl<'a> Timeline<'a, '_> {
    /// Iterates over the versions of the writes of which the document has a record.
    pub fn iterate_write_versions(&self) -> impl Iterator<Item = WriteVersion> {
        let dotted = self
            .dotted_writes
            .values()
            .flat_map(|object| object.writes.iter().map(|write| write.version).chain(object.base));
        (self.editor.iterate_versions()).chain(self.history.iterate_write_versions()).chain(dotted)
    }

    /// Iterates over the keys that overlap `paths`, each with the version since which its current
    /// value at those paths holds.
    fn iterate_keys(&self, paths: &[String]) -> impl Iterator<Item = (&'a str, WriteVersion)> {
        let is_read = |key: &str| paths.iter().any(|path| overlaps_path(key, path));
        let keys = self.editor.iterate_keys().filter(move |(key, _)| is_read(key));
        keys.map(move |(key, version)| {
            let log = self.dotted_writes.get(key).filter(|_| self.editor.has_object(key));
            let Some((log, base)) = log.and_then(|log| Some((log, log.base?))) else {
                return (key, version);
            };
            let writes = log.writes.iter().filter(|it| is_read(it.key) && it.is_nested);
            (key, writes.map(|it| it.version).fold(base.max(log.dropped), Ord::max).min(version))
        })
    }

    /// Whether a write above `version` has set a field that overlaps `paths`.
    pub fn is_written_after(&self, paths: &[String], version: WriteVersion) -> bool {
        self.iterate_keys(paths).any(|(_, current)| current > version)
    }

    pub fn compute_state(&self, paths: &[String], version: WriteVersion) -> PastState {
        if self.iterate_write_versions().all(|written| written > version) {
            return PastState::Empty;
        }
        if paths.iter().any(|path| self.omitted_names.may_contain_path(path)) {
            return PastState::Unknown;
        }
        let (mut states, mut is_known) = (vec!["{}".to_owned()], true);
        for (key, current) in self.iterate_keys(paths) {
            if current <= version {
                let value = &self.editor.read_value(key);
                states.iter_mut().for_each(|json| push_field(json, RawField { key, value }));
                continue;
            }
            let value = self.history.find_value(key, version).0;
            if let Some(fields) =
                value.get_flat_fields().filter(|_| has_recorded_values(self.settings, key))
            {
                let is_read = |it: &RawField| paths.iter().any(|path| overlaps_path(it.key, path));
                for field in iterate_fields(fields).filter(is_read) {
                    states.iter_mut().for_each(|json| push_field(json, field));
                }
                continue;
            }
            is_known &= !matches!(value, PastValue::OneOf(_));
            let candidates = value.list_candidates().filter(|candidates| {
                let is_pruned = |value: &&str| may_omit_paths(RawField { key, value }, paths);
                has_recorded_values(self.settings, key)
                    && (is_known || !candidates.iter().flatten().any(is_pruned))
                    && (1..=MAX_STATE_COUNT).contains(&(states.len() * candidates.len()))
            });
            let Some(candidates) = candidates else { return PastState::Unknown };
            states = add_candidates(states, key, candidates);
        }
        if is_known { PastState::Json(states.swap_remove(0)) } else { PastState::OneOf(states) }
    }

    /// Returns the states from `start` on, each with its first version, ascending.
    pub fn list_states(
        &self,
        paths: &[String],
        start: WriteVersion,
    ) -> Vec<(WriteVersion, PastState)> {
        let mut versions = vec![start, self.history.unknown_below];
        versions.extend(self.iterate_write_versions().min());
        for (key, current) in self.iterate_keys(paths) {
            let intervals = self.history.values.get(key).into_iter().flatten();
            versions.extend(intervals.map(|interval| interval.first).chain([current]));
        }
        versions.retain(|version| *version >= start);
        versions.sort_unstable();
        versions.dedup();
        let states = versions.into_iter().map(|first| (first, self.compute_state(paths, first)));
        let mut states = Vec::from_iter(states);
        states.dedup_by(|later, earlier| later.1 == earlier.1);
        states
    }

    /// Returns a version below which no write changes `path` in the past value of `key` at `version`.
    fn find_determining_version(
        &self,
        key: &str,
        path: &str,
        version: WriteVersion,
    ) -> WriteVersion {
        let intervals = self.history.values.get(key).into_iter().flatten();
        let mut intervals = intervals.filter(|it| it.first <= version).rev().peekable();
        while let Some(interval) = intervals.next() {
            if !interval.has_dotted_keys && !interval.is_gap {
                return self.history.find_previous_write(interval, version);
            }
            let scalar = find_scalar(key, &interval.value, path);
            if scalar.is_none() && !interval.value.is_object() {
                // A parent beside the dotted key may be newer than it.
                break;
            }
            let is_changed = intervals.peek().is_none_or(|previous| {
                !matches!(previous.value, PastValue::Unknown | PastValue::OneOf(_))
                    && find_scalar(key, &previous.value, path) != scalar
            });
            if scalar.is_some() && is_changed && interval.first > self.history.unknown_below {
                return interval.first;
            }
        }
        WriteVersion::LOWEST
    }

    /// Returns the values of `paths` at `version`, where the state must not be unknown. An absent
    /// value has the hash 0, and holds since `floor`.
    pub fn list_matched_values(
        &self,
        paths: &[String],
        (floor, version): (WriteVersion, WriteVersion),
    ) -> Vec<MatchedValue> {
        let state = match self.compute_state(paths, version) {
            PastState::Json(json) => json,
            _ => "{}".to_owned(),
        };
        let create_value = |path: &String| {
            let get_since = |(key, current)| {
                let (since, unlogged_since) = match current <= version {
                    true => (current, current),
                    false => (
                        self.history.find_value(key, version).1,
                        self.find_determining_version(key, path, version),
                    ),
                };
                // A dotted key at `since` may have changed only a part of the field.
                let Some(log) = self.dotted_writes.get(get_top_level_name(key)) else {
                    return unlogged_since;
                };
                let writes =
                    log.writes.iter().filter(|it| it.key == key || determines_path(it, path));
                let versions = writes.map(|write| write.version).chain(log.base);
                let is_partial = log.writes.iter().any(|it| it.is_nested && it.version <= since);
                versions
                    .filter(|written| is_partial && *written <= since)
                    .max()
                    .unwrap_or(unlogged_since)
            };
            let keys = self.iterate_keys(std::slice::from_ref(path));
            let versions = BTreeMap::from_iter(keys.map(|it| (it.0, get_since(it))));
            // A late object would absorb a dotted key, which a newer value of its parent then removes.
            let has_newer_parent = |RawField { key, .. }| {
                versions.contains_key(key)
                    && iterate_parent_paths(key)
                        .any(|parent| versions.get(parent) > versions.get(key))
            };
            let since = versions
                .values()
                .copied()
                .min()
                .filter(|_| !iterate_fields(&state).any(has_newer_parent));
            let hash = hash_path_value(&state, path).unwrap_or(0);
            MatchedValue { path: path.clone(), hash, since: since.unwrap_or(floor).max(floor) }
        };
        paths.iter().map(create_value).collect()
    }
}
