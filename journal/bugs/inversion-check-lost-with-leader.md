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

## A deleted task hid a later write

**How it showed.** Eight of seeds 0 to 3,999 still failed that check. Six of them still did so before this fix.

**Cause.** A new leader's search for later tasks ended at one that was both truncated and deleted from the task history.

**Fix.** The search continues below a range of such tasks. The range itself counts as a conflicting write to every
index if it may have been enqueued after the write's arrival. The next remaining task and the retention floor bound
that time. Only the leader's decision changes, and no format does.

**Failed attempt.** The first version also refused a delayed task that changes no index.

**Test.** `delayed_write_reverts_no_later_write_whose_task_was_deleted`,
`deletion_of_an_earlier_task_refuses_no_delayed_write`, and seeds 1587, 2371, 3178 and 3296.

**Cost.** A write that is delayed across a deletion of the newest tasks, their truncation and a leader change gets
503, even if those tasks did not conflict with it.

## Inversions that the check accepts

The simulator counts both kinds, and every other check still applies.

| Seed | Cause |
| --- | --- |
| 2155 | The later task was canceled before the earlier write was registered, so nothing is reverted |
| 3059 | A majority of the voters (3 of 4) has wrong clocks at the registration, which is outside the fault model. The cluster time had jumped by 5 s |

The second exemption at first covered a tolerated drift too, and any clock error added a tenth of the write's age plus
100 ms. It now needs a jump of the wall clocks, and the margin is 50 ms. None of seeds 1,000 to 8,499 uses the exemption.
Test: `detects_reordered_writes_under_drift_on_every_voter`.

An independent model reviewer found that margin too wide: it applied to every pair for the rest of the run. The second
exemption is now removed. The margin is the actual offset of either write's host from another host, if that is at most
50 ms, from 2 s before the earlier arrival on. Two writes to one node get none. The `detects_reordered_writes_*` tests in
`checker/order.rs` replace the one above.
