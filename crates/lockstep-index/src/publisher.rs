//! The one place where index versions are published.
//!
//! The version of a batch is first *staged*: later batches and background work build on it, while
//! searches keep its predecessor until the cluster has confirmed its digest.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arc_swap::ArcSwapOption;
use lockstep_types::BatchUid;
use parking_lot::{Mutex, MutexGuard};

use crate::{IndexView, SegmentView, Version};

/// Longest wait for the searches that still read a replaced version.
const READER_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct VersionPublisher {
    /// The last staged version, or else the served one.
    version: ArcSwapOption<Version>,
    served_version: ArcSwapOption<Version>,
    /// Oldest first. Locked while `served_version` changes.
    staged_versions: Mutex<VecDeque<Arc<Version>>>,
    /// Held from reading the published version until its successor is published.
    update_lock: Mutex<()>,
}

/// The exclusive right to publish the successor of `base`.
pub(crate) struct VersionUpdate<'a> {
    pub base: Arc<Version>,
    publisher: &'a VersionPublisher,
    guard: MutexGuard<'a, ()>,
}

impl VersionPublisher {
    /// The version that searches read, or `None` if there is no complete one. Lock-free.
    pub fn get_served_version(&self) -> Option<Arc<Version>> {
        self.served_version.load_full()
    }

    /// Gives searches the newest staged version up to the batch `last_uid`.
    pub fn publish_batches(&self, last_uid: BatchUid) {
        let mut staged = self.staged_versions.lock();
        let count = staged.partition_point(|version| get_batch_uid(version) <= Some(last_uid));
        if let Some(version) = staged.drain(..count).next_back() {
            self.served_version.store(Some(version));
        }
    }

    /// The newest version, which may be staged. Lock-free.
    pub fn get_version(&self) -> Option<Arc<Version>> {
        self.version.load_full()
    }

    /// A thread of low priority must not call this, because batches would wait for it.
    pub fn begin_update(&self) -> io::Result<VersionUpdate<'_>> {
        let guard = self.update_lock.lock();
        let base =
            self.get_version().ok_or_else(|| io::Error::other("no index version is published"))?;
        Ok(VersionUpdate { base, publisher: self, guard })
    }

    /// Publishes a version that does not descend from the current one.
    pub fn reset_version(&self, version: Option<Version>) {
        let _guard = self.update_lock.lock();
        let (version, mut staged) = (version.map(Arc::new), self.staged_versions.lock());
        // Freeing them can take long, and `publish_batches` must not wait for that.
        let _replaced = (
            std::mem::take(&mut *staged),
            self.served_version.swap(version.clone()),
            self.version.swap(version),
        );
        drop(staged);
    }

    /// Changes the representation of `segment`, if the index `uid` still has it.
    pub fn update_segment(
        &self,
        uid: &str,
        segment: &SegmentView,
        update: impl FnOnce(&mut SegmentView, &IndexView) -> io::Result<()>,
    ) -> io::Result<()> {
        let version_update = self.begin_update()?;
        let Some(base) = version_update.base.indexes.get(uid) else { return Ok(()) };
        let mut index = IndexView::clone(base);
        if let Some(current) =
            index.segments.iter_mut().find(|other| other.is_same_segment(segment))
        {
            update(current, base)?;
            release_after_readers(version_update.replace_index(uid, index));
        }
        Ok(())
    }

    /// Applies `update`, which may change only the representation, to the served version and to
    /// each staged one. Batches wait meanwhile, and [`Self::publish_batches`] does not.
    pub fn update_all_versions(&self, mut update: impl FnMut(&mut Version)) {
        let _guard = self.update_lock.lock();
        let versions = {
            let staged = self.staged_versions.lock();
            Vec::from_iter(self.get_served_version().into_iter().chain(staged.iter().cloned()))
        };
        for old in &versions {
            let mut new = Version::clone(old);
            update(&mut new);
            let new = Arc::new(new);
            // `publish_batches` may have served or dropped `old` meanwhile.
            let mut staged = self.staged_versions.lock();
            if let Some(slot) = staged.iter_mut().find(|version| Arc::ptr_eq(version, old)) {
                *slot = new.clone();
            }
            for slot in [&self.served_version, &self.version] {
                if slot.load().as_ref().is_some_and(|version| Arc::ptr_eq(version, old)) {
                    slot.store(Some(new.clone()));
                }
            }
        }
    }
}

impl VersionUpdate<'_> {
    /// Stages the version of the next batch.
    pub fn stage_version(self, version: Version) {
        assert!(get_batch_uid(&version) > get_batch_uid(&self.base), "a batch must be newer");
        let version = Arc::new(version);
        self.publisher.staged_versions.lock().push_back(version.clone());
        self.publisher.version.store(Some(version));
        drop(self.guard);
    }

    /// Publishes another layout of the same documents. Returns the replaced version.
    pub fn replace_index(self, uid: &str, index: IndexView) -> Arc<Version> {
        assert_eq!(
            index.document_count(),
            self.base.indexes[uid].document_count(),
            "background work changed the documents of index `{uid}`"
        );
        let mut version = Version::clone(&self.base);
        version.indexes.insert(uid.to_owned(), Arc::new(index));
        let version = Arc::new(version);
        match self.publisher.staged_versions.lock().back_mut() {
            Some(staged) => *staged = version.clone(),
            None => self.publisher.served_version.store(Some(version.clone())),
        }
        self.publisher.version.store(Some(version));
        drop(self.guard);
        self.base
    }
}

fn get_batch_uid(version: &Version) -> Option<BatchUid> {
    version.position.map(|position| position.batch_uid)
}

/// Frees `version` on this thread. A search would take milliseconds to free segments and caches.
pub(crate) fn release_after_readers(version: Arc<Version>) {
    let start = Instant::now();
    while Arc::strong_count(&version) > 1 && start.elapsed() < READER_TIMEOUT {
        std::thread::sleep(Duration::from_millis(1));
    }
}
