//! The one place where index versions are published.
//!
//! The version of a batch is first *staged*: later batches and background work build on it, while
//! searches keep its predecessor until the cluster has confirmed its digest.

use std::collections::VecDeque;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arc_swap::ArcSwapOption;
use lockstep_types::BatchUid;
use parking_lot::{Condvar, Mutex};

use crate::lock_order::{LockRank, RankedGuard, RankedMutex};
use crate::{IndexView, SegmentView, Version};

/// Longest wait for the searches that still read a replaced version.
const READER_TIMEOUT: Duration = Duration::from_millis(100);

/// Longest wait of background work for the decision on a computed batch, which it would invalidate.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(60);

/// A sharded node keeps a replaced version this long, for the searches that span shards.
const REPLACED_VERSION_LIFETIME: Duration = Duration::from_secs(5);

/// It keeps this many for as long as their successors are unfinished, since another shard may lack those.
const MAX_UNFINISHED_VERSION_COUNT: usize = 16;

#[derive(Default)]
struct Reservation {
    /// Until then, only the batch that was computed on the newest version may replace it.
    deadline: Option<Instant>,
    /// The threads that wait for the end of the reservation.
    waiter_count: usize,
}

#[derive(Default)]
struct ReplacedVersions {
    /// Oldest first, each with the time at which it was replaced.
    versions: VecDeque<(Arc<Version>, Instant)>,
    finished_batch_uid: Option<BatchUid>,
}

pub(crate) struct VersionPublisher {
    /// The last staged version, or else the served one.
    version: ArcSwapOption<Version>,
    served_version: ArcSwapOption<Version>,
    /// Oldest first. Locked while `served_version` changes.
    staged_versions: Mutex<VecDeque<Arc<Version>>>,
    /// Held from reading the published version until its successor is published.
    update_lock: RankedMutex<Reservation>,
    reservation_changed: Condvar,
    /// Locked after `staged_versions`, and while a batch replaces `served_version`.
    replaced_versions: Mutex<ReplacedVersions>,
}

/// The exclusive right to publish the successor of `base`.
pub(crate) struct VersionUpdate<'a> {
    pub base: Arc<Version>,
    publisher: &'a VersionPublisher,
    guard: RankedGuard<'a, Reservation>,
}

impl Default for VersionPublisher {
    fn default() -> Self {
        Self {
            version: ArcSwapOption::default(),
            served_version: ArcSwapOption::default(),
            staged_versions: Mutex::default(),
            update_lock: RankedMutex::new(LockRank::Update),
            reservation_changed: Condvar::new(),
            replaced_versions: Mutex::default(),
        }
    }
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
        let mut replaced = self.replaced_versions.lock();
        for version in staged.drain(..count) {
            let is_sharded = version.shards.is_some();
            let old = self.served_version.swap(Some(version)).filter(|_| is_sharded);
            replaced.versions.extend(old.map(|old| (old, Instant::now())));
        }
    }

    /// Returns the published version of a batch, or else the batches whose versions are kept.
    pub fn get_version_at(
        &self,
        batch_uid: BatchUid,
    ) -> Result<Arc<Version>, Option<RangeInclusive<BatchUid>>> {
        if let Some(served) = self.get_served_version()
            && get_batch_uid(&served) == Some(batch_uid)
        {
            return Ok(served);
        }
        let replaced = self.replaced_versions.lock();
        let served = self.get_served_version();
        let versions = replaced.versions.iter().map(|(version, _)| version).chain(&served);
        let found = versions.clone().rfind(|version| get_batch_uid(version) == Some(batch_uid));
        found.cloned().ok_or_else(|| {
            let mut uids = versions.filter_map(|version| get_batch_uid(version));
            let first_uid = uids.next()?;
            Some(first_uid..=uids.next_back().unwrap_or(first_uid))
        })
    }

    pub fn set_finished_batch(&self, batch_uid: BatchUid) {
        self.replaced_versions.lock().finished_batch_uid = Some(batch_uid);
    }

    /// Frees every replaced version, which only an engine without searches may do.
    pub fn clear_replaced_versions(&self) {
        self.replaced_versions.lock().versions.clear();
    }

    /// Frees the replaced versions that have expired at `now`.
    pub fn release_replaced_versions(&self, now: Instant) {
        let mut replaced = self.replaced_versions.lock();
        let ReplacedVersions { versions, finished_batch_uid } = &mut *replaced;
        let expired_count =
            versions.partition_point(|(_, time)| *time + REPLACED_VERSION_LIFETIME <= now);
        let finished_count = (versions
            .partition_point(|(it, _)| get_batch_uid(it) < *finished_batch_uid))
        .max(versions.len().saturating_sub(MAX_UNFINISHED_VERSION_COUNT));
        let _released = Vec::from_iter(versions.drain(..expired_count.min(finished_count)));
        drop(replaced);
    }

    /// The newest version, which may be staged. Lock-free.
    pub fn get_version(&self) -> Option<Arc<Version>> {
        self.version.load_full()
    }

    /// A thread of low priority must not call this, because batches would wait for it.
    pub fn begin_update(&self) -> io::Result<VersionUpdate<'_>> {
        let mut guard = self.update_lock.lock();
        while let Some(deadline) = guard.deadline.filter(|deadline| Instant::now() < *deadline) {
            guard.waiter_count += 1;
            self.reservation_changed.wait_until(&mut guard.mutex_guard, deadline);
            guard.waiter_count -= 1;
            self.reservation_changed.notify_all();
        }
        self.create_update(guard)
    }

    /// Like `begin_update`, but ignores a reservation. The threads that have waited for the last one
    /// go first, so that a stream of batches starves no merge.
    pub fn begin_shard_batch(&self) -> io::Result<VersionUpdate<'_>> {
        let mut guard = self.update_lock.lock();
        (self.reservation_changed)
            .wait_while(&mut guard.mutex_guard, |it| it.deadline.is_none() && it.waiter_count > 0);
        self.create_update(guard)
    }

    pub fn cancel_reservation(&self) {
        self.end_reservation(&mut self.update_lock.lock());
    }

    fn end_reservation(&self, reservation: &mut Reservation) {
        reservation.deadline = None;
        self.reservation_changed.notify_all();
    }

    fn create_update<'a>(
        &'a self,
        guard: RankedGuard<'a, Reservation>,
    ) -> io::Result<VersionUpdate<'a>> {
        let base =
            self.get_version().ok_or_else(|| io::Error::other("no index version is published"))?;
        Ok(VersionUpdate { base, publisher: self, guard })
    }

    /// Publishes a version that does not descend from the current one.
    pub fn reset_version(&self, version: Option<Version>) {
        let mut guard = self.update_lock.lock();
        self.end_reservation(&mut guard);
        let (version, mut staged) = (version.map(Arc::new), self.staged_versions.lock());
        let mut replaced = self.replaced_versions.lock();
        // Freeing them can take long, and `publish_batches` must not wait for that.
        let _replaced = (
            std::mem::take(&mut *staged),
            std::mem::take(&mut *replaced),
            self.served_version.swap(version.clone()),
            self.version.swap(version),
        );
        drop((replaced, staged));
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
    /// each staged one, and drops the replaced ones.
    /// Batches wait meanwhile, and [`Self::publish_batches`] does not.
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
        let _replaced = std::mem::take(&mut self.replaced_versions.lock().versions);
    }
}

impl VersionUpdate<'_> {
    /// Keeps background work from replacing `base` until the next batch is staged.
    pub fn reserve_for_decision(mut self) {
        self.guard.deadline = Some(Instant::now() + RESERVATION_TIMEOUT);
    }

    /// Stages the version of the next batch.
    pub fn stage_version(mut self, version: Version) {
        assert!(get_batch_uid(&version) > get_batch_uid(&self.base), "a batch must be newer");
        let version = Arc::new(version);
        self.publisher.staged_versions.lock().push_back(version.clone());
        self.publisher.version.store(Some(version));
        self.publisher.end_reservation(&mut self.guard);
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

#[cfg(test)]
mod tests {
    use lockstep_types::{AppliedPosition, Digest};

    use super::*;

    #[test]
    fn a_replaced_version_is_kept_until_it_has_expired_and_a_successor_is_finished() {
        let publisher = VersionPublisher::default();
        publisher.reset_version(Some(Version::create_empty_shard(0, 2)));
        for batch_uid in 0..=100 {
            let position =
                Some(AppliedPosition { batch_uid, task_uid: 0, digest: Digest([0; 32]) });
            let update = publisher.begin_shard_batch().unwrap();
            update.stage_version(Version { position, ..Version::create_empty_shard(0, 2) });
        }
        let start = Instant::now();
        publisher.publish_batches(99);
        let release_at = |time| {
            publisher.release_replaced_versions(time);
            publisher.get_version_at(100).err().flatten()
        };
        assert_eq!(release_at(start), Some(0..=99));
        let later = Instant::now() + REPLACED_VERSION_LIFETIME;
        assert_eq!(release_at(later), Some(99 - MAX_UNFINISHED_VERSION_COUNT as u64..=99));
        publisher.set_finished_batch(97);
        assert_eq!(release_at(start), Some(99 - MAX_UNFINISHED_VERSION_COUNT as u64..=99));
        assert_eq!(release_at(later), Some(97..=99));
    }
}
