//! Makes the restores of a cluster's shards, which are separate commands, end with the same task.
//!
//! The end of a backup moves while its cluster runs. So each command records its last task in the
//! backup, and one without `--until-task` is refused if it would not match the shards before it.

use std::collections::BTreeSet;

use lockstep_types::{ShardId, TaskUid};
use serde::{Deserialize, Serialize};

use super::BackupError;
use super::catalog::LAST_RESTORE_NAME;
use super::restore_plan::RestorePlan;

#[derive(Serialize, Deserialize)]
struct LastRestore {
    last_task_uid: TaskUid,
    restored_shards: BTreeSet<ShardId>,
}

impl RestorePlan {
    /// Returns the record that includes this restore of `shard`, or `None` without shards.
    fn continue_last_restore(&self, shard: ShardId) -> Result<Option<LastRestore>, BackupError> {
        let decided_uid = self.state.get_last_decided_task_uid();
        let Some(last_task_uid) = decided_uid.filter(|_| self.state.is_sharded()) else {
            return Ok(None);
        };
        let previous = match self.catalog.directory.read_record::<LastRestore>(LAST_RESTORE_NAME) {
            Err(error) if error.describe_damage().is_some() => None,
            result => result?,
        };
        let mut restored_shards = BTreeSet::from([shard]);
        // A second restore of one shard begins another cluster.
        match previous.filter(|previous| !previous.restored_shards.contains(&shard)) {
            Some(previous) if previous.last_task_uid == last_task_uid => {
                restored_shards.extend(previous.restored_shards);
            }
            Some(LastRestore { last_task_uid: uid, restored_shards }) if !self.has_until_task() => {
                return Err(BackupError::Unusable(format!(
                    "every shard must end with the same task: the last restore of the shards \
                     {restored_shards:?} ended with task {uid}, and the backup ends with task \
                     {last_task_uid}; add `--until-task {uid}` to continue that restore, or restore \
                     the voter and a member of each other shard up to task {last_task_uid} with that \
                     flag"
                )));
            }
            _ => {}
        }
        Ok(Some(LastRestore { last_task_uid, restored_shards }))
    }

    /// Fails if the plan ends with the backup, and the shards before `shard` have ended elsewhere.
    pub fn check_common_end(&self, shard: ShardId) -> Result<(), BackupError> {
        self.continue_last_restore(shard).map(drop)
    }

    /// Repeats [`Self::check_common_end`], and records that `shard` is restored.
    pub(super) fn record_end(&self, shard: ShardId) -> Result<(), BackupError> {
        if let Some(record) = self.continue_last_restore(shard)? {
            // A read-only backup must remain restorable.
            drop(self.catalog.directory.write_record(LAST_RESTORE_NAME, &record));
        }
        Ok(())
    }
}
