# `restore-index` never finished under concurrent writes

**Found.** An independent tester of the operator's tools saw one undo still running after 120 s, at
about 50 writes per second.

**Cause.** The replay registered one task at a time, each with a round of consensus, and concurrent
clients outpace that. It also attempted the swap only after a round of under 250 ms, which a replay
that is barely faster than the writers never reaches.

**Fix.** Once the replay takes half the time in which the tasks arrived, consecutive writes whose
write sets do not conflict are registered concurrently, up to 64. The swap is also attempted when a
round is no shorter than the one before. After five growing rounds of over 30 s the command refuses,
and changes nothing.

**Tried.** Switching to concurrency only after a round that failed to halve was too late: with 16
writers, each serial round multiplies the backlog by 16, and the test timed out. That version of the
test also changed each part twice in a row, which limits a group to one write per writer. Such
traffic can still end in the refusal. Sending conflicting writes in a pipeline was not built, because
an election could reorder them.

**Test.** `undo_catches_up_with_concurrent_writers`.

**Cost.** Documents that one group adds may get another order in ties. The requests leave 0.5 ms
apart to make that rare. On three nodes of a busy machine, an undo of 100 MB with a budget of 60 MB
took 18 s at 294 writes per second, and the slowest write took 0.45 s (one run).
