//! The leader admits preparations by the size of their input, so that every replica runs the same ones
//! at the same time, in bounded memory (journal/preparation-admission.md).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lockstep_payload::UploadDescriptor;
use lockstep_runtime::Priority;
use lockstep_types::{IndexOperation, MIN_BULK_INPUT_BYTES, PayloadRef, ShardId, VerifiedPayload};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::{MIN_LARGE_TASK_BYTES, Preparer};

/// The heap of a preparation whose rows are as short as 20 bytes.
const MAX_HEAP_BYTES_PER_INPUT_BYTE: u64 = 32;

/// The smallest input of each queue but the first.
const MIN_QUEUE_INPUT_BYTES: [u64; 3] = [1 << 20, MIN_LARGE_TASK_BYTES, MIN_BULK_INPUT_BYTES];

/// The longest wait for each step of the estimate of a settings change, so that a slow leader does not
/// delay it.
const ESTIMATE_TIMEOUT: Duration = Duration::from_millis(250);

/// A preparation waits only for those of its own queue, so a short one never waits for a long one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Queue {
    /// With the number of `MIN_QUEUE_INPUT_BYTES` that the input reaches.
    SizeClass(usize),
    /// It can take minutes.
    BulkReindex,
}

impl Queue {
    fn select(operation: &IndexOperation, input_bytes: u64) -> Self {
        match (operation, input_bytes) {
            (IndexOperation::UpdateSettings { .. }, MIN_BULK_INPUT_BYTES..) => Self::BulkReindex,
            _ => Self::SizeClass(MIN_QUEUE_INPUT_BYTES.partition_point(|min| *min <= input_bytes)),
        }
    }
}

/// Each shard has its own queues, which are served in order of arrival.
pub(super) struct PreparationQueues {
    /// The input that the preparations of one queue have together. A larger one runs alone.
    pub capacity_bytes: u64,
    semaphores: Mutex<BTreeMap<(ShardId, Queue), Arc<Semaphore>>>,
}

/// Dropping it admits the next preparations.
pub(crate) struct PreparationPermit {
    _permits: Vec<OwnedSemaphorePermit>,
}

impl PreparationQueues {
    /// The queues below `MIN_BULK_INPUT_BYTES` divide `memory_budget_bytes` equally.
    pub fn new(memory_budget_bytes: u64) -> Self {
        let heap_bytes = memory_budget_bytes / MIN_QUEUE_INPUT_BYTES.len() as u64;
        let capacity_bytes = MIN_BULK_INPUT_BYTES.min(heap_bytes / MAX_HEAP_BYTES_PER_INPUT_BYTE);
        Self { capacity_bytes, semaphores: Mutex::default() }
    }

    /// Acquires the `shards` in ascending order, so that no two preparations wait for each other.
    async fn acquire_permit(
        &self,
        shards: BTreeSet<ShardId>,
        operation: &IndexOperation,
        input_bytes: u64,
    ) -> PreparationPermit {
        let queue = Queue::select(operation, input_bytes);
        let create_semaphore = || Arc::new(Semaphore::new(self.capacity_bytes as usize));
        let mut permits = Vec::new();
        for shard in shards {
            let semaphore = self
                .semaphores
                .lock()
                .entry((shard, queue))
                .or_insert_with(create_semaphore)
                .clone();
            let permit = semaphore.acquire_many_owned(input_bytes.min(self.capacity_bytes) as u32);
            permits.push(permit.await.expect("the semaphore is never closed"));
        }
        PreparationPermit { _permits: permits }
    }
}

impl Preparer {
    /// Waits until the replicas may prepare `operation`, whose `upload` is stored as `payload`.
    pub(super) async fn admit_preparation(
        &self,
        operation: &IndexOperation,
        upload: &UploadDescriptor,
        payload: PayloadRef,
    ) -> PreparationPermit {
        let input_bytes = match operation {
            IndexOperation::UpdateSettings { .. } => {
                self.estimate_settings_bytes(operation, upload, payload).await.unwrap_or(u64::MAX)
            }
            _ => self.estimate_write_bytes(operation, upload),
        };
        let shards = (self.context.consensus).read_state(|state| match state.is_sharded() {
            true => state.list_operation_shards(operation, None),
            false => BTreeSet::from([lockstep_tasks::FIRST_SHARD]),
        });
        self.queues.acquire_permit(shards, operation, input_bytes).await
    }

    /// Reads no staged payload: its rows count by their size.
    pub(super) fn estimate_write_bytes(
        &self,
        operation: &IndexOperation,
        upload: &UploadDescriptor,
    ) -> u64 {
        let content = (upload.get_inline_content())
            .unwrap_or_else(|| VerifiedPayload { hash: upload.hash, bytes: Arc::new([]) });
        // It takes microseconds, and the blocking pool may be occupied by a slow disk.
        let estimate = || self.context.engine.estimate_task_bytes(operation, &content);
        let input_bytes = std::panic::catch_unwind(std::panic::AssertUnwindSafe(estimate));
        input_bytes.unwrap_or(u64::MAX).max(upload.size_bytes)
    }

    /// The input of a settings change is its whole index, but only if it reindexes.
    async fn estimate_settings_bytes(
        &self,
        operation: &IndexOperation,
        upload: &UploadDescriptor,
        payload: PayloadRef,
    ) -> Option<u64> {
        timeout(ESTIMATE_TIMEOUT, self.wait_for_registered_tasks()).await.ok();
        let estimate = async {
            let content = match upload.get_inline_content() {
                Some(content) => content,
                None => self.read_payload(payload).await.ok()?,
            };
            let operation = operation.clone();
            let estimate = self.context.call_engine(Priority::Foreground, move |engine| {
                Ok(engine.estimate_task_bytes(&operation, &content))
            });
            estimate.await.ok()
        };
        timeout(ESTIMATE_TIMEOUT, estimate).await.ok()?
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn a_preparation_waits_only_for_its_own_queue_on_its_own_shards() {
        let index_uid = String::from("parts");
        let write = IndexOperation::DeleteAllDocuments { index_uid: index_uid.clone() };
        let settings = IndexOperation::UpdateSettings { index_uid, allow_index_creation: true };
        let (queues, mut permits) = (PreparationQueues::new(3 << 30), Vec::new());
        for (shards, operation, input_bytes, expected) in [
            (&[1][..], &write, 300 * MIB, true),
            (&[1], &write, 32 * MIB, false),
            (&[0, 1], &write, 32 * MIB, false),
            (&[0, 2], &write, 32 * MIB, true),
            (&[1], &settings, u64::MAX, true),
            (&[1], &settings, 32 * MIB, false),
            (&[1], &write, 20 * MIB, true),
            (&[1], &write, 20 * MIB, false),
            (&[1], &settings, 12 * MIB, true),
            (&[1], &write, 8 * MIB, false),
            (&[1], &write, 7 * MIB, true),
            (&[1], &settings, 100, true),
        ] {
            let permit =
                queues.acquire_permit(shards.iter().copied().collect(), operation, input_bytes);
            let permit = permit.now_or_never();
            assert_eq!(permit.is_some(), expected, "{input_bytes} bytes on shards {shards:?}");
            permits.extend(permit);
        }
    }

    #[test]
    fn the_number_of_medium_preparations_follows_the_memory_budget() {
        let write = IndexOperation::DeleteAllDocuments { index_uid: "parts".into() };
        for (budget_bytes, expected) in
            [(16 * MIB, 1), (512 * MIB, 2), (3 << 30, 16), (1 << 40, 16)]
        {
            let queues = PreparationQueues::new(budget_bytes);
            let acquire = || queues.acquire_permit([0].into(), &write, 2 * MIB).now_or_never();
            assert_eq!(Vec::from_iter(std::iter::from_fn(acquire).take(20)).len(), expected);
        }
    }
}
