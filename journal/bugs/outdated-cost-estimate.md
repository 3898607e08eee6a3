# Updates behind an index's first feed stopped all tasks

**Found** by an independent model tester of the API. Four updates of 50 kB waited behind a feed of 200 MB. Every
applier then indexed the 200 MB again for each, and tasks of other indexes waited.

**Cause.** The leader estimated a write's cost only on arrival, when the index was empty.

**Fix.** A small queued write behind a large one is estimated again once the leader has applied that write, or
after a lease period. In the tester's script, a task of another index now waits 0.2 s.

That first fix missed a write behind a swap or a rename, and one that arrives between the
acknowledgment of the earlier write and its application. So the leader now keeps each such change from its
proposal until it is published. A write waits for a swap, an index update,
a settings change or a write of 8 MiB or more. Treating all such writes as expensive was rejected on paper: a
thousand queued price changes would be prepared one after the other.

Behind a feed and a swap, another index's task waited 7 s before both fixes, and 0.5 s after.

**Feeds below 8 MiB** had no such effect, although a queued write can follow any number of them. A write in the
logged queue now also waits for each earlier prepared feed of its index. Any other write misses only the feeds that
are being applied when it arrives, and does not wait for them.

**A slow leader.** An independent model tester of the snapshot fixes found a regression of that wait. A leader that was
copying a snapshot used up a lease period for each feed, so 50 alternating feeds and updates took 46 s. Medium feeds that
finish before the leader applies them now share one deadline, until the queue is empty and the leader is current. Past it,
a write waits only until the feed has finished, and its estimate may lack that feed. The test is
`slow_leader_delays_queued_medium_feeds_and_updates_once`. Ending every wait when the feed finishes was tried first. It
undid the fix, because a batch can finish before a lease holder has published it.

**Failed attempts.** A wait of every write for those feeds failed 2 of 300 simulator seeds, and later 1 of 400. That
seed broke the write order across seven leader changes, with faults on three of four voters' clocks. Its log points to
the new leader's comparison of logged arrival times, and not to the wait, but that is unconfirmed. That wait would also
delay price changes throughout a feed that is sent in parts.

A leader that is more than a lease period behind still estimates against its old version, and a new leader
does not wait for the changes that its predecessor registered.

**Test.** The `cost_of_a_write_*` scenarios of the simulator. They cover the wait, and
not the preparation, since the simulated engine's estimate is constant.

**Cost.** Such a write is acknowledged after the earlier one is applied, and no longer with its registration.
