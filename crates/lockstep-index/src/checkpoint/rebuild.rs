//! Rebuilds the text, scalar and column sections of other formats from the documents.
//!
//! The state digest covers none of them, so each replica does this by itself, at any batch.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use crate::merge::pin_merge_inputs;
use crate::segment::{DerivedSections, SegmentBuilder};
use crate::storage::FileStore;
use crate::{IndexView, Version};

/// Replaces the unreadable sections of `version`, one segment after the other, and returns whether
/// there were any. Calls `save_progress` after each large segment.
pub(super) fn rebuild_unreadable_sections(
    files: &FileStore,
    version: &mut Version,
    mut save_progress: impl FnMut(&Version) -> io::Result<()>,
) -> io::Result<bool> {
    let mut unreadable = Vec::new();
    for (uid, index) in version.indexes.iter() {
        let sections = index.segments.iter().map(DerivedSections::find_unreadable).enumerate();
        let sections = Vec::from_iter(sections.filter(|(_, it)| !it.is_empty()));
        unreadable.extend((!sections.is_empty()).then(|| (uid.clone(), sections)));
    }
    // The log and the payloads need the last free space.
    let (files, index_count) = (&files.with_headroom(), unreadable.len());
    for (number, (uid, segments)) in (1..).zip(unreadable) {
        let start = Instant::now();
        tracing::info!(index = uid, number, index_count, "rebuilding an index of another format");
        for (segment_index, sections) in segments {
            let mut index = IndexView::clone(version.indexes.get(&uid).expect("it was listed"));
            let mut segment = index.segments[segment_index].clone();
            let size_bytes = segment.get_size_bytes();
            SegmentBuilder::new(files, &index).rebuild_sections(&mut segment, sections).map_err(
                |error| io::Error::new(error.kind(), format!("cannot rebuild `{uid}`: {error}")),
            )?;
            index.segments[segment_index] = segment;
            for group in index.pending_merges.clone().into_keys() {
                pin_merge_inputs(&mut index, group);
            }
            version.indexes.insert(uid.clone(), Arc::new(index));
            // A smaller segment is rebuilt faster than a checkpoint is committed.
            if size_bytes >= files.limits.max_heap_section_bytes as u64 {
                save_progress(version)?;
            }
        }
        tracing::info!(index = uid, elapsed = ?start.elapsed(), "rebuilt the index");
    }
    Ok(index_count > 0)
}
