# A new leader did not know when a joined write had arrived

**Found** by an independent model tester of write histories. Two price changes waited behind a feed, and the log
listed the later one first. A retry joined that one, and the leader was killed. The earlier price won.

**Cause.** A retry that joined a queued write sent no arrival time, so the new leader could neither sort the
write nor count it as later.

**Fix.** From cluster version 3, the leader tells the retry how long after the original it arrived. Each
attempt states that delay beside its own arrival time.

**Test.** `new_leader_knows_the_arrival_of_a_write_that_a_retry_has_joined` in the simulator.

**Cost.** A new answer, `Joined`, between nodes.
