# fail-task reverted a served task after a data directory was restored

**Found by** an independent tester of the consensus fixes.

**Symptom.** Two of five replicas served an unfinished deletion. One restarted on an older copy of its data
directory, without a reboot. `fail-task` succeeded, and the document returned.

**Cause.** The copy's `tasks/applied` had the current boot id, and showed that the task was never applied.

**Fix.** The record counts only if the marker has verified the disk at the start of the process.

**Test.** `served_task_cannot_be_failed_after_a_data_directory_is_restored_without_a_reboot`.

**Cost.** After a start without a marker, `fail-task` [waits as after a reboot](fail-task-refused-after-reboot.md).

**Limit.** The marker covers the Raft log, so it does not detect a copy that has the whole log and predates the
batch's result. A record in `--runtime-dir` would instead be outdated after a move to another machine and back.
[A record on a majority](fail-task-reverts-served-task.md#after-a-removal-or-a-reboot) covers that copy.
