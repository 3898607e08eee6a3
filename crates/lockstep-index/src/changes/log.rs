//! The chunks of the change log, and their retention.

use std::sync::Arc;

use arc_swap::ArcSwap;
use lockstep_types::{
    AppliedPosition, BatchInput, IndexOperation, TaskOutcome, TaskUid, TimestampMicros,
};
use serde::{Deserialize, Serialize};

use super::record::{BatchMark, Header, RunHeader, append_record, compute_checksum};
use super::run::ChangedIds;
use crate::storage::{FileStore, Section};

/// A chunk is dropped this long after its last task.
const RETENTION_MICROS: TimestampMicros = 24 * 3600 * 1_000_000;

/// Chunks are concatenated up to this size and time span. A read scans its first chunk.
const MAX_MERGED_BYTES: usize = 128 << 10;
const MAX_MERGED_MICROS: TimestampMicros = 3600 * 1_000_000;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ChunkMetadata {
    pub(super) last_mark: BatchMark,
    first_time: TimestampMicros,
    last_time: TimestampMicros,
}

/// The records of whole batches.
pub(super) struct Chunk {
    pub metadata: ChunkMetadata,
    /// It is replaced only by the mapped copy of the same bytes.
    pub section: ArcSwap<Section>,
    byte_count: usize,
}

impl Chunk {
    fn new(metadata: ChunkMetadata, section: Arc<Section>) -> Arc<Self> {
        Arc::new(Self { metadata, byte_count: section.bytes.len(), section: section.into() })
    }
}

/// The manifest's record of a log. `SectionId` refers to a chunk's section.
#[derive(Serialize, Deserialize)]
pub(crate) struct ChangeLogRecord<SectionId> {
    floor: Option<BatchMark>,
    last_move_uid: Option<TaskUid>,
    chunks: Vec<(ChunkMetadata, SectionId)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChangeLogStats {
    pub byte_count: u64,
    /// The changes of this task and of all later ones are retained.
    pub first_task_uid: TaskUid,
}

/// The retained changes of one version. A copy takes constant time.
#[derive(Clone, Default)]
pub struct ChangeLog {
    /// The last batch whose changes are not retained.
    pub(super) floor: Option<BatchMark>,
    /// The last task that deleted, renamed or swapped an index.
    last_move_uid: Option<TaskUid>,
    pub(super) chunks: imbl::Vector<Arc<Chunk>>,
    byte_count: u64,
    /// The ids of the tasks in the current batch, ascending.
    pending_tasks: Vec<(TaskUid, ChangedIds)>,
}

/// Lists the indexes of which `operation` may replace any document without naming it.
fn list_reset_indexes(operation: &IndexOperation) -> Vec<&str> {
    match operation {
        _ if operation.index_uid() == Some(lockstep_types::RULES_INDEX_UID) => Vec::new(),
        IndexOperation::UpdateIndex { index_uid, new_index_uid: Some(new_uid), .. }
            if new_uid == index_uid =>
        {
            Vec::new()
        }
        IndexOperation::UpdateIndex { new_index_uid: Some(_), .. }
        | IndexOperation::DeleteIndex { .. }
        | IndexOperation::SwapIndexes { .. }
        | IndexOperation::DeleteAllDocuments { .. } => operation.list_index_uids(),
        _ => Vec::new(),
    }
}

impl ChangeLog {
    /// A log that lacks the changes up to `position`.
    pub(crate) fn begin_after(position: AppliedPosition) -> Self {
        Self { floor: Some(BatchMark::from_position(position)), ..Self::default() }
    }

    pub fn get_stats(&self) -> ChangeLogStats {
        let first_task_uid = self.floor.map_or(0, |floor| floor.task_uid + 1);
        ChangeLogStats { byte_count: self.byte_count, first_task_uid }
    }

    /// Whether an index uid may have named an index on other shards since the task `first_uid`.
    pub fn has_moves_since(&self, first_uid: TaskUid) -> bool {
        self.last_move_uid >= Some(first_uid)
    }

    pub(crate) fn add_pending_task(&mut self, uid: TaskUid, ids: ChangedIds) {
        if !ids.is_empty() {
            let position = self.pending_tasks.partition_point(|(other_uid, _)| *other_uid < uid);
            self.pending_tasks.insert(position, (uid, ids));
        }
    }

    /// Records the tasks of `batch` that have succeeded. Then it drops the oldest chunks, as long as
    /// they have expired or the others have `max_bytes`.
    pub(crate) fn record_batch(
        &mut self,
        files: &FileStore,
        (batch, outcomes, position): (&BatchInput, &[TaskOutcome], AppliedPosition),
        max_bytes: u64,
    ) {
        let pending_tasks = std::mem::take(&mut self.pending_tasks);
        let runs = pending_tasks.iter().flat_map(|(_, ids)| ids.iterate_runs());
        let mut bytes =
            Vec::with_capacity(runs.map(|it| it.0.bytes.len() + 64).sum::<usize>() + 64);
        for (task, _) in batch.tasks.iter().zip(outcomes).filter(|(_, it)| it.error.is_none()) {
            let (Some(operation), task_uid) = (&task.operation, task.uid) else { continue };
            for (index_uid, key) in list_reset_indexes(operation).into_iter().zip(0..) {
                append_record(&mut bytes, Header::Reset { task_uid, index_uid, key }, &[]);
                if operation.changes_index_list() {
                    self.last_move_uid = Some(task_uid);
                }
            }
            if let Ok(index) = pending_tasks.binary_search_by_key(&task_uid, |(uid, _)| *uid) {
                let index_uid = operation.index_uid().expect("the task has changed documents");
                append_runs(&mut bytes, task_uid, index_uid, &pending_tasks[index].1);
            }
        }
        let enqueued_at = batch.tasks.last().map_or(0, |task| task.enqueued_at);
        let last_mark = BatchMark { enqueued_at, ..BatchMark::from_position(position) };
        append_record(&mut bytes, Header::Mark(last_mark), &[]);
        // A task that `restore-index` repeats has an earlier time than its predecessor.
        let time = enqueued_at.max(self.chunks.back().map_or(0, |it| it.metadata.last_time));
        self.byte_count += bytes.len() as u64;
        self.push_chunk(
            files,
            ChunkMetadata { last_mark, first_time: time, last_time: time },
            bytes,
        );

        while let Some(oldest) = self.chunks.front()
            && self.chunks.len() > 1
            && (self.byte_count - oldest.byte_count as u64 >= max_bytes
                || time - oldest.metadata.last_time > RETENTION_MICROS)
        {
            self.byte_count -= oldest.byte_count as u64;
            self.floor = Some(oldest.metadata.last_mark);
            self.chunks.pop_front();
        }
    }

    /// Absorbs the last chunks that are not much larger, so each byte is copied a few times.
    fn push_chunk(&mut self, files: &FileStore, mut metadata: ChunkMetadata, mut bytes: Vec<u8>) {
        let (mut byte_count, mut sections) = (bytes.len(), Vec::new());
        while let Some(last) = self.chunks.back()
            && last.byte_count <= 2 * byte_count
            && last.byte_count + byte_count <= MAX_MERGED_BYTES
            && metadata.last_time - last.metadata.first_time <= MAX_MERGED_MICROS
        {
            byte_count += last.byte_count;
            metadata.first_time = last.metadata.first_time;
            sections.push(last.section.load_full());
            self.chunks.pop_back();
        }
        if !sections.is_empty() {
            let parts = sections.iter().rev().map(|section| &section.bytes[..]);
            bytes = Vec::from_iter(parts.chain([&bytes[..]])).concat();
        }
        self.chunks.push_back(Chunk::new(metadata, Section::from_reserved_heap(files, bytes)));
    }

    /// Frees the heap sections that a checkpoint has written to a pack, in every version. No other
    /// checkpoint may be in progress.
    pub(crate) fn map_relocated_sections(&self) {
        for chunk in &self.chunks {
            if let Some(section) = chunk.section.load().map_relocated() {
                chunk.section.store(section);
            }
        }
    }

    pub(crate) fn encode_record<SectionId>(
        &self,
        mut encode_section: impl FnMut(&Arc<Section>) -> SectionId,
    ) -> ChangeLogRecord<SectionId> {
        let chunks = self.chunks.iter().map(|it| (it.metadata, encode_section(&it.section.load())));
        let Self { floor, last_move_uid, .. } = *self;
        ChangeLogRecord { floor, last_move_uid, chunks: chunks.collect() }
    }

    pub(crate) fn open_record<SectionId>(
        ChangeLogRecord { floor, last_move_uid, chunks }: ChangeLogRecord<SectionId>,
        get_section: impl Fn(SectionId) -> Arc<Section>,
    ) -> Self {
        let chunks = chunks.into_iter().map(|(metadata, id)| Chunk::new(metadata, get_section(id)));
        let chunks = imbl::Vector::from_iter(chunks);
        let byte_count = chunks.iter().map(|chunk| chunk.byte_count as u64).sum();
        Self { floor, last_move_uid, chunks, byte_count, pending_tasks: Vec::new() }
    }
}

fn append_runs(output: &mut Vec<u8>, task_uid: TaskUid, index_uid: &str, ids: &ChangedIds) {
    for (entries, is_subtracted) in ids.iterate_runs() {
        let run = RunHeader {
            is_subtracted,
            first_key: entries.first_key,
            last_key: entries.last_key,
            byte_count: entries.bytes.len(),
            checksum: compute_checksum(&entries.bytes),
        };
        append_record(output, Header::Run { task_uid, index_uid, run }, &entries.bytes);
    }
}
