//! Keeps the past values of top-level dotted keys when an object removes them.

use itertools::Itertools;

use super::document::VersionedDocument;
use super::replay::Replay;
use crate::versioning::past_state::{PastState, has_recorded_values};
use crate::versioning::stored::{MAX_PAST_VALUE_BYTES, PastValue, WriteScope, WriteVersion};
use crate::{get_top_level_name, iterate_fields, unescape_string};

/// Most objects of one row whose removed keys keep their history. Each needs a scan of the document.
const MAX_NAME_COUNT: usize = 16;

/// The past states of the top-level fields whose keys have the top-level name `name`.
pub(super) struct FlatHistory<'a> {
    name: &'a str,
    /// Whether a state below the first of `values` is unknown.
    has_gap: bool,
    /// The state after each write, ascending. It is not empty.
    values: Vec<(WriteVersion, PastValue)>,
}

impl<'a> VersionedDocument<'a> {
    /// Lists the histories of the dotted keys that the objects of `row` remove at `version`.
    pub(super) fn list_flat_histories(
        &mut self,
        row: &'a str,
        version: WriteVersion,
        replay: &Replay,
    ) -> Vec<FlatHistory<'a>> {
        if !self.editor.has_dotted_keys || self.history.overlaps_version_2(version) {
            return Vec::new();
        }
        let names = iterate_fields(row).filter(|it| it.value.starts_with('{')).map(|it| it.key);
        let names = Vec::from_iter(
            names
                .filter(|name| {
                    !name.contains('.')
                        && has_recorded_values(&self.rules.schema.settings, name)
                        && self.editor.may_have_keys_below(name)
                })
                .take(MAX_NAME_COUNT),
        );
        let is_replayed = |name| replay.iterate_keys().any(|key| get_top_level_name(key) == name);
        let names = names.into_iter().filter(|&name| !is_replayed(name));
        names.filter_map(|name| self.read_flat_history(name, version)).collect()
    }

    /// Returns `None` unless `name` has dotted keys, and all of its fields are below `version`.
    fn read_flat_history(&self, name: &'a str, version: WriteVersion) -> Option<FlatHistory<'a>> {
        let keys = self.editor.iterate_keys().filter(|(key, _)| get_top_level_name(key) == name);
        let keys = Vec::from_iter(keys);
        if keys.iter().all(|(key, _)| *key == name)
            || keys.iter().any(|(_, current)| *current >= version)
            || keys.iter().map(|(key, _)| key.len()).sum::<usize>() > MAX_PAST_VALUE_BYTES
        {
            return None;
        }
        let (timeline, paths) = (self.get_timeline(), [unescape_string(name).into_owned()]);
        let states = timeline.list_states(&paths, self.floor);
        let unknown_index = states.iter().rposition(|(_, state)| !state.is_known());
        let (start, _) = states.get(unknown_index.map_or(0, |index| index + 1))?;
        let intervals = keys.iter().filter_map(|(key, _)| self.history.values.get(*key)).flatten();
        let versions = intervals.flat_map(|it| it.iterate_writes(&self.history.write_log));
        let versions = versions.chain(keys.iter().map(|(_, current)| *current));
        let read_value = |written| match timeline.compute_state(&paths, written) {
            PastState::Json(json) if json.len() <= MAX_PAST_VALUE_BYTES => {
                (written, PastValue::FlatFields(json))
            }
            _ => (written, PastValue::Unknown),
        };
        let values =
            Vec::from_iter(versions.filter(|it| it >= start).sorted().dedup().map(read_value));
        (!values.is_empty()).then(|| FlatHistory { name, has_gap: unknown_index.is_some(), values })
    }

    /// Makes `values` the past values of the object `name`, which was written at `version`.
    pub(super) fn record_flat_history(
        &mut self,
        FlatHistory { name, has_gap, values }: FlatHistory,
        version: WriteVersion,
    ) {
        self.history.values.retain(|key, _| get_top_level_name(key) != name);
        if has_gap {
            self.history.forget_values(name, values[0].0);
        }
        for value in values {
            self.history.record_replaced_value(name, value, WriteScope::DottedKey, version);
        }
    }
}
