//! Background work on single segments. It changes their representation, and never an answer.

use std::io;
use std::sync::Arc;

use lockstep_types::EngineError;

use super::Engine;
use super::preparer::Preparer;
use crate::priority::{RankedPool, run_deferrable_job};
use crate::publisher::VersionPublisher;
use crate::storage::{CancellationCheck, FileStore, SectionWriter};
use crate::{IndexView, SegmentView, Version};

const COMPACTION_THREAD_COUNT: usize = 2;

impl Engine {
    /// Completes the pending merges, and frees what a shard keeps for searches at earlier versions.
    /// An offline replay calls it regularly, because it outpaces the background work.
    pub fn compact_offline_copy(&self) -> Result<(), EngineError> {
        self.components.finished_batches.lock().clear();
        self.components.publisher.clear_replaced_versions();
        match self.run_pending_merges(|| ()) {
            // A merge that lacks disk space or memory only makes the replay slower.
            Err(EngineError::Io(_)) => Ok(()),
            result => result,
        }
    }
}

/// Iterates over the segments of `version`, each with the uid of its index.
fn iterate_segments(version: &Version) -> impl Iterator<Item = (&String, &SegmentView)> {
    let indexes = version.indexes.iter();
    indexes.flat_map(|(uid, index)| index.segments().iter().map(move |segment| (uid, segment)))
}

/// Merges the large patch and overlay layers of one segment. Returns `false` if none needs it.
/// With `is_stopping`, it yields to searches.
pub(super) fn compact_layers(
    files: &FileStore,
    publisher: &VersionPublisher,
    is_stopping: Option<CancellationCheck>,
) -> io::Result<bool> {
    let find_segment = || {
        let version = publisher.get_version()?;
        // A pending large merge folds the layers in.
        let is_due = |&(uid, segment): &(&String, &SegmentView)| {
            (segment.overlay().needs_compaction() || segment.patches.needs_compaction())
                && (version.indexes[uid].pending_merges.get(&segment.metadata.group))
                    .is_none_or(|merge| !merge.is_large() || merge.superseded_count > 0)
        };
        iterate_segments(&version).find(is_due).map(|(uid, segment)| (uid.clone(), segment.clone()))
    };
    let Some((uid, segment)) = find_segment() else { return Ok(false) };
    let compact = || {
        let writer = SectionWriter::new(files, is_stopping.unwrap_or(&|| false));
        io::Result::Ok((
            segment.patches.compact_layers(writer)?,
            segment.overlay().compact_layers(files),
        ))
    };
    let (patches, overlay) = match is_stopping {
        Some(_) => run_deferrable_job("index-compact", COMPACTION_THREAD_COUNT, compact)?,
        None => compact()?,
    };
    publisher.update_segment(&uid, &segment, |current, _| {
        patches.inspect(|patches| current.patches.replace_layers(patches));
        current.replace_overlay_layers(&overlay);
        Ok(())
    })?;
    Ok(true)
}

/// Frees the heap sections that a checkpoint has written to a pack, and the packs that it replaced.
pub(super) fn map_packed_sections(publisher: &VersionPublisher) -> io::Result<()> {
    let version = publisher.get_version().unwrap_or_default();
    let relocated =
        iterate_segments(&version).filter(|(_, segment)| segment.has_relocated_sections());
    let relocated = Vec::from_iter(relocated.map(|(uid, segment)| (uid.clone(), segment.clone())));
    drop(version);
    for (uid, segment) in relocated {
        publisher.update_segment(&uid, &segment, |current, _| current.map_relocated_sections())?;
    }
    Ok(())
}

/// Discards what searches may have derived from wrong bytes. A device can return those once, so a
/// file that is intact now may have been read wrongly before.
pub(super) fn discard_unverified_caches(version: Arc<Version>) -> io::Result<()> {
    run_deferrable_job("index-scrub", 1, move || {
        for (_, segment) in iterate_segments(&version) {
            segment.columns().verify_string_tables();
        }
        Ok(())
    })?;
    crate::cache::evict_all_entries();
    Ok(())
}

/// Lists the published segments whose column overlay has a corrupt file.
pub(super) fn find_corrupt_overlays(version: &Version) -> Vec<(&String, &SegmentView)> {
    iterate_segments(version).filter(|(_, segment)| segment.overlay().is_corrupt()).collect()
}

/// Derives the overlays of `corrupt_segments`, and any other corrupt overlay, from their patches
/// again, in each version that searches can still get. Batches wait meanwhile.
pub(super) fn rebuild_overlays(
    files: &FileStore,
    publisher: &VersionPublisher,
    preparer: &Preparer,
    update_pool: &RankedPool,
    corrupt_segments: &[(&String, &SegmentView)],
) {
    let rebuild = |version: &mut Version| {
        for (uid, base) in version.indexes.clone().iter() {
            for (segment_index, segment) in base.segments().iter().enumerate() {
                // An earlier version can have a segment that a merge has since replaced.
                if corrupt_segments.iter().any(|(_, other)| other.is_same_segment(segment))
                    || segment.overlay().is_corrupt()
                {
                    tracing::error!(index = uid, "an overlay file is corrupt; rebuilding it");
                    let mut index = IndexView::clone(&version.indexes[uid]);
                    index.segments[segment_index].rebuild_overlay(files, &base.schema);
                    version.indexes.insert(uid.clone(), Arc::new(index));
                }
            }
        }
        // A prepared task would publish the old layers again.
        preparer.cache.clear();
    };
    publisher.update_all_versions(|version| update_pool.install(|| rebuild(version)));
}
