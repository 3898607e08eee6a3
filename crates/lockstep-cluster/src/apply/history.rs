//! Which tasks this node has ever applied, in this process or an earlier one. `fence` needs that,
//! because a restart forgets the batches after the checkpoint, although searches have shown them.

use lockstep_runtime::Runtime;
use lockstep_types::TaskUid;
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

/// All methods but `new` block.
pub(crate) struct ApplyHistory {
    record: BootRecord,
    /// `None` until the record has been read.
    counts: Mutex<Option<TaskCounts>>,
}

impl ApplyHistory {
    pub fn new(config: &ClusterConfig, runtime: &Runtime) -> Self {
        let path = config.data_directory.join("tasks").join("applied");
        Self { record: BootRecord::new(runtime, path), counts: Mutex::default() }
    }

    fn lock_counts(&self) -> MappedMutexGuard<'_, TaskCounts> {
        let read_counts = || match self.record.read_value::<TaskCounts>() {
            Some(counts) => TaskCounts { applied_before_start: counts.applied, ..counts },
            None => TaskCounts { applied: 0, unrecorded: u64::MAX, applied_before_start: 0 },
        };
        MutexGuard::map(self.counts.lock(), |counts| counts.get_or_insert_with(read_counts))
    }

    /// Call it before a peer or a search can see the result of `task_uid`.
    pub fn record_applied_task(&self, task_uid: TaskUid) {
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
    /// exhausted its attempts at a batch, which is then taken to have failed before a reboot too.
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
