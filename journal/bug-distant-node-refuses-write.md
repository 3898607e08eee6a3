# A distant node refuses a write that closely follows a conflicting one (open)

**Found** by an independent tester of the write order. A client changed a price through the leader, and right
after the 202 through a node that was 50 ms away. 20 of 20 second writes got 503. At 20 ms, none did.

**Cause.** The leader knows an arrival time on another node only to within their round trip, and refuses a
write that may be earlier than a registered one.

**Tried.** Nothing was built. Equal messages result from a later write on a symmetric link and from an earlier
one on an asymmetric link, so taking the midpoint would turn some refusals into reverted prices. The node
has not seen the first task either: the client was faster than the link. A retry succeeds, unless another
conflicting write precedes it as closely.

**Test.** `write_through_a_distant_node_may_directly_follow_an_acknowledged_one` in the simulator, as an
expected failure.
