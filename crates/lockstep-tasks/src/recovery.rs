//! Edits of the state for disaster recovery. They run outside the log, on the state from which a
//! new cluster is founded.

use std::collections::BTreeSet;
use std::ops::Range;

use lockstep_types::{AppliedPosition, BatchUid, TaskUid, TimestampMicros};

use crate::{TaskState, TaskStatus};

impl TaskState {
    /// The uids that disaster recoveries skipped, because lost tasks may have had them.
    pub fn skipped_task_uids(&self) -> &[Range<TaskUid>] {
        &self.header.skipped_task_uids
    }

    /// The uid that the next registered task gets.
    pub fn next_task_uid(&self) -> TaskUid {
        self.header.next_task_uid
    }

    /// Forgets the old members, and releases the finished batches up to `checkpoint`.
    pub fn reset_retention(&mut self, checkpoint: Option<BatchUid>) {
        self.header.retention.members.clear();
        let request_ids = Vec::from_iter(self.queued_writes().map(|write| write.request_id));
        self.write_queue.close_writes(&request_ids);
        self.set_voters(Vec::new(), None);
        self.release_batches(checkpoint);
    }

    /// Batches every remaining task, then continues the numbering at `next_task_uid`.
    pub fn skip_task_uids(
        &mut self,
        next_task_uid: TaskUid,
        timestamp: TimestampMicros,
        engine_version: u32,
    ) {
        let log_index = self.get_last_referenced_position().index;
        while self.has_unbatched_tasks() {
            self.start_batch(log_index, timestamp, engine_version);
        }
        let header = &mut self.header;
        assert!(next_task_uid > header.next_task_uid, "task uids never decrease");
        let adjacent_gap = header.skipped_task_uids.pop_if(|gap| gap.end == header.next_task_uid);
        let first_uid = adjacent_gap.map_or(header.next_task_uid, |gap| gap.start);
        header.skipped_task_uids.push(first_uid..next_task_uid);
        header.next_task_uid = next_task_uid;
        header.next_unbatched_task_uid = next_task_uid;
    }

    /// Fails the retained tasks `uids`, whose payloads are lost. The outcomes of later tasks may
    /// change, so their batches become unfinished again.
    pub fn fail_tasks_without_payload(&mut self, uids: &BTreeSet<TaskUid>) {
        let Some(&first_uid) = uids.first() else { return };
        for uid in uids {
            let task = self.replay_tasks.get_mut(uid).expect("`uids` are retained");
            task.is_failed_by_operator |= task.operation.take().is_some();
            if let Some(payload) = task.payload.take() {
                self.release_payload(payload);
            }
        }
        while let Some(position) = self.header.last_finished_position
            && position.task_uid >= first_uid
        {
            self.reopen_last_finished_batch(position.batch_uid);
        }
    }

    fn reopen_last_finished_batch(&mut self, uid: BatchUid) {
        let batch = self.replay_batches.get_mut(&uid).expect("the batch has a retained task");
        batch.digest = None;
        for task_uid in batch.first_task_uid..=batch.last_task_uid {
            self.tasks.update(task_uid, |task| {
                (task.status, task.error, task.finished_at) = (TaskStatus::Processing, None, None);
            });
        }
        let previous = self.replay_batches.range(..uid).next_back().and_then(|(_, batch)| {
            Some(AppliedPosition {
                batch_uid: batch.uid,
                task_uid: batch.last_task_uid,
                digest: batch.digest?,
            })
        });
        self.header.last_finished_position = previous.or(self.header.retention.floor);
    }
}
