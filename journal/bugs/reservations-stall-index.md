# The reservation of an upload stalled its index

**Found** by an independent tester of the write order, after uploads began to reserve their position.

| Trigger | Delay of other writes | Cause | Fix |
| --- | --- | --- | --- |
| An upload gets 400 | Up to 2 s, in 3 of 73 uploads | Its cancelation passed its reservation, which then had no owner | The leader remembers the cancelation |
| An upload reaches a node with a blocked disk | 29.5 s for each upload | The node's heartbeats kept the reservation alive | The node cancels it once staging has read nothing for 1 s, and another second for each 2 MB. It reserves nothing more until that upload has ended |

With the blocked disk, two of twelve price changes now took 0.6 and 0.7 s, and the others under 0.1 s.

**Tried.** A deadline on the leader was not built. The leader cannot tell a blocked disk from a small body
that takes long to decompress.

**Test.** `reservation_that_arrives_after_its_cancelation_delays_no_write` in the simulator, and
`only_staging_that_stops_reading_is_stalled`. The latter covers the detection only, because neither
the simulator nor the fault harness can block a disk's writes.

**Cost.** An upload that has lost its reservation is refused if a conflicting write passes it.

**Second round.** A model's reading of the code found that a failed reservation was dropped without a
cancelation, so it could stay queued for a lease period. It is now canceled like a stalled one. The delay was
not reproduced. `feed_on_a_slow_clock_reverts_no_write_after_its_reservation_was_closed` takes that path.
