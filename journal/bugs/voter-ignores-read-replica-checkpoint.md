# Without a leader, a voter copies no snapshot from a read replica

**Found by** an independent model tester of the fixes to the operator's tools.

**How it shows.** Two voters are down. The third is below the retention floor and reaches a current read replica. It
forwards searches there, but copies nothing. When the read replica stops, its stale answers go from task 39 back to
task 0. Release 0.2.0 copies the snapshot within 2 s.

**Cause.** `transfer_without_leader` excludes read replicas, since [an earlier fix](copied-batches-after-fork.md).

**Fix.** The exclusion is removed. The voter [keeps its own checkpoint](copied-checkpoint-before-trust-disk.md) beside
the copy, so a checkpoint that continues the log still exists after `trust-disk`.

**Tests.** `voter_below_the_retention_floor_copies_from_a_read_replica_without_a_leader`. In
`voters_keep_their_checkpoints_while_only_a_read_replica_is_ahead`, both voters now copy the lost checkpoint.

**Cost.** That of the fallback checkpoint.
