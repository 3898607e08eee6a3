# After `cluster recover`, a search for a lost task was fresh

**Found.** An independent tester of the operator's tools recovered a node that had a task's log
entry and not its payload. A search with that `minTaskUid` got the old price as fresh.

**Cause.** Only the uids after the log were recorded as lost. Tasks without a payload were only
printed, and later tasks that fail without them were not even known.

**Fix.** The task state records both kinds, and such a search gets 503. To find the second kind, the
command applies the retained batches once without committing them. A later task that had failed
stays failed.

**Tried.** Marking a task when the new cluster finishes it was rejected: a replica answers after it
applies a batch, which is earlier, and the command could not print the task.

**Test.** `search_for_a_task_that_a_recovery_has_lost_is_refused`.

**Cost.** A recovery that loses a task applies the tasks since the checkpoint twice. Not measured.
