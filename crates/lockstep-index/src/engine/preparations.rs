//! The cache of prepared tasks.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lockstep_types::{Digest, IndexOperation, TaskInput};
use parking_lot::Mutex;

use super::priority::is_idle_class_starved;
use super::{MIN_BULK_PAYLOAD_BYTES, get_payload_size};
use crate::update::Preparation;

/// A preparation that is neither applied nor discarded is dropped after this time.
const PREPARATION_LIFETIME: Duration = Duration::from_secs(600);

/// Longest wait of a batch for the preparation of a payload below the bulk size.
const MEDIUM_PREPARATION_TIMEOUT: Duration = Duration::from_millis(20);

const STARVATION_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Locked while the preparation runs.
type Slot = Arc<Mutex<Option<Arc<Preparation>>>>;

struct Entry {
    operation: IndexOperation,
    payload_hash: Digest,
    created_at: Instant,
    slot: Slot,
}

#[derive(Default)]
pub(super) struct PreparationCache {
    entries: Mutex<Vec<Entry>>,
    /// Applied preparations. They are freed in the background, because that takes milliseconds.
    used_slots: Mutex<Vec<Slot>>,
}

impl PreparationCache {
    /// Caches the result of `prepare`, or waits for a call that is already preparing this task.
    pub fn prepare_once(
        &self,
        operation: &IndexOperation,
        payload_hash: Digest,
        prepare: impl FnOnce() -> io::Result<Option<Preparation>>,
    ) -> io::Result<()> {
        let mut entries = self.entries.lock();
        let position = find_entry(&entries, operation, payload_hash).unwrap_or_else(|| {
            let (operation, created_at) = (operation.clone(), Instant::now());
            entries.push(Entry { operation, payload_hash, created_at, slot: Slot::default() });
            entries.len() - 1
        });
        let slot = entries[position].slot.clone();
        drop(entries);
        let mut preparation = slot.lock();
        if preparation.is_none() {
            *preparation = prepare()?.map(Arc::new);
        }
        Ok(())
    }

    /// Removes the preparation of `task`, and waits for it if it is still running. On a saturated
    /// machine the wait ends early, because the caller does the work sooner at its own priority.
    pub fn take_preparation(&self, task: &TaskInput) -> Option<Arc<Preparation>> {
        let mut entries = self.entries.lock();
        let position = find_entry(&entries, task.operation.as_ref()?, task.payload.as_ref()?.hash)?;
        let slot = entries.swap_remove(position).slot;
        drop(entries);
        let is_quick_to_redo =
            matches!(task.operation, Some(IndexOperation::WriteDocuments { .. }))
                && get_payload_size(task.payload.as_ref()?) < MIN_BULK_PAYLOAD_BYTES;
        let timeout =
            if is_quick_to_redo { MEDIUM_PREPARATION_TIMEOUT } else { STARVATION_CHECK_INTERVAL };
        let preparation = loop {
            match slot.try_lock_for(timeout) {
                Some(preparation) => break preparation.clone(),
                None if is_quick_to_redo || is_idle_class_starved() => break None,
                None => {}
            }
        };
        self.used_slots.lock().push(slot);
        preparation
    }

    /// Whether a task for the index was being prepared at `time` and is not yet applied.
    pub fn has_preparation_since(&self, index_uid: &str, time: Instant) -> bool {
        let entries = self.entries.lock();
        entries
            .iter()
            .any(|entry| entry.operation.index_uid() == Some(index_uid) && entry.created_at <= time)
    }

    pub fn discard_payload(&self, payload_hash: Digest) {
        self.discard_entries(|entry| entry.payload_hash == payload_hash);
    }

    pub fn discard_expired(&self) {
        self.discard_entries(|entry| entry.created_at.elapsed() > PREPARATION_LIFETIME);
    }

    pub fn clear(&self) {
        self.discard_entries(|_| true);
    }

    fn discard_entries(&self, predicate: impl FnMut(&mut Entry) -> bool) {
        // The bindings free the preparations after the locks are released.
        let _entries: Vec<_> = self.entries.lock().extract_if(.., predicate).collect();
        let _used_slots = std::mem::take(&mut *self.used_slots.lock());
    }
}

fn find_entry(
    entries: &[Entry],
    operation: &IndexOperation,
    payload_hash: Digest,
) -> Option<usize> {
    entries
        .iter()
        .position(|entry| entry.payload_hash == payload_hash && entry.operation == *operation)
}
