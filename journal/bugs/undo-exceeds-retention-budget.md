# `restore-index` failed for an index above the retention budget

**Found.** An independent tester of the operator's tools undid the deletion of 200 MB with a budget
of 20 MB. Each attempt ended with "no longer retains task", and changed nothing.

**Cause.** The command's pin stayed at the first task that it had yet to repeat. A pin retains every
later payload, so it also retained the command's own upload. The leader removed it as over budget.

**Fix.** After each part of the upload, which is at most a quarter of the budget, the command
downloads the finished tasks of the index to its scratch directory and moves the pin past them. It
later registers them for the copy through `/cluster/restore-task`, with their original times, and
reads their outcomes from the same pages. A node repeats only the last few, while it holds the writes.
Both sides take a task's request from `repetition.rs`, so a retry by either has the same idempotency
key.

**Tried.** Moving the pin only past unrelated tasks fixed an idle index, and failed after one write.
Releasing only the upload's payloads was not built: replicas that replay from the retention floor
need them.

**Test.** `undo_of_an_idle_index_may_exceed_the_retention_budget` and
`undo_of_an_index_with_writes_may_exceed_the_retention_budget`.

**Cost.** The later writes travel to the command and back, and take room in its scratch directory.
A node reads each part of the upload once more. Not measured separately.
