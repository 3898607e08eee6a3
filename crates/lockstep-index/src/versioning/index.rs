//! Updates the version state of an index when the task rules or its settings change.

use std::io;

use super::stored::{VersionKind, is_token_key, read_version};
use crate::storage::FileStore;
use crate::{IndexView, Settings, is_path_within};

/// Before cluster version 3, a new `versionAttribute` takes its kind from this many of the oldest documents.
const VERSION_SAMPLE_COUNT: usize = 1000;

/// Returns a copy of `index` with the rules of a batch of `engine_version`.
pub(crate) fn select_version_rules(index: &IndexView, engine_version: u32) -> IndexView {
    let mut copy = index.clone();
    copy.metadata.versions.select_rules(&mut copy.floors, engine_version, || {
        find_version_kind(index, index.settings().version_attribute.as_deref()?, usize::MAX)
    });
    copy
}

/// Call it before `index` gets `settings`.
pub(crate) fn change_version_settings(
    index: &mut IndexView,
    settings: &Settings,
    changes_columns: bool,
) {
    if changes_columns {
        index.metadata.versions.change_columns(&index.schema.settings, settings);
    }
    if settings.version_attribute != index.settings().version_attribute {
        let old_index = index.clone();
        let [old, new] = [old_index.settings(), settings].map(|it| it.version_attribute.as_deref());
        index.metadata.versions.change_attribute(&mut index.floors, (old, new), |reads_all| {
            let max_count = if reads_all { usize::MAX } else { VERSION_SAMPLE_COUNT };
            find_version_kind(&old_index, new?, max_count)
        });
    }
}

/// Drops the floors of the ids that `is_kept` rejects.
pub(crate) fn retain_floors(
    files: &FileStore,
    index: &mut IndexView,
    is_kept: impl Fn(&str) -> bool,
) -> io::Result<()> {
    let old_table = std::mem::take(&mut index.floors);
    let entries = old_table.iterate_entries().filter(|(key, _)| is_token_key(key) || is_kept(key));
    index.floors.insert_entries(files, entries)
}

/// Follows the deletion of all documents.
pub(crate) fn clear_versions(index: &mut IndexView) {
    if index.metadata.versions.has_stamps() {
        let has_floors = match index.get_global_facts() {
            Some(facts) => facts.has_floors,
            None => index.floors.iterate_entries().next().is_some(),
        };
        index.metadata.versions.clear_documents(&mut index.floors, has_floors);
    }
}

/// Returns the kind of the first valid version among the `max_count` oldest documents.
fn find_version_kind(index: &IndexView, attribute: &str, max_count: usize) -> Option<VersionKind> {
    match index.get_global_facts() {
        Some(facts) => facts.version_kind,
        None => find_oldest_version(index, attribute, max_count).map(|(_, kind)| kind),
    }
}

/// Like `find_version_kind` for the local documents, and also returns the document's sequence.
pub(crate) fn find_oldest_version(
    index: &IndexView,
    attribute: &str,
    max_count: usize,
) -> Option<(u64, VersionKind)> {
    index.metadata.totals.field_counts.keys().find(|name| is_path_within(attribute, name))?;
    let runs = index.segments.iter().map(|segment| {
        segment.live().iter().map(move |ordinal| (segment.get_sequence(ordinal), segment, ordinal))
    });
    let documents =
        itertools::kmerge_by(runs, |left: &(u64, _, _), right: &(u64, _, _)| left.0 < right.0);
    let buffer = &mut Vec::new();
    documents.take(max_count).find_map(|(sequence, segment, ordinal)| {
        Some((sequence, read_version(segment.read_document(ordinal, buffer), attribute).ok()??.0))
    })
}
