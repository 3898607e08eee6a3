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

**After a crash.** That left the bug open if the confirming replicas were unreachable or had restarted.
A confirmation needs the results of two replicas, so the leader now needs evidence that no such pair
exists. It refuses if one member may have confirmed the task, and a second may have applied it.

| A member that | Counts as |
| --- | --- |
| Does not answer | May have confirmed |
| Applied the task in an earlier process, by the unsynced counter `tasks/applied` | May have confirmed |
| Has rebooted or lost its disk since the task may have been registered | May have confirmed, until it has exhausted its attempts at a batch |

A fenced replica also stops sending its result, which could confirm a member that the fence missed.

**Options that were rejected.** The leader's reports alone arrive after the first fresh answer. An fsync of
the counter would add to the latency of every batch. Confirming with a majority needs more messages for
every batch, and makes visibility wait for the third fastest replica.

**Limit.** A task that no remaining replica can apply must not block the cluster forever. It can be
failed, although searches have shown it, once an operator has removed one of the two replicas that applied
it, or one of them has rebooted and then crashed on it three times.

**Tests.** The scenarios `task_that_fresh_searches_show_cannot_be_failed` and
`peers_do_not_confirm_a_fenced_task`. The test `task_that_an_operator_failed_after_the_backup_stays_out`
relied on the bug, and now fails a task whose retry is delayed.
`task_that_an_operator_failed_after_one_replica_applied_it_stays_out` covers an applied, unconfirmed task.

For crashes: `served_task_cannot_be_failed_after_its_replicas_have_crashed` and
`served_task_cannot_be_failed_after_its_processes_have_restarted`. Two scenarios whose names begin with
`unapplied_task_can_be_failed` cover the rescue.

**Cost.** While two members are silent, one must be started or removed before `fail-task`. Each batch
overwrites 64 bytes without fsync, which was not measured. `fail-task` waits up to 2 s for a silent member. After a refusal, a replica that
had not confirmed the task gives no fresh answer with it until it finishes.

**In the simulator.** A run with a panicking task and two of five voters silent made no progress. The leader sees
the same as when those two have served the task, so the refusal must stay. The simulated operator now follows the
runbook, and repairs one host if a refusal names two impaired ones. Test:
`unapplied_task_can_be_failed_once_one_of_two_silent_members_answers`. The limit has the expected failure
`served_task_cannot_be_failed_after_one_of_its_replicas_was_removed`.
