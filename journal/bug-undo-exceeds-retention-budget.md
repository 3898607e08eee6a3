# `restore-index` fails for an index above the retention budget (partly open)

**Found.** An independent tester of the operator's tools undid the deletion of 200 MB with a budget
of 20 MB. Each attempt ended with "no longer retains task", and changed nothing.

**Cause.** The command's pin stayed at its first task, so it also retained the command's own upload.
The leader removed it as over budget.

**Fix.** After each part of the upload, the pin passes the tasks that need no repetition. A part is
at most a quarter of the budget, and `--until-task` sets no pin. The bug remains if the index gets a
write before the upload ends, because the pin stops there. The command then refuses, and names the
two remedies.

**Tried.** Two complete fixes were designed and not built. Releasing only the upload's payloads
breaks replicas that replay from the retention floor. Storing the later tasks in the client needs a
route that registers a task with its original time and a payload of any size.

**Test.** `undo_of_an_idle_index_may_exceed_the_retention_budget`.
`undo_of_an_index_with_writes_may_exceed_the_retention_budget` is expected to fail.

**Cost.** Two more requests for each part of the upload. Not measured.
