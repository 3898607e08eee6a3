# Without a leader, a node asked only one of the peers that were ahead

**Found by** CI, where `voters_keep_their_checkpoints_while_only_a_read_replica_is_ahead` failed once.

**How it showed.** Two voters were behind a read replica, and there was no leader. One caught up, and the other
stayed behind. It forwarded its searches, but had only old data once its peers stopped. On a loaded machine, the test
failed in 18 of 210 runs.

**Cause.** A node always asked the peer with the lowest id among those that had applied the next batch. A peer that
has itself copied the batch lacks it in its log, and sends nothing. Ids are random.

**Fix.** The node asks each of these peers in turn.

**Test.** `node_copies_batches_although_the_first_peer_has_only_copies` assigns the roles by id. It timed out without
the fix. The intermittent test is unchanged, and then passed 90 of 90 runs.

**Cost.** Without a leader, one more call per batch for each peer that has only a copy. Not measured.

**Limit.** Copies are not passed on, because no log has confirmed them. A node that reaches only peers with copies
forwards its searches to them.
