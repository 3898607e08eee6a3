# The archive of unfinished tasks missed forks, later pages and failures

**Found.** An independent model tester of the backup commands showed that `backup` continued a directory whose
unfinished tasks a fork had lost, and that only 1,000 tasks or 16 MiB behind a slow batch were archived. The tester also
suspected that a stale record beside a corrupt archive file applies a task that an operator has failed.

**Cause.** The unfinished tasks were one record of one page, which no fork check read and nothing removed.

**Fix.** The follower requests the unfinished tasks from its last stored one on, and stores each page's new tasks as a
record (`unfinished_tasks.rs`). The repeated task reveals a fork, and `backup` also compares the last stored one with the
cluster's history. The node counts the earlier tasks without an operation, so a cancelation or failure makes the
follower read them again. A record is removed once its batches are archived. `owner` has the last archived task, and a
restore applies no unfinished task up to it.

**Rejected.** One record without a limit is rewritten twice a second, which is quadratic in the backlog.

**Tests.** `crates/lockstep/tests/faults/unfinished_tasks.rs`.

**Cost.** None while tasks finish within 250 ms. Otherwise each payload is sent once, where it was sent twice a second.
