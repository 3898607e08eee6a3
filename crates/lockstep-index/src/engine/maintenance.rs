//! Background work that keeps batches short: it merges the large layers of column overlays, and
//! rebases the preparations that wait for their task.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::Shared;
use super::background::SPARE_TIME_TIMEOUT;
use super::priority::PoolThreads;
use crate::update::Preparation;
use crate::{IndexView, SegmentView, Version};

/// A preparation is rebased once this many documents have changed.
pub(super) const MIN_REFRESH_CHANGE_COUNT: usize = 1024;

const COMPACTION_THREAD_COUNT: usize = 2;

/// Longest wait for the searches that still read a replaced version.
const READER_TIMEOUT: Duration = Duration::from_millis(100);

/// Frees `version` on this thread. A search would take milliseconds to free segments and caches.
pub(super) fn release_after_readers(version: Arc<Version>) {
    let start = Instant::now();
    while Arc::strong_count(&version) > 1 && start.elapsed() < READER_TIMEOUT {
        std::thread::sleep(Duration::from_millis(1));
    }
}

impl Shared {
    /// Compacts the overlay of one segment. Returns `false` if none needs it.
    pub(super) fn compact_overlay(&self, is_background: bool) -> io::Result<bool> {
        let Some(segment) = self.find_overlay_to_compact() else { return Ok(false) };
        let compact = || segment.overlay().compact_layers(&self.files.directory);
        let layers = if is_background {
            let is_stopping = || self.merges.is_stopping();
            PoolThreads::wait_for_spare_time(
                COMPACTION_THREAD_COUNT,
                SPARE_TIME_TIMEOUT,
                is_stopping,
            )
            .create_pool("index-compact")?
            .install(compact)
        } else {
            compact()
        };

        let guard = self.publish_lock.lock();
        let previous = self.get_published_version()?;
        let mut version = Version::clone(&previous);
        for index in version.indexes.values_mut() {
            let is_target = |current: &SegmentView| current.is_same_segment(&segment);
            if let Some(position) = index.segments.iter().position(is_target) {
                Arc::<IndexView>::make_mut(index).segments[position]
                    .replace_overlay_layers(&layers);
            }
        }
        self.version.store(Some(Arc::new(version)));
        drop(guard);
        if is_background {
            release_after_readers(previous);
        }
        Ok(true)
    }

    fn find_overlay_to_compact(&self) -> Option<SegmentView> {
        let version = self.version.load_full()?;
        let mut segments = version.indexes.values().flat_map(|index| index.segments());
        segments.find(|segment| segment.overlay().needs_compaction()).cloned()
    }

    /// Rebases each finished preparation whose index has had `min_change_count` changes since.
    pub(super) fn refresh_preparations(&self, min_change_count: usize) -> io::Result<()> {
        self.preparations.replace_preparations(|index_uid, preparation| {
            self.refresh_preparation(index_uid, preparation, min_change_count)
        })
    }

    /// Returns `None` if `preparation` is recent enough or cannot be rebased.
    pub(super) fn refresh_preparation(
        &self,
        index_uid: &str,
        preparation: &Preparation,
        min_change_count: usize,
    ) -> io::Result<Option<Preparation>> {
        match self.version.load_full().and_then(|version| version.indexes.get(index_uid).cloned()) {
            Some(index) if preparation.is_stale(&index, min_change_count) => {
                self.nice_pool.install(|| preparation.refresh(&self.files, &index))
            }
            _ => Ok(None),
        }
    }
}
