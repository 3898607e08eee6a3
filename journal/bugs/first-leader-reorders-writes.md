# The first leader reordered the writes that had waited for it

**Found by.** The simulator, in about a tenth of its seeds, once it checked the arrival order of every write.

**How it showed.** Of two conflicting writes to a cluster that was still forming, the earlier one was registered
last. Both were acknowledged.

**Cause.** The leader removes the arrival stamp of an attempt below cluster version 3. The first leader raises the
version before it registers a task, but the attempts that it had received until then had lost their stamps.

**Fix.** The leader has such an attempt repeated, within the time in which it only sorts writes.

**Test.** `writes_that_wait_for_the_first_leader_keep_their_order`.

**Cost.** These writes wait for that sorting time, three heartbeat intervals.
