# With shards, the archive lacked an acknowledged task until its batch finished

**Found by** an independent model tester of backups.

**How it showed.** While a batch waited for the lease of a dead member, its task had 202 and was in no backup.

**Cause.** The archive took only finished batches. Its records of unfinished tasks exclude clusters with shards, where a restore needs each batch's decision.

**Fix.** With shards a task is acknowledged once its batch is decided, and nothing changes that batch's outcomes or digest afterward. From cluster version 5 a page has such
batches, with each task's record as it will finish. The archive and the restore are unchanged. A node of 0.4.0 would report the longer archive as a fork, hence the gate.

**Test.** `archive_has_a_decided_task_that_waits_for_the_lease_of_a_member`, which also restores both shards and checks a failed task.

**Cost.** None.
