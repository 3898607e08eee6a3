//! The finished tasks of one aligned range of uids, compressed. A chunk has the same form in memory
//! and on disk, so a start decodes no task.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use lockstep_types::encoding::{decode_tagged, encode_tagged};
use lockstep_types::{BatchUid, TaskUid};
use serde::{Deserialize, Serialize};

use super::postings::{Terms, get_terms};
use super::task::Task;
use crate::slab::Slab;
use crate::table::{compress_value, decompress_value};

/// A uid's offset in its chunk is its low byte.
pub(super) const CHUNK_UID_COUNT: u64 = 256;

pub(super) fn get_first_chunk_uid(uid: TaskUid) -> TaskUid {
    uid - uid % CHUNK_UID_COUNT
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TaskChunk {
    /// The offsets of the tasks that are not deleted. Deleting a task changes only this field.
    offsets: Bytes,
    stored_task_count: usize,
    first_batch_uid: BatchUid,
    /// Each task's batch uid less `first_batch_uid`, by offset.
    batch_offsets: Bytes,
    /// Compressed: each combination of terms, with the offsets of its tasks.
    terms: Bytes,
    /// Compressed [`ChunkTasks`].
    tasks: Bytes,
}

/// The tasks of a chunk, by offset. The fields that differ in every task are taken out of them, so
/// that the rest compresses to almost nothing.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ChunkTasks {
    /// Encoded, without uid, batch uid and timestamps.
    tasks: Vec<Bytes>,
    /// The enqueue, start and finish times, each less the previous task's.
    time_deltas: [Vec<u64>; 3],
}

impl ChunkTasks {
    fn new(tasks: &[Task]) -> Self {
        let (mut chunk, mut previous_times) = (Self::default(), [0; 3]);
        for task in tasks {
            let (offset, mut task) = (usize::from(task.uid as u8), task.clone());
            let times = [Some(task.enqueued_at), task.started_at.take(), task.finished_at.take()];
            for (column, deltas) in chunk.time_deltas.iter_mut().enumerate() {
                let time = times[column].expect("a finished task has every timestamp");
                deltas.resize(offset, 0);
                deltas
                    .push(time.wrapping_sub(std::mem::replace(&mut previous_times[column], time)));
            }
            chunk.tasks.resize(offset, Bytes::new());
            chunk.tasks.push(
                encode_tagged(&Task { uid: 0, batch_uid: None, enqueued_at: 0, ..task }).into(),
            );
        }
        chunk
    }

    /// `chunk` is the one that was decompressed.
    pub fn decode_task(&self, chunk: &TaskChunk, uid: TaskUid) -> Task {
        let offset = usize::from(uid as u8);
        let [enqueued_at, started_at, finished_at] = self.time_deltas.each_ref().map(|deltas| {
            deltas[..=offset].iter().fold(0, |time: u64, delta| time.wrapping_add(*delta))
        });
        Task {
            uid,
            batch_uid: Some(chunk.get_batch_uid(uid)),
            enqueued_at,
            started_at: Some(started_at),
            finished_at: Some(finished_at),
            ..decode_tagged(&self.tasks[offset]).expect("the record's checksum was verified")
        }
    }
}

/// The chunk that was decompressed last. Its key is the compressed content, so it is never stale.
#[derive(Clone, Default)]
pub(super) struct ChunkCache(Arc<Mutex<Option<CachedChunk>>>);

struct CachedChunk {
    /// A copy, which keeps no slab allocated.
    compressed: Vec<u8>,
    tasks: Arc<ChunkTasks>,
}

impl ChunkCache {
    pub fn read_tasks(&self, chunk: &TaskChunk) -> Arc<ChunkTasks> {
        let lock_cache = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(cached) = lock_cache().as_ref().filter(|it| it.compressed == chunk.tasks) {
            return cached.tasks.clone();
        }
        let tasks = Arc::new(chunk.decompress_tasks());
        *lock_cache() =
            Some(CachedChunk { compressed: chunk.tasks.to_vec(), tasks: tasks.clone() });
        tasks
    }
}

impl fmt::Debug for ChunkCache {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ChunkCache")
    }
}

impl TaskChunk {
    /// `tasks` are at least one, ascending, finished, and in the range of one chunk.
    pub(super) fn new(tasks: &[Task], slab: &mut Slab) -> Self {
        let get_batch_uid = |task: &Task| task.batch_uid.expect("a finished task has a batch");
        let first_batch_uid = get_batch_uid(&tasks[0]);
        let mut batch_offsets = vec![0; CHUNK_UID_COUNT as usize];
        let mut terms = BTreeMap::<Terms, Vec<u8>>::new();
        for task in tasks {
            assert!(task.status.is_finished(), "task {} is archived unfinished", task.uid);
            let offset = task.uid as u8;
            batch_offsets[usize::from(offset)] =
                (get_batch_uid(task) - first_batch_uid).try_into().expect("no batch is empty");
            terms.entry(get_terms(task)).or_default().push(offset);
        }
        Self {
            offsets: slab.copy_bytes(&Vec::from_iter(tasks.iter().map(|task| task.uid as u8))),
            stored_task_count: tasks.len(),
            first_batch_uid,
            batch_offsets: slab.copy_bytes(&batch_offsets),
            terms: compress_value(&Vec::from_iter(terms), slab),
            tasks: compress_value(&ChunkTasks::new(tasks), slab),
        }
    }

    pub(super) fn list_uids(&self, first_uid: TaskUid) -> impl Iterator<Item = TaskUid> {
        self.offsets.iter().map(move |offset| first_uid + u64::from(*offset))
    }

    /// Returns whether any task remains. `uids` are in this chunk's range.
    pub(super) fn remove_tasks(&mut self, uids: &[TaskUid]) -> bool {
        let mut is_removed = [false; CHUNK_UID_COUNT as usize];
        uids.iter().for_each(|uid| is_removed[usize::from(*uid as u8)] = true);
        let offsets = self.offsets.iter().copied();
        self.offsets = offsets.filter(|offset| !is_removed[usize::from(*offset)]).collect();
        !self.offsets.is_empty()
    }

    /// Whether deleted tasks take most of the chunk.
    pub(super) fn is_sparse(&self) -> bool {
        self.offsets.len() * 2 < self.stored_task_count
    }

    pub(super) fn get_batch_uid(&self, uid: TaskUid) -> BatchUid {
        self.first_batch_uid + u64::from(self.batch_offsets[usize::from(uid as u8)])
    }

    /// Includes deleted tasks.
    pub(super) fn decompress_terms(&self) -> Vec<(Terms, Vec<u8>)> {
        decompress_value(&self.terms)
    }

    pub(super) fn decompress_tasks(&self) -> ChunkTasks {
        decompress_value(&self.tasks)
    }
}
