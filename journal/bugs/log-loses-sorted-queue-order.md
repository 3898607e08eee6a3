# A leader change lost the order of two queued writes

**Found by** an independent model tester of clients' histories.

**How it showed.** Two changes of one price waited behind a feed, and the earlier one had reached the leader second.
After a leadership transfer it got 503. Release 60ca6d0 reverted the later price instead.

**Cause.** The leader sorted the writes only in memory. A write passes a listed one only if their strict bounds are
disjoint, and those widen with age, so the next leader could not repeat the sort.

**Fix.** From cluster version 3 the leader logs `MoveWrite` whenever a listed write has passed another. The entry
names the passed writes, 64 at most, and the state machine moves the write past no other write to its indexes.

**Rejected.** Naming only the next write: if that one has left the queue, the logged order diverges from the leader's,
and a further move can pass an earlier write.

**Test.** `new_leader_keeps_the_sorted_order_of_queued_writes`.

**Cost.** One log entry for each 64 passed writes.
