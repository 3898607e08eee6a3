//! Holds the preparation of one upload whose bytes are arriving, until its task takes it.
//!
//! It pins no segment, and between two steps it has no core.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use lockstep_cores::{Job, JobClass};
use lockstep_types::{
    IndexOperation, MemoryReservation, PrefixStatus, SharedBytes, UploadPrefix, VerifiedPayload,
};
use parking_lot::Mutex;

use crate::lock_order::{LockRank, RankedMutex};
use crate::parallel::map_in_parallel;
use crate::priority::{RankedPool, create_foreground_pool};
use crate::storage::FileStore;
use crate::update::PreparedPrefix;

/// A task waits for a running step only if its payload begins with the same bytes, up to this many.
const HEAD_BYTES: usize = 64 << 10;

/// Bytes that one thread compares at a time.
const COMPARED_CHUNK_BYTES: usize = 4 << 20;

struct PrefixState {
    prepared: PreparedPrefix,
    /// The input of the last step.
    bytes: SharedBytes,
    reservations: Vec<MemoryReservation>,
}

pub(super) struct PrefixSlot {
    upload_id: u128,
    operation: IndexOperation,
    head: Vec<u8>,
    job: Job,
    pool: RankedPool,
    /// Locked while a step runs.
    state: RankedMutex<Option<PrefixState>>,
}

impl PrefixSlot {
    pub fn run_step(
        &self,
        files: &FileStore,
        (bytes, new_reservations): (&SharedBytes, [MemoryReservation; 2]),
        class: JobClass,
    ) -> io::Result<PrefixStatus> {
        let mut state = self.state.lock();
        let Some(PrefixState { prepared, mut reservations, .. }) = state.take() else {
            return Ok(PrefixStatus::Ended);
        };
        reservations.extend(new_reservations);
        self.job.set_class(class);
        let extended = self.pool.install(|| self.job.run(|| prepared.extend(files, bytes)))?;
        *state =
            extended.map(|prepared| PrefixState { prepared, bytes: bytes.clone(), reservations });
        Ok(if state.is_some() { PrefixStatus::Extended } else { PrefixStatus::Ended })
    }
}

#[derive(Default)]
pub(super) struct PrefixCache(Mutex<Option<Arc<PrefixSlot>>>);

impl PrefixCache {
    /// Returns the slot of an upload, or else the result of its step. The first step creates the slot
    /// with `begin`, which runs under the lock, so that no slot has a version from before a `clear`.
    pub fn find_slot(
        &self,
        prefix: &UploadPrefix,
        thread_count: usize,
        begin: impl FnOnce() -> Option<PreparedPrefix>,
    ) -> io::Result<Result<Arc<PrefixSlot>, PrefixStatus>> {
        let mut current = self.0.lock();
        match &*current {
            Some(slot) if slot.upload_id == prefix.upload_id => return Ok(Ok(slot.clone())),
            _ if prefix.previous_bytes > 0 => return Ok(Err(PrefixStatus::Ended)),
            Some(_) => return Ok(Err(PrefixStatus::Busy)),
            None => {}
        }
        let Some(prepared) = begin() else { return Ok(Err(PrefixStatus::Ended)) };
        let (bytes, head) = (prefix.bytes.clone(), (*prefix.bytes).as_ref());
        let slot = PrefixSlot {
            upload_id: prefix.upload_id,
            operation: prefix.operation.clone(),
            head: head[..head.len().min(HEAD_BYTES)].to_vec(),
            job: Job::new(JobClass::Deferrable),
            pool: create_foreground_pool("index-prepare", thread_count)?,
            state: RankedMutex::new(LockRank::Prefix),
        };
        *slot.state.lock() = Some(PrefixState { prepared, bytes, reservations: Vec::new() });
        Ok(Ok(current.insert(Arc::new(slot)).clone()))
    }

    /// Removes the prefix, after its running step, if `payload` begins with all of its bytes.
    pub fn take_prefix(
        &self,
        operation: &IndexOperation,
        payload: &VerifiedPayload,
    ) -> Option<PreparedPrefix> {
        let (bytes, slot) = ((*payload.bytes).as_ref(), self.0.lock().clone()?);
        (slot.operation == *operation && bytes.starts_with(&slot.head)).then_some(())?;
        slot.job.set_class(JobClass::Awaited);
        let mut state = slot.state.lock();
        let prefix = (*state.as_ref()?.bytes).as_ref();
        slot.pool.install(|| slot.job.run(|| has_prefix(bytes, prefix))).then_some(())?;
        self.0.lock().take_if(|current| Arc::ptr_eq(current, &slot))?;
        state.take().map(|state| state.prepared)
    }

    pub fn discard_prefix(&self, upload_id: u128) {
        // The binding frees the slot after the lock is released.
        let _slot = self.0.lock().take_if(|slot| slot.upload_id == upload_id);
    }

    pub fn clear(&self) {
        let _slot = self.0.lock().take();
    }
}

fn has_prefix(bytes: &[u8], prefix: &[u8]) -> bool {
    let pairs = bytes.chunks(COMPARED_CHUNK_BYTES).zip(prefix.chunks(COMPARED_CHUNK_BYTES));
    let compare = |(left, right): (&[u8], &[u8])| Ok::<_, Infallible>(left.starts_with(right));
    let Ok(results) = map_in_parallel(pairs.collect(), compare);
    bytes.len() >= prefix.len() && !results.contains(&false)
}
