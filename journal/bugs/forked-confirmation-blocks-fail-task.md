# The confirmation of a lost task blocked `fail-task`

**Found by** an independent model tester of the core. It is a regression of
[the stored confirmations](fail-task-reverts-served-task.md).

**Symptom.** After `trust-disk`, a node returned with an unfinished task of the lost history. The voters of a cluster with
2 tasks then stored 32 as confirmed, and refused to fail task 2, which no replica could apply.

**Cause.** The node repeated its confirmation before it detected the fork, and the message named only a uid. A forked
leader's announcement had the same flaw, and could have made replicas skip the storing of later confirmations.

**Fix.** Both messages carry the log index of the task's batch and the task's `enqueuedAt`. The receiver waits for that
index, and accepts only a task that its own log has too.

**Test.** `voters_store_no_confirmation_of_a_lost_task`.

**Cost.** A voter stores a confirmation only once it has applied the log entry that started the batch.
