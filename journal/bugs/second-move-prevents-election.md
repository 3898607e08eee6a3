# A voter that changed its address twice was shut out of elections

**Found by** an independent tester of recorded histories, on real processes.

**Symptom.** A lagging follower restarted at a new address, and crashed just after the leader had
recorded it. The leader died, and the follower started at a third address, or at its first one. Two of
three voters ran with intact disks, and every write got 503.

**Cause.** The fix for [the copy that a move left behind](copy-of-a-moved-voter-votes.md), which was
never released, recognized that copy by a shorter log that records another address. A move commits
without the moved node, so its only disk can match that description too.

**Fix.** Before a node asks for a new address, it syncs a random move id to the header of its log. The
leader records the id with the address. A disk that holds the recorded id made the move, whatever its
log lacks. A copy from before the move cannot hold it. A disk that logged a move which was never
committed is accepted too.

**Rejected.** Storing the requested addresses instead of ids: the old host would pass for the new one
after a single start with the new host's flags. Accepting a copy while nothing answers at the recorded
address: that is the situation in which the copy lost tasks.

**Tests.** The scenarios `voter_whose_log_lacks_its_own_move_*`. The scenario
`copy_that_asks_for_its_own_move_does_not_pass_for_the_moved_voter` guards the earlier fix.

**Cost.** One more log commit in each start at an unrecorded address; not measured. The header keeps
the last 256 ids. The new fields of the header, the member record and the discovery messages are
optional. The previous release drops them, so a move that it records is still judged by the log alone.
