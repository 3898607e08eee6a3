# A restarted node refused searches for 120 s while a batch was undecided

**Found by** an independent model tester of recorded histories, under random kills of 18 nodes.

**Cause.** A restarted node gives no stale answer until it has replayed every started batch. With shards the last one can be undecided, and only
a leader decides it. Without a majority the node therefore waited for its limit of 120 s, and failed `/health`.

**Fix.** It waits for the decided batches.

**Test.** `node_that_restarts_alone_does_not_wait_for_an_undecided_batch`.
