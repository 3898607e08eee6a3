//! Verification of the published version against its files (I15).

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lockstep_types::AppliedPosition;

use super::Shared;
use super::manifest::list_sections;
use crate::storage::create_corruption_error;
use crate::totals::{Totals, TotalsDelta};
use crate::{IndexView, SegmentView, Version};

/// Bytes read between two sleeps.
const THROTTLE_STEP_BYTES: usize = 1 << 20;

impl Shared {
    /// Lists the published segments whose column overlay has a corrupt file.
    pub(super) fn find_corrupt_overlays(&self) -> Vec<SegmentView> {
        let version = self.version.load_full().unwrap_or_default();
        let segments = version.indexes.values().flat_map(|index| index.segments());
        segments.filter(|segment| segment.overlay().is_corrupt()).cloned().collect()
    }

    /// Derives the overlays of `segments` from their patches again. Batches wait meanwhile.
    pub(super) fn rebuild_overlays(&self, segments: &[SegmentView]) -> io::Result<()> {
        if segments.is_empty() {
            return Ok(());
        }
        let _guard = self.publish_lock.lock();
        let mut version = Version::clone(&*self.get_published_version()?);
        for (uid, index) in &mut version.indexes {
            let IndexView { segments: published, schema, .. } = Arc::make_mut(index);
            for segment in published {
                if segments.iter().any(|other| other.is_same_segment(segment)) {
                    tracing::error!(index = uid, "an overlay file is corrupt; rebuilding it");
                    segment.rebuild_overlay(&self.files, &schema.settings);
                }
            }
        }
        // A prepared task would publish the old layers again.
        self.preparations.clear();
        self.version.store(Some(Arc::new(version)));
        Ok(())
    }

    pub(super) fn scrub_state(&self) -> io::Result<Option<AppliedPosition>> {
        let Some(version) = self.version.load_full() else { return Ok(None) };
        let bytes_per_second = self.options.scrub_bytes_per_second.max(1) as f64;
        let (mut step_start, mut step_bytes) = (Instant::now(), 0);
        let mut throttle = |byte_count: usize| {
            step_bytes += byte_count;
            if step_bytes >= THROTTLE_STEP_BYTES {
                let step_duration = Duration::from_secs_f64(step_bytes as f64 / bytes_per_second);
                std::thread::sleep(step_duration.saturating_sub(step_start.elapsed()));
                (step_start, step_bytes) = (Instant::now(), 0);
            }
        };

        // Both bindings keep their files from being deleted.
        let committed = self.retention.lock().committed.clone();
        let locations: Vec<_> =
            list_sections(&version).iter().filter_map(|section| section.get_location()).collect();
        let mut file_ids: BTreeSet<_> = locations.iter().map(|location| location.file.id).collect();
        file_ids.extend(committed.iter().flat_map(|checkpoint| &checkpoint.files));
        let results: Vec<_> =
            file_ids.into_iter().map(|id| self.files.verify_file(id, &mut throttle)).collect();
        results.into_iter().collect::<io::Result<()>>()?;

        let buffer = &mut Vec::new();
        for (uid, index) in &version.indexes {
            let mut delta = TotalsDelta::default();
            for segment in index.segments() {
                for ordinal in segment.live().iter() {
                    let document = segment.read_document(ordinal, buffer);
                    delta.add_document(document);
                    throttle(document.len());
                }
            }
            let mut totals = Totals::default();
            totals.apply_delta(&delta);
            if totals != index.metadata.totals {
                return Err(create_corruption_error(format!(
                    "the documents of index `{uid}` do not match its digest"
                )));
            }
        }
        Ok(version.position)
    }
}
