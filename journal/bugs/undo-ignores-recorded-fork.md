# `restore-index` joined two histories after a task deletion

**Found by** an independent model tester of the operator's tools.

**How it showed.** After `trust-disk` on an old image and `DELETE /tasks`, `backup` refused the directory, but
`restore-index --skip-task` accepted it. A price of 999 became 14, a deleted part returned and three new parts vanished.

**Cause.** The command compared the backup's last task with `GET /tasks/{uid}`, and accepted any registered uid that was
not listed. It did not read the directory's [record of the fork](follow-forgets-fork.md).

**Fix.** If the task is not listed, the command downloads the task state and applies the checks of `backup`: retained
tasks, the first task of each term, and the recorded fork. It writes nothing to the directory, whose lock it lacks.

**Test.** `undo_after_a_task_deletion_is_refused_only_after_a_fork`.

**Cost.** One download of the task state, only if the backup's last task has left the task history.
