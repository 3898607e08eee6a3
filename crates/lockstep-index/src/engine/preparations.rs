//! The cache of prepared tasks.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lockstep_cores::JobClass;
use lockstep_types::{Digest, IndexOperation, TaskInput};
use parking_lot::Mutex;

use super::prefixes::PrefixCache;
use crate::lock_order::LockRank;
use crate::merge::SegmentPin;
use crate::priority::AwaitedJob;
use crate::update::{MIN_BULK_INPUT_BYTES, Preparation};

/// A preparation that is neither applied nor discarded is dropped this long after it last ran.
const PREPARATION_LIFETIME: Duration = Duration::from_secs(600);

/// A batch waits in steps of this length for a preparation.
const WAIT_INTERVAL: Duration = Duration::from_millis(20);

/// A step has progress if the preparation's threads use this much CPU time in it.
const MIN_PROGRESS_CPU_TIME: Duration = Duration::from_millis(8);

/// A preparation may be without progress for this fraction of the CPU time that it has used.
const STALL_DIVISOR: u32 = 8;

/// A bulk preparation may also be without progress for as long as indexing its input at this rate takes.
const MIN_PREPARATION_BYTES_PER_SECOND: f64 = 20e6;

/// An estimate of the time that a batch takes for `input_bytes` without a preparation.
pub(super) fn estimate_duration(input_bytes: u64) -> Duration {
    Duration::from_secs_f64(input_bytes as f64 / MIN_PREPARATION_BYTES_PER_SECOND)
}

#[derive(Default)]
pub(super) struct Slot {
    /// Locked while the preparation runs.
    preparation: Mutex<Option<Arc<Preparation>>>,
    pub work: AwaitedJob,
    /// The segments that the preparation has read, until a batch takes it.
    pub pin: Mutex<Option<SegmentPin>>,
}

/// A preparation that a batch has taken.
pub(super) struct TakenPreparation {
    pub preparation: Arc<Preparation>,
    /// Keeps merges from replacing its segments until the batch holds `update_lock`.
    _pin: Option<SegmentPin>,
}

struct Entry {
    operation: IndexOperation,
    payload_hash: Digest,
    input_bytes: u64,
    active_at: Instant,
    slot: Arc<Slot>,
}

#[derive(Default)]
pub(super) struct PreparationCache {
    entries: Mutex<Vec<Entry>>,
    /// Applied preparations. They are freed in the background, because that takes milliseconds.
    used_slots: Mutex<Vec<Arc<Slot>>>,
    pub prefixes: PrefixCache,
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
        prepare: impl FnOnce(&Slot) -> io::Result<Option<Preparation>>,
    ) -> io::Result<()> {
        let mut entries = self.entries.lock();
        let position = find_entry(&entries, operation, payload_hash).unwrap_or_else(|| {
            let (operation, active_at) = (operation.clone(), Instant::now());
            entries.push(Entry {
                operation,
                payload_hash,
                input_bytes,
                active_at,
                slot: Arc::default(),
            });
            entries.len() - 1
        });
        let slot = entries[position].slot.clone();
        drop(entries);
        let _rank = LockRank::Preparation.acquire_guard();
        let _guard = queue_lock.map(Mutex::lock);
        let mut preparation = slot.preparation.lock();
        let is_needed = self.entries.lock().iter().any(|entry| Arc::ptr_eq(&entry.slot, &slot));
        if is_needed && !preparation.as_deref().is_some_and(is_valid) {
            // Frees the memory of an invalid preparation first.
            *preparation = None;
            *slot.pin.lock() = None;
            let result = prepare(&slot).inspect_err(|_| *slot.pin.lock() = None);
            *preparation = result?.map(Arc::new);
        }
        Ok(())
    }

    /// Removes the preparation of `task`. If it is still running, it gets a larger share of the cores,
    /// and the caller waits while it makes progress: repeating it would take longer, and twice the memory.
    /// `read_shared_cpu_time` reads the clocks of the pool for preparations without their own.
    pub fn take_preparation(
        &self,
        task: &TaskInput,
        read_shared_cpu_time: impl Fn() -> Duration,
    ) -> Option<TakenPreparation> {
        LockRank::Preparation.assert_wait_is_allowed();
        let mut entries = self.entries.lock();
        let position = find_entry(&entries, task.operation.as_ref()?, task.payload.as_ref()?.hash)?;
        let Entry { slot, input_bytes, .. } = entries.swap_remove(position);
        drop(entries);
        let mut stall_duration = Duration::ZERO;
        let mut max_stall_duration = if input_bytes < MIN_BULK_INPUT_BYTES {
            Duration::ZERO
        } else {
            estimate_duration(input_bytes)
        };
        let read_cpu_time = || slot.work.clocks.read_sum() + read_shared_cpu_time();
        let preparation = loop {
            if let Some(preparation) = slot.preparation.try_lock() {
                break preparation.clone();
            }
            slot.work.job.set_class(JobClass::Blocking);
            let cpu_time = read_cpu_time();
            if let Some(preparation) = slot.preparation.try_lock_for(WAIT_INTERVAL) {
                break preparation.clone();
            }
            if read_cpu_time() < cpu_time + MIN_PROGRESS_CPU_TIME {
                stall_duration += WAIT_INTERVAL;
            }
            max_stall_duration =
                max_stall_duration.max(slot.work.clocks.read_sum() / STALL_DIVISOR);
            if stall_duration > max_stall_duration {
                break None;
            }
        };
        let _pin = slot.pin.lock().take();
        self.used_slots.lock().push(slot);
        preparation.map(|preparation| TakenPreparation { preparation, _pin })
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

    pub fn discard_payload(&self, payload_hash: Digest) {
        self.discard_entries(|entry| entry.payload_hash == payload_hash);
    }

    pub fn discard_expired(&self) {
        self.discard_entries(|entry| {
            if entry.slot.preparation.is_locked() {
                entry.active_at = Instant::now();
            }
            entry.active_at.elapsed() > PREPARATION_LIFETIME
        });
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.entries.lock().is_empty()
    }

    pub fn clear(&self) {
        self.prefixes.clear();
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::mpsc;

    use lockstep_types::{ApiError, ErrorCode, VerifiedPayload};

    use super::*;

    #[test]
    fn a_batch_waits_for_a_running_preparation_only_while_it_makes_progress() {
        let operation = IndexOperation::DeleteAllDocuments { index_uid: "parts".into() };
        let payload = VerifiedPayload { hash: Digest([0; 32]), bytes: Arc::new("") };
        let task = TaskInput {
            uid: 0,
            enqueued_at: 0,
            operation: Some(operation.clone()),
            payload: Some(payload),
        };
        for cpu_time_per_read in [WAIT_INTERVAL, Duration::ZERO] {
            let (cache, read_count) = (PreparationCache::default(), Cell::new(0));
            let ((start_sender, start_receiver), (end_sender, end_receiver)) =
                (mpsc::channel(), mpsc::channel());
            let prepare = move |_: &Slot| {
                start_sender.send(()).unwrap();
                end_receiver.recv().unwrap();
                let error = ApiError::new(ErrorCode::BadRequest, "any result");
                Ok(Some(Preparation::InvalidPayload {
                    price_list_format: None,
                    rules: crate::migration::TaskRules::predict_next(None),
                    primary_key: None,
                    version_attribute: None,
                    partition: None,
                    error,
                }))
            };
            let read_cpu_time = || {
                if read_count.replace(read_count.get() + 1) == 20 {
                    end_sender.send(()).unwrap();
                }
                cpu_time_per_read * read_count.get()
            };
            std::thread::scope(|scope| {
                scope.spawn(|| {
                    cache.prepare_once(&operation, Digest([0; 32]), 1, None, |_| true, prepare)
                });
                start_receiver.recv().unwrap();
                let preparation = cache.take_preparation(&task, read_cpu_time);
                end_sender.send(()).ok();
                assert_eq!(preparation.is_some(), !cpu_time_per_read.is_zero());
            });
        }
    }
}
