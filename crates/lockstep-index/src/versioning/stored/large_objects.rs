//! Reduces a large object to the members that filters can read.

use itertools::Itertools;

use super::intervals::{MAX_PAST_VALUE_BYTES, PastValue};
use crate::{RawField, Settings, is_path_within, iterate_fields, push_field, unescape_string};

/// Most bytes that the history keeps of an object that exceeds `MAX_PAST_VALUE_BYTES`.
const MAX_PRUNED_VALUE_BYTES: usize = 1024;

/// The escaped key of the member that lists the paths which a pruned past value has in full.
const KEPT_PATHS_KEY: &str = "\\u0000";

pub(crate) fn are_overlapping(left: &str, right: &str) -> bool {
    is_path_within(left, right) || is_path_within(right, left)
}

pub(crate) fn is_large_object(value: &str) -> bool {
    value.starts_with('{') && value.len() > MAX_PAST_VALUE_BYTES
}

/// Returns `object`, which is at `path`, without the members that have no column or exceed
/// `MAX_PAST_VALUE_BYTES`. Appends their paths to `omitted_paths`.
pub(crate) fn prune_object(
    settings: &Settings,
    path: &str,
    object: &str,
    omitted_paths: &mut Vec<String>,
) -> String {
    let mut json = "{}".to_owned();
    for RawField { key, value } in iterate_fields(object) {
        let path = format!("{path}.{}", unescape_string(key));
        let has_columns = settings.may_overlap_columns(&path);
        if has_columns && is_large_object(value) {
            let value = &prune_object(settings, &path, value, omitted_paths);
            push_field(&mut json, RawField { key, value });
        } else if has_columns && value.len() <= MAX_PAST_VALUE_BYTES {
            push_field(&mut json, RawField { key, value });
        } else {
            omitted_paths.push(path);
        }
    }
    json
}

/// Returns what the history records of the top-level `field`. A large object keeps only the members
/// that have columns, which can show that a filter does not match it.
pub(crate) fn create_past_value(
    settings: &Settings,
    RawField { key, value }: RawField,
) -> PastValue {
    if !is_large_object(value) {
        return PastValue::from_json(value);
    }
    let (path, mut omitted_paths) = (unescape_string(key), Vec::new());
    let patterns = settings.iterate_column_patterns();
    let patterns = patterns.filter(|it| !it.contains('*') && is_path_within(it, &path));
    let mut kept_paths = Vec::from_iter(patterns.sorted_unstable().dedup());
    let mut json = prune_object(settings, &path, value, &mut omitted_paths);
    kept_paths.retain(|kept| !omitted_paths.iter().any(|omitted| are_overlapping(kept, omitted)));
    if kept_paths.is_empty() || json.contains(KEPT_PATHS_KEY) {
        return PastValue::Unknown;
    }
    let value = &serde_json::to_string(&kept_paths).expect("strings are valid JSON");
    push_field(&mut json, RawField { key: KEPT_PATHS_KEY, value });
    match json.len() <= MAX_PRUNED_VALUE_BYTES {
        true => PastValue::OneOf(vec![Some(json)]),
        false => PastValue::Unknown,
    }
}

/// Whether [`create_past_value`] may have pruned a part of `paths` from `value`.
pub(crate) fn may_omit_paths(RawField { key, value }: RawField, paths: &[String]) -> bool {
    let members = value.starts_with('{').then(|| iterate_fields(value));
    members.into_iter().flatten().find(|it| it.key == KEPT_PATHS_KEY).is_some_and(|member| {
        let kept_paths: Vec<String> = serde_json::from_str(member.value).unwrap_or_default();
        let mut paths = paths.iter().filter(|path| are_overlapping(&unescape_string(key), path));
        paths.any(|path| !kept_paths.iter().any(|kept| is_path_within(path, kept)))
    })
}
