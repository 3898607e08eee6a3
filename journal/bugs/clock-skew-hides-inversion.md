# A slow clock of the previous leader hid a later write

**Found** by an independent tester of the write order. A price change waited in a paused follower, a newer
one succeeded, and leadership moved away from a node whose clock was 1 s slow. The old price won.

**Cause.** A new leader compares a delayed write with older tasks by their `enqueuedAt`, and used its own
clock for that. Each leader stamps with its own clock while that is within 1 s of the median.

**Fix.** The comparison uses the slowest clock with which a voter can stamp. While a voter has no sample,
that is 2 s behind the leader's. A clock that was corrected between the task and the comparison escaped
this at first. So the comparison also uses the samples that were replaced while the write waited.

**Tried.** Always subtracting 2 s was not built, because it refuses more writes after every election.

**Test.** `slow_clock_of_the_previous_leader_hides_no_later_write` and
`corrected_clock_of_the_previous_leader_hides_no_later_write` in the simulator.

**Cost.** With skewed clocks, a write that waited for a new leader is also refused if a conflicting task
preceded it by less than the skew. Not measured.
