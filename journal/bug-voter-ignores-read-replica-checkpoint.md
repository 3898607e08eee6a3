# Without a leader, a voter copies no snapshot from a read replica (open)

**Found by** an independent model tester of the fixes to the operator's tools.

**How it shows.** Two voters are down. The third is below the retention floor and reaches a current read replica. It
forwards searches there, but copies nothing. When the read replica stops, its stale answers go from task 39 back to
task 0. Release 0.2.0 copies the snapshot within 2 s.

**Cause.** `transfer_without_leader` excludes read replicas, since [an earlier fix](bug-copied-batches-after-fork.md).

**Options, assessed from the code and not built.**

- Remove the exclusion. After `trust-disk`, no voter might have a checkpoint that continues the log, and no task would
  finish again. That is worse than an old answer that says `stale: true`.
- Exclude read replicas only on a voter whose disk is not trusted. A trusted voter may hold the only such checkpoint too.
- Keep the voter's own checkpoint beside the copy, as for [the related bug](bug-copied-checkpoint-before-trust-disk.md).

**Test, expected to fail.** `voter_below_the_retention_floor_copies_from_a_read_replica_without_a_leader`.
