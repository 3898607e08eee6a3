//! The cache of prepared tasks.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lockstep_types::{Digest, IndexOperation, TaskInput};
use parking_lot::Mutex;

use crate::priority::ReserveWorkers;
use crate::update::{MIN_BULK_INPUT_BYTES, Preparation};

/// A preparation that is neither applied nor discarded is dropped after this time.
pub(super) const PREPARATION_LIFETIME: Duration = Duration::from_secs(600);

/// Longest wait of a batch for the preparation of a task below the bulk size.
const MEDIUM_PREPARATION_TIMEOUT: Duration = Duration::from_millis(20);

/// A batch waits for a bulk preparation for as long as indexing its input at this rate takes.
const MIN_PREPARATION_BYTES_PER_SECOND: f64 = 20e6;

#[derive(Default)]
struct Slot {
    /// Locked while the preparation runs.
    preparation: Mutex<Option<Arc<Preparation>>>,
    reserve: ReserveWorkers,
}

struct Entry {
    operation: IndexOperation,
    payload_hash: Digest,
    input_bytes: u64,
    created_at: Instant,
    slot: Arc<Slot>,
}

#[derive(Default)]
pub(super) struct PreparationCache {
    entries: Mutex<Vec<Entry>>,
    /// Applied preparations. They are freed in the background, because that takes milliseconds.
    used_slots: Mutex<Vec<Arc<Slot>>>,
}

impl PreparationCache {
    /// Caches the result of `prepare`, or waits for a call that is already preparing this task.
    /// A cached result is replaced unless `is_valid`.
    /// `prepare` runs under `queue_lock`, and not at all if a batch takes the task before that.
    pub fn prepare_once(
        &self,
        operation: &IndexOperation,
        payload_hash: Digest,
        input_bytes: u64,
        queue_lock: Option<&Mutex<()>>,
        is_valid: impl FnOnce(&Preparation) -> bool,
        prepare: impl FnOnce(&ReserveWorkers) -> io::Result<Option<Preparation>>,
    ) -> io::Result<()> {
        let mut entries = self.entries.lock();
        let position = find_entry(&entries, operation, payload_hash).unwrap_or_else(|| {
            let (operation, created_at) = (operation.clone(), Instant::now());
            entries.push(Entry {
                operation,
                payload_hash,
                input_bytes,
                created_at,
                slot: Arc::default(),
            });
            entries.len() - 1
        });
        let slot = entries[position].slot.clone();
        drop(entries);
        let _guard = queue_lock.map(Mutex::lock);
        let mut preparation = slot.preparation.lock();
        let is_needed = self.entries.lock().iter().any(|entry| Arc::ptr_eq(&entry.slot, &slot));
        if is_needed && !preparation.as_deref().is_some_and(is_valid) {
            // Frees the memory of an invalid preparation first.
            *preparation = None;
            *preparation = prepare(&slot.reserve)?.map(Arc::new);
        }
        Ok(())
    }

    /// Removes the preparation of `task`. If it is still running, the caller lends it its
    /// priority, and waits about as long as repeating the work would take.
    pub fn take_preparation(&self, task: &TaskInput) -> Option<Arc<Preparation>> {
        let mut entries = self.entries.lock();
        let position = find_entry(&entries, task.operation.as_ref()?, task.payload.as_ref()?.hash)?;
        let Entry { slot, input_bytes, .. } = entries.swap_remove(position);
        drop(entries);
        let deadline = Instant::now()
            + Duration::from_secs_f64(input_bytes as f64 / MIN_PREPARATION_BYTES_PER_SECOND);
        let preparation = loop {
            match slot.preparation.try_lock_for(MEDIUM_PREPARATION_TIMEOUT) {
                Some(preparation) => break preparation.clone(),
                None if input_bytes < MIN_BULK_INPUT_BYTES || Instant::now() > deadline => {
                    break None;
                }
                None => slot.reserve.start_workers(),
            }
        };
        self.used_slots.lock().push(slot);
        preparation
    }

    /// Replaces each finished preparation for which `replace` returns another one. A batch never
    /// waits for `replace`, which also receives the index uid.
    pub fn replace_preparations(
        &self,
        replace: impl Fn(&str, &Preparation) -> io::Result<Option<Preparation>>,
    ) -> io::Result<()> {
        let list_slot =
            |entry: &Entry| Some((entry.operation.index_uid()?.to_owned(), entry.slot.clone()));
        let slots = Vec::from_iter(self.entries.lock().iter().filter_map(list_slot));
        for (index_uid, slot) in slots {
            if let Some(old) = slot.preparation.try_lock().and_then(|guard| guard.clone())
                && let Some(new) = replace(&index_uid, &old)?
            {
                *slot.preparation.lock() = Some(Arc::new(new));
            }
        }
        Ok(())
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
