# A write through a replaced node reverted a later one

**Found** by an independent tester of the write order. A follower started with an empty disk and received
price changes at once. They reverted newer prices in 2 of 6 rounds.

**Cause.** A node sent the arrival time only if its own log had reached cluster version 3. Without that
time the leader neither sorted, checked nor confirmed the write.

**Fix.** Every attempt carries the arrival time, and the leader ignores it below cluster version 3.

**Test.** `write_through_a_replaced_node_does_not_revert_a_later_one`.

**Cost.** A few bytes in each attempt during a rolling upgrade. Not measured.
