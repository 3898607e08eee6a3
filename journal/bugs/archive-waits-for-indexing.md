# The archive lacked acknowledged tasks until they were applied

**Found.** An independent model tester of the backup commands listed it as a lead. A node whose next batch is delayed
shows it.

**Cause.** Only finished batches were archived, because a task can be canceled or failed until then. A slow batch
therefore left every task behind it out of the backup. A restarted `--follow` also read the archive since the newest
generation before it archived anything, which in S3 can take minutes.

**Fix.** Once the first unfinished task is 250 ms old, each page also has the unfinished tasks, and the record
`unfinished-tasks` stores them. Their batches supersede them. A restore leaves them to the new cluster, like those of a
generation, and takes one only if its timestamp continues the tasks before it, since a fork may have lost it. The scan
after a restart runs beside the archive.

**Tried.** Storing small payloads as files would avoid rewriting them with the record, but a backlog of 1,000 tasks
would then take 1,000 requests.

**Test.** `archive_has_the_acknowledged_tasks_that_are_not_applied_yet`. The scan has no test of its own.

**Cost.** None while tasks finish within 250 ms. Otherwise the node reads the unfinished payloads twice a second, and
the command writes up to 16 MiB of small ones after each change. With shards a task is acknowledged after it was
computed, and is still archived only when its batch finishes, which can wait for the lease of a silent member.
