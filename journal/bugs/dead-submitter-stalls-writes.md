# Writes stalled while leaders kept failing

**Found** by the checker of write order, which killed the leader every 2.5 s. In 3 of 13 runs, writes to the
index waited for 11 to over 20 s.

**Cause.** The killed leader had received a write that was in the logged queue. Each new leader waits 5 s for
that write to be submitted again, and was killed before that. In the traced run, the queue was closed and
writes resumed once a leader had lasted. Nothing was lost or reordered.

**Fix.** A request id names its submitter's process. Each voter probes the submitters of queued writes once a
second (`write/submitter_monitor.rs`). A new leader waits only 500 ms for a write if four probes in a row have
failed, or another process has answered. In that time a retry that has joined the write can still claim it.

**Cost.** One message a second from each voter to each node with a queued write. A leader that has just started
needs 4 s of probes itself, so the stall remains if the submitter stays down and no leader's process lives that long.

**Rejected.** A deadline from `queued_at` would close the long preparations of live nodes at
each election, since heartbeats are not logged. A restarted node could cancel the writes of its previous
process, which does not help while it stays down.

**Test.** `write_of_a_dead_node_leaves_the_queue_while_leaders_keep_failing` and
`write_of_a_restarted_node_leaves_the_queue_while_leaders_keep_failing` in the simulator.

**Without a dead node.** An independent model tester of write histories saw the same 5 s after a client had
abandoned a write and leadership moved. The submitter had not learned that the write was listed, and returned
without withdrawing it. It now sends `Abandon`. Test:
`abandoned_write_leaves_the_queue_before_its_node_has_learned_of_the_listing`.
