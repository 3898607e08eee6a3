//! Which tasks this node has ever applied, in this process or an earlier one. `fence` needs that,
//! because a restart forgets the batches after the checkpoint, although searches have shown them.

use std::time::Duration;

use lockstep_runtime::Runtime;
use lockstep_types::{BatchUid, TaskUid};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

use super::fence::TaskExposure;
use crate::ClusterConfig;
use crate::boot_record::BootRecord;

#[derive(Serialize, Deserialize)]
struct TaskCounts {
    /// The tasks that some process is known to have applied.
    applied: u64,
    /// The tasks that a process without a record may have applied.
    unrecorded: u64,
    /// The value of `applied` when this process started.
    #[serde(skip)]
    applied_before_start: u64,
}

/// The methods that take a task uid or a task count block.
pub(crate) struct ApplyHistory {
    record: BootRecord,
    /// Whether the marker showed at the start that the data directory is not an older copy.
    is_disk_verified: bool,
    /// The unfinished batch that has not succeeded yet, with the boot time of its first attempt.
    first_attempt: Mutex<Option<(BatchUid, Duration)>>,
    /// `None` until the record has been read.
    counts: Mutex<Option<TaskCounts>>,
}

impl ApplyHistory {
    pub fn new(config: &ClusterConfig, runtime: &Runtime, is_disk_verified: bool) -> Self {
        let path = config.data_directory.join("tasks").join("applied");
        let (first_attempt, counts) = Default::default();
        Self { record: BootRecord::new(runtime, path), is_disk_verified, first_attempt, counts }
    }

    pub(super) fn record_attempt(&self, batch_uid: BatchUid, now: Duration) {
        let mut first_attempt = self.first_attempt.lock();
        first_attempt.take_if(|(uid, _)| *uid != batch_uid);
        first_attempt.get_or_insert((batch_uid, now));
    }

    /// Returns `None` if this process has not attempted `batch_uid`, or has applied it since.
    pub(super) fn get_first_attempt_time(&self, batch_uid: BatchUid) -> Option<Duration> {
        self.first_attempt.lock().filter(|(uid, _)| *uid == batch_uid).map(|(_, time)| time)
    }

    fn lock_counts(&self) -> MappedMutexGuard<'_, TaskCounts> {
        let read_counts = || match self.record.read_value::<TaskCounts>() {
            Some(counts) if self.is_disk_verified => {
                TaskCounts { applied_before_start: counts.applied, ..counts }
            }
            _ => TaskCounts { applied: 0, unrecorded: u64::MAX, applied_before_start: 0 },
        };
        MutexGuard::map(self.counts.lock(), |counts| counts.get_or_insert_with(read_counts))
    }

    /// Call it before a peer or a search can see the result of `task_uid`.
    pub fn record_applied_task(&self, task_uid: TaskUid) {
        *self.first_attempt.lock() = None;
        let mut counts = self.lock_counts();
        if task_uid >= counts.applied {
            counts.applied = task_uid + 1;
            self.record.write_value(&*counts);
        }
    }

    /// Records that the cluster had at most `task_count` tasks when this process started.
    pub fn limit_unrecorded_tasks(&self, task_count: u64) {
        let mut counts = self.lock_counts();
        if task_count < counts.unrecorded {
            counts.unrecorded = task_count;
            self.record.write_value(&*counts);
        }
    }

    /// For a task that this process has not confirmed. `is_stopped` tells that the applier has
    /// exhausted its attempts or its timeout for a batch, which is then taken to have failed before
    /// a reboot too.
    pub(super) fn get_exposure(&self, task_uid: TaskUid, is_stopped: bool) -> TaskExposure {
        let counts = self.lock_counts();
        let is_applied = task_uid < counts.applied;
        let is_unrecorded = task_uid < counts.unrecorded && (is_applied || !is_stopped);
        if task_uid < counts.applied_before_start || is_unrecorded {
            TaskExposure::Unknown
        } else if is_applied {
            TaskExposure::Unconfirmed
        } else {
            TaskExposure::NeverApplied
        }
    }
}
