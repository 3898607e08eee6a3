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

**Options that were rejected.** The leader's reports alone arrive after the first fresh answer.
Confirming with a majority needs more messages for
every batch, and makes visibility wait for the third fastest replica.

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
runbook, and repairs one host after a refusal if, by the simulator's own state, two impaired hosts cannot answer the
leader. It first trusted the names in the error, which would have hidden a needless refusal. Test:
`unapplied_task_can_be_failed_once_one_of_two_silent_members_answers`.

## After a removal or a reboot

**Symptom.** The task was still reverted once one of its two replicas had been removed, or had rebooted and
then crashed on it three times or attempted it for 20 s.

**Cause.** Only those two replicas knew that searches had shown it, and only in memory or the page cache. To the
others it looked like a task that no replica can apply, which must remain possible to fail.

**Fix.** From cluster version 3, a replica gives no fresh answer with an unfinished batch until a majority of the
voters has synced, in `tasks/confirmed`, that two replicas have applied it. They need not have applied it themselves.
Any member with that record makes `fail-task` refuse. While the task stays unfinished, each repeats the record to
the voters, so it outlasts removals. Only `cluster recover` resets it, for a served task that no replica can apply again.

**Failed attempt.** With each replica counting its own majority, a follower with late outgoing messages published
late (`follower_with_late_replies_publishes_tasks_at_once`). The leader now also announces its majority.

**Rejected.** An fsync on the two replicas alone does not cover their removal.

**Tests.** The three former expected failures `served_task_cannot_be_failed_after_one_of_its_replicas_was_removed` and
`served_task_cannot_be_failed_after_a_rebooted_replica_*`, `served_task_cannot_be_failed_after_a_power_loss_of_all_hosts`,
`served_task_cannot_be_failed_by_the_voters_that_missed_its_confirmation` and
`searches_continue_while_no_disk_can_store_a_confirmation`.

**Cost.** Visibility takes one more round trip and one fsync, which overlapping batches share. Each replica calls
every voter. On disks that complete one fsync at a time in 10 ms, 12 clients got 75 to 100 writes a second instead of
about 115 (one run, two of three voters, a loaded machine). On an ordinary disk, three paired runs with 32 clients gave
0.90 to 1.16 times the earlier rate. Until the cluster version is 3, the earlier limit remains.
