# A constant clock offset made a new leader refuse old queued writes

**Found by** an independent model tester of the write order. Release 60ca6d0 did not have the bug.

**How it showed.** With wall clocks 30 ms apart, a leader transfer refused 3 of 6 price changes that had been queued for 40 s.

**Cause.** A write that is older than its node's first sample of the leader
[assumes a drift](clock-rate-reorders-queue.md) if the wall clocks differ. The code took the oldest retained
sample for the first one, and retains samples for 30 s.

**Fix.** The history keeps the time of its first sample. Rates count as equal from that time, or from the last measured drift.

**Test.** `new_leader_refuses_no_old_queued_write_under_constant_clock_offsets`.

**Cost.** None.
