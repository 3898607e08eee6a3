//! Maintains the [`DottedWrites`] of a document.
//!
//! Most writes need no entry, because [`derive_writes`] can read them from the stored field.

use std::collections::BTreeSet;

use itertools::Itertools;

use crate::versioning::editor::{FieldChange, Shadowing, visit_nested_paths};
use crate::versioning::past_state::{DottedWriteMap, has_recorded_values};
use crate::versioning::stored::{
    DottedWrites, History, KeyWrite, PastValue, ValueKind, WriteScope, WriteVersion,
    are_overlapping,
};
use crate::{RawField, Settings, get_top_level_name, push_field, strip_parent_path};

/// Most dotted keys of one top-level name whose writes are recorded.
pub(super) const MAX_DOTTED_WRITE_COUNT: usize = 256;

/// Beyond this many writes of one key, one on which no logged write depends becomes a gap.
const PREFERRED_KEY_WRITE_COUNT: usize = 3;

const MAX_KEY_WRITE_COUNT: usize = 6;

/// Whether the JSON `value` can remove dotted keys.
pub(super) fn may_have_members(value: &str) -> bool {
    value.starts_with(['{', '[']) && value.contains('{')
}

fn collect_paths(value: &str) -> BTreeSet<String> {
    let mut paths = BTreeSet::new();
    visit_nested_paths(&mut String::new(), value, Shadowing::ObjectsAndArrays, &mut |path| {
        if !paths.contains(&path[1..]) {
            paths.insert(path[1..].to_owned());
        }
    });
    paths
}

/// Whether `write` removes every dotted key that `old_value` of the same key removes.
fn covers_value(write: &KeyWrite<&str>, old_value: &str) -> bool {
    !may_have_members(old_value)
        || write.value.starts_with('{')
        || old_value.starts_with('[')
            && !write.keeps_dotted_keys
            && (old_value == write.value
                || collect_paths(old_value).is_subset(&collect_paths(write.value)))
}

/// Returns a short value that has the effect of `value` on dotted keys.
pub(super) fn create_placeholder(value: &str) -> String {
    match value.as_bytes().first() {
        Some(b'{') => "{}".to_owned(),
        Some(b'[') if may_have_members(value) => {
            let mut object = "{}".to_owned();
            for key in &collect_paths(value) {
                push_field(&mut object, RawField { key, value: "0" });
            }
            if object.len() < value.len() { format!("[{object}]") } else { value.to_owned() }
        }
        Some(b'[') => "[]".to_owned(),
        _ => "0".to_owned(),
    }
}

/// Returns `log` as a stamp stores it.
pub(super) fn encode_log(log: &DottedWrites<&str>) -> DottedWrites<String> {
    let (mut encoded, mut newer_keys) =
        (log.map_text(|it| it.to_string()), foldhash::HashSet::default());
    for (encoded, write) in encoded.writes.iter_mut().zip(&log.writes).rev() {
        if !write.key.contains('.') || !newer_keys.insert(write.key) {
            encoded.value = create_placeholder(write.value);
        }
    }
    encoded
}

/// Returns the known writes of a top-level `field` that has none in its log, ascending.
pub(super) fn derive_writes<'a>(
    (settings, history): (&Settings, &History),
    RawField { key, value }: RawField<'a>,
    version: WriteVersion,
) -> impl Iterator<Item = KeyWrite<&'a str>> + use<'a> {
    let mut last = KeyWrite {
        version,
        key,
        value,
        is_nested: false,
        old_kind: ValueKind::Scalar,
        removed_keys: Vec::new(),
        gap: Some([WriteVersion::LOWEST, version]),
        keeps_dotted_keys: false,
        is_derived: true,
    };
    let mut first = None;
    if has_recorded_values(settings, key) && history.unknown_below == WriteVersion::LOWEST {
        let intervals = history.values.get(key).into_iter().flatten();
        let mut intervals =
            intervals.filter(|it| it.first < version && it.value != PastValue::Absent);
        let oldest = intervals.clone().next();
        last.gap = oldest.zip(intervals.next_back()).map(|(old, new)| [old.first, new.last]);
        first = oldest
            .filter(|it| !key.contains('.') && matches!(it.value, PastValue::Json(_)))
            .map(|it| KeyWrite { version: it.first, value: "0", gap: None, ..last.clone() });
    }
    first.into_iter().chain([last])
}

/// Returns the scope of the last write of the older field that `change` replaces or leads into.
pub(super) fn find_stored_scope(logs: &DottedWriteMap, change: &FieldChange) -> WriteScope {
    if let Some((key, stored)) = change.stored.filter(|(_, it)| it.version < change.version)
        && let Some(log) = logs.get(get_top_level_name(key))
        && (log.dropped >= stored.version
            || log.writes.iter().rev().any(|it| it.is_nested && it.version == stored.version))
    {
        return WriteScope::DottedKey;
    }
    WriteScope::Field
}

/// Logs a `change` that is not outdated, if it `is_required` or its result does not imply it. `gap`
/// is that of its [`KeyWrite`]. `placeholders` has the keys of the undone top-level fields.
pub(super) fn log_change<'a>(
    (settings, history): (&Settings, &History),
    logs: &mut DottedWriteMap<'a>,
    change: &FieldChange<'a, '_>,
    gap: Option<[WriteVersion; 2]>,
    (is_required, placeholders): (bool, &foldhash::HashSet<&str>),
) {
    let FieldChange { field: RawField { key, value }, version, stored, old_kind, .. } = *change;
    let name = get_top_level_name(key);
    if key == name && value.starts_with('{') {
        if logs.get_mut(name).is_some_and(|log| !log.truncate_writes(version)) {
            logs.remove(name);
        }
        return;
    }
    let keeps_dotted_keys = change.shadowing == Shadowing::Objects && value.starts_with('[');
    let removed_keys = change.removed_keys.iter().map(|(removed, ..)| *removed).collect();
    let write = KeyWrite {
        version,
        key,
        value,
        is_nested: change.get_top_level_key() != key,
        old_kind,
        removed_keys,
        gap,
        keeps_dotted_keys,
        is_derived: false,
    };
    let is_derivable = old_kind != ValueKind::Object
        && write.removed_keys.is_empty()
        && stored.is_none_or(|(stored_key, stored)| {
            stored_key == key && covers_value(&write, stored.get_written_value())
        });
    let mut writes = logs.get(name).into_iter().flat_map(|log| &log.writes);
    if is_derivable
        && !(is_required || keeps_dotted_keys || writes.any(|it| are_overlapping(it.key, key)))
    {
        return;
    }
    let log = logs.entry(name).or_default();
    let replaced = stored.map(|(key, it)| (key, it.get_written_value(), it.version));
    let removed = change.removed_keys.iter().filter(|it| it.0.prefix_length == 0);
    for (key, value, version) in removed.map(|it| (it.0.key, it.1, it.2)).chain(replaced) {
        if key == name && value.starts_with('{') {
            log.base.get_or_insert(version);
        } else if !placeholders.contains(key) && log.writes.iter().all(|it| it.key != key) {
            let field = RawField { key, value };
            log.writes.splice(..0, derive_writes((settings, history), field, version));
            limit_key_count(log);
        }
    }
    append_write(log, write);
}

fn append_write<'a>(log: &mut DottedWrites<&'a str>, write: KeyWrite<&'a str>) {
    let writes = &mut log.writes;
    if write.value.starts_with('{') {
        // A top-level dotted key replaces nothing in the object beside it.
        let is_beside_object = !write.is_nested && log.base.is_some();
        writes.retain(|it| {
            strip_parent_path(it.key, write.key).is_none() || is_beside_object && it.is_nested
        });
    }
    if let Some(last) = writes.iter_mut().rfind(|it| are_overlapping(it.key, write.key))
        && (last.key, last.version, last.is_derived) == (write.key, write.version, false)
        && covers_value(&write, last.value)
    {
        let old = std::mem::replace(last, write);
        merge_write(last, old);
        return;
    }
    let key = write.key;
    writes.push(write);
    let indexes = Vec::from_iter(writes.iter().positions(|it| it.key == key));
    if indexes.len() == 1 {
        limit_key_count(log);
    } else if indexes.len() > PREFERRED_KEY_WRITE_COUNT {
        drop_write(log, &indexes);
    }
}

/// Drops one of the writes of a key, which are at `indexes`, but neither the first nor the last.
fn drop_write(log: &mut DottedWrites<&str>, indexes: &[usize]) {
    let (writes, is_full) = (&mut log.writes, indexes.len() > MAX_KEY_WRITE_COUNT);
    let covered = (1..indexes.len() - 1).find(|&position| {
        let KeyWrite { key, value, version, .. } = writes[indexes[position]];
        let following = &writes[indexes[position] + 1..indexes[position + 1]];
        let is_tied = writes[indexes[position - 1]].version == version;
        (is_full || !is_tied && following.iter().all(|it| !are_overlapping(it.key, key)))
            && indexes[position + 1..].iter().any(|&newer| covers_value(&writes[newer], value))
    });
    let Some(position) = covered.or(is_full.then_some(1)) else { return };
    let mut dropped = writes.remove(indexes[position]);
    dropped.gap = Some([dropped.gap.map_or(dropped.version, |[first, _]| first), dropped.version]);
    if covered.is_none() {
        log.dropped_array = log.dropped_array.max(dropped.version);
        // No remaining write would remove their placeholders.
        dropped.removed_keys.clear();
    }
    let next = &mut writes[indexes[position + 1] - 1];
    if dropped.is_nested != next.is_nested {
        (dropped.old_kind, dropped.removed_keys) = (next.old_kind, Vec::new());
    }
    merge_write(next, dropped);
}

/// Makes the undo of `write` also undo `previous`, the preceding write of its key.
fn merge_write<'a>(write: &mut KeyWrite<&'a str>, previous: KeyWrite<&'a str>) {
    let gaps = write.gap.into_iter().chain(previous.gap);
    write.gap = gaps.reduce(|left, right| [left[0].min(right[0]), left[1].max(right[1])]);
    write.old_kind = previous.old_kind;
    let removed_keys = previous.removed_keys.into_iter().chain(write.removed_keys.drain(..));
    write.removed_keys = removed_keys.unique_by(|it| (it.prefix_length, it.key)).collect();
}

fn limit_key_count(log: &mut DottedWrites<&str>) {
    let keys = log.writes.iter().map(|it| it.key).filter(|key| key.contains('.'));
    if log.writes.len() > MAX_DOTTED_WRITE_COUNT && keys.unique().count() > MAX_DOTTED_WRITE_COUNT {
        log.dropped = log.writes.drain(..).map(|it| it.version).fold(log.dropped, Ord::max);
    }
}
