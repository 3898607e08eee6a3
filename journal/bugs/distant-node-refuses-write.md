# A distant node refused a write that closely followed a conflicting one

**Found** by an independent tester of the write order. A client changed a price through the leader, and right
after the 202 through a node that was 50 ms away. 20 of 20 second writes got 503. At 20 ms, none did.

**Cause.** The leader knew an arrival time on another node only to within their round trip, and refused a
write that may have been earlier than a registered one.

**Fix.** A clock sample has the leader's wall time. If that lies within the round trip by the node's own wall
clock, the difference is the time of the return path, and the estimate is exact (`clock.rs`). Otherwise the
clocks disagree, and the bounds of the round trip remain.

**Rejected.** The midpoint of the round trip would revert prices on an asymmetric link. Delaying each 202 by
the longest round trip needs no clock, but lets one distant node slow every write.

**Test.** `write_through_a_distant_node_may_directly_follow_an_acknowledged_one` and
`write_on_an_asymmetric_link_does_not_revert_a_later_one` in the simulator.

**Cost.** No message is added. A clock error that is smaller than the link's one-way delay cannot be detected,
and shifts that node's arrivals by its size. Two writes that are closer than that error plus 25 ms can then
be registered in either order. With a larger error the second write is refused as before.
