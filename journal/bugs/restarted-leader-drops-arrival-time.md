# A restarted leader dropped the arrival time of a queued write

**Found** by an independent model tester of write order. A feed waited in a paused read replica while a later price
was acknowledged. The voters restarted, and the feed reverted that price in 8 of 12 runs.

**Cause.** The submitter's clock sample named the leader's previous process. The leader accepted such a stamp for a
queued write, which then had no arrival time and no inversion check.

**Fix.** Every attempt that can position a write needs a resolvable stamp. The submitter retries until it has a new sample.

**Test.** `queued_write_does_not_revert_a_later_one_after_the_leader_restarts`.

**Cost.** The write waits for the next sample, normally under 1 s. It is closed if none comes within the timeout
for resubmissions.
