# A new leader forgot that a queued write followed a later one

**Found by.** The simulator, in 2 of 1,600 seeds, once it checked the arrival order of every write.

**How it showed.** A write was registered 9 s after a conflicting one that had arrived 0.9 s later.

**Cause.** The write was listed behind the later one, and could not pass an entry without an arrival time. Its
pending inversion check existed only in the session. When the next session planned it again, retention had dropped
the later task's arrival time, and a task that was registered after the listing then counted as not later.

**Fix.** Such a task now counts as having arrived at the write's `queued_at`. The leader sets `queued_at` to the
write's own arrival if no later write may precede it, so a feed that other writes have merely passed is not refused.

**Rejected.** Always using the time of the listing would refuse, after a leader change, a feed that was listed
25 ms late. An earlier check does not cover a reservation, which has no ids yet.

**Test.** `new_leader_refuses_a_queued_write_that_follows_a_truncated_later_write`.

**Cost.** `queuedMs` usually counts from the arrival. A write that was listed out of order can be refused after a
leader change, although it conflicts with no later task.

## Open

Eight of seeds 0 to 3,999 still fail that check. The causes are inferred from their logs, and no fix was tried.

| Seeds | Cause |
| --- | --- |
| 2155, 3059, 3178, 3296 | A new leader's search for later tasks ends at one that is both truncated and deleted from the task history. The expected failure is `delayed_write_reverts_no_later_write_whose_task_was_deleted` |
| 2218, 2371, 2941 | A majority of the voters has had clock errors, which is outside the fault model |
| 1587 | The later task had been canceled, so the product sees no conflict, and nothing is reverted |
