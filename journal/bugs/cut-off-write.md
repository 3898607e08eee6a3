# A write that waited in a cut-off follower reverted a later one

**Found** by an independent tester with a history checker. A follower that knew no leader read a price
change. A newer price succeeded 2.5 s later, the link returned, and the old price won in 4 of 4 rounds.

**Cause.** The limit of 2 s counts from the first attempt, and a node without a leader makes none. Nothing
else compared the write with those that had passed it.

**Fix.** That of [the reordering by an election](election-reorders-writes.md): each attempt states when
its write arrived, and the leader refuses a write that would revert a later one, after any delay.

**Tried.** Counting the wait for a leader toward the 2 s was not built. It would leave the same loss after
1.9 s, and refuse harmless writes during every long election.

**Test.** `write_of_a_node_without_a_leader_does_not_revert_a_later_one` in the simulator.

**Cost.** None beyond that of the other fix.
