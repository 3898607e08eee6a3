# Writes stalled while leaders kept failing (open)

**Found** by the checker of write order, which killed the leader every 2.5 s. In 3 of 13 runs, writes to the
index waited for 11 to over 20 s.

**Cause.** The killed leader had received a write that was in the logged queue. Each new leader waits 5 s for
that write to be submitted again, and was killed before that. In the traced run, the queue was closed and
writes resumed once a leader had lasted. Nothing was lost or reordered.

**Tried.** Nothing was built. A deadline from `queued_at` would close the long preparations of live nodes at
each election, since heartbeats are not logged. A restarted node could cancel the writes of its previous
process, which does not help while it stays down.

**Test.** `write_of_a_dead_node_leaves_the_queue_while_leaders_keep_failing` in the simulator, as an expected
failure.
