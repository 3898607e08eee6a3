# `fail-task` reverted a task that fresh searches had shown

**Found by.** An independent model tester of recorded histories.

**How it showed.** A paused follower kept a deletion `processing` while the other replicas served it.
After `fail-task`, one node showed the deleted part again, as fresh and at the same task uid.

**Cause.** A batch gives fresh answers once two replicas have confirmed its result, which is before the
log finishes it. `FailTask` accepted any unfinished task.

**Fix.** The leader first asks every member to fence the task, and refuses with 400 if one has confirmed
it. A fenced replica lets only the log confirm that task, so no confirmation falls between the question
and the entry. The log orders `FinishBatch` and `FailTask`, so a fence needs no timeout. A task that
crashes or hangs the replicas is confirmed nowhere, and can still be failed. The log entry is unchanged,
and a node of an older release counts as one that does not answer.

**Options that were rejected.** The leader's reports alone arrive after the first fresh answer. Requiring
an answer from all members but one would leave five voters with two dead nodes without a rescue.

**Still open.** A confirmation is kept in memory. If every replica that confirmed the task is unreachable,
or has restarted and not yet applied it again, `fail-task` still reverts it. The other nodes cannot tell
that case from a task that has crashed those replicas, which is what the command is for. Expected failure:
`served_task_cannot_be_failed_after_its_replicas_have_crashed`.

**Tests.** The scenarios `task_that_fresh_searches_show_cannot_be_failed` and
`peers_do_not_confirm_a_fenced_task`. The test `task_that_an_operator_failed_after_the_backup_stays_out`
relied on the bug, and now fails a task whose retry is delayed.
`task_that_an_operator_failed_after_one_replica_applied_it_stays_out` covers an applied, unconfirmed task.

**Cost.** Not measured. `fail-task` waits up to 2 s for a silent member. After a refusal, a replica that
had not confirmed the task gives no fresh answer with it until it finishes.
