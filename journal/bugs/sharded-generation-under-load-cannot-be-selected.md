# No `--until-task` selected a generation with undecided tasks

**Found.** An independent model tester of the backup commands damaged the newer of two generations of a cluster with
shards. The older was taken during writes, and each advised `--until-task` was refused.

**Cause.** A generation was old enough from its last registered task on, and a restore must end with a decided one.
Without an archive no task met both conditions.

**Fix.** With shards, a generation counts from its last decided task, since a restore aborts the others. Every advice
names a decided task.

**Test.** `generation_with_an_undecided_task_is_restored_by_its_printed_task`.

**Cost.** A restore may decode the task state of one generation that is too young.
