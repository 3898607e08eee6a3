# Updates behind an index's first feed stopped all tasks

**Found** by an independent model tester of the API. Four updates of 50 kB waited behind a feed of 200 MB. Every
applier then indexed the 200 MB again for each, and tasks of other indexes waited.

**Cause.** The leader estimated a write's cost only on arrival, when the index was empty.

**Fix.** A small queued write behind a large one is estimated again once the leader has applied that write, or
after a lease period. In the tester's script, a task of another index now waits 0.2 s.

**Test.** `cost_of_a_write_behind_a_feed_is_estimated_after_that_feed` in the simulator. It covers the wait, and
not the preparation, since the simulated engine's estimate is constant.

**Cost.** Such a write is acknowledged after the large one is applied, and no longer with its registration.
