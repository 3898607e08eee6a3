# A new leader compares a queued write without a margin for clock errors

**Found by** the simulator's check of arrival order, in seeds 2193 and 8109 at 3f21222.

**How it showed.** "R3: write 160 follows the conflicting write 163, which arrived later".

**Cause.** A write is listed behind a later one, which is then registered. The leader changes before it compares the two.
For a task registered after the listing, `plan_inversion_check` tests `time + age > timestamp`, which lacks the margin
of `since`. In seed 2193 the earlier leader's clock was 250 ms behind, and the writes were 70 ms apart. In seed 8109 the
submitter's slow clock understated the age by 170 ms, and the test missed the task by 1.3 ms.

**Fix.** For a write listed out of order, a task also counts if its time is above both `since` and the submitter's
`log_time.min` plus 25 ms. Both seeds then refuse the earlier write and pass.

**Test.** Seed 8109 in `seeds_that_once_failed_pass`, which failed without the fix. A scenario that separated the two
writes with a held deletion timed out before its last assertion, so there is no directed test.

**Cost.** Such a write can be refused for a conflicting task that arrived shortly before it.
