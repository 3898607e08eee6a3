# A second restore reused the task uids of the first

**Found by** an independent model tester of the operator's tools.

**How it showed.** After `restore --until-task` and some writes, a restore to a later task started at a lower uid. `minTaskUid` of a lost deletion then got 200.

**Cause.** The uid gap counted from the time and uid of the last restored task.

**Fix.** It counts from the last task of the backup. If the files after `--until-task` are damaged, it still counts from the last restored task.

**Test.** `second_restore_to_a_later_task_starts_at_a_higher_uid`.

**Cost.** `--until-task` also reads the newest generation's task state and the archive after it.

**Later.** [restore-checks.md](../restore-checks.md) settles the open part.
