# After a fork, copied batches passed for the new ones

**Found by** an independent model tester of the operator's tools.

**How it showed.** After `trust-disk` on an old image, new tasks reported `succeeded` and were never applied. Every
node served the documents of the lost tasks as fresh, and `cluster verify` accepted their digests.

**Cause.** Without a leader, a replica copies batches or a checkpoint from a peer that is ahead. It reported those
results to the next leader by batch uid, and a fork reuses the uids. Two such reports finished a batch.

**Fix.**

- A copied batch keeps a hash of its input. It is neither reported nor fresh until the local log has the same batch.
- Nothing is reported from a checkpoint that the log has not confirmed. The batch count is withheld too, because
  the leader derives from it how far a lease holder must be.
- A lease reply has the leader's task and batch counts. A replica that was past them before its request restores.
- Without a leader, a voter takes no checkpoint from a read replica. Both remaining voters could otherwise replace
  the only checkpoints that continue their log, and then no task ever finished. A
  [fallback checkpoint](voter-ignores-read-replica-checkpoint.md) has since replaced this rule and its cost.

**Test.** The five callers of `trust_old_image` in `faults/forked_history.rs`, two of them without a read replica.

**Cost.** Without a leader, a voter behind a read replica's retention floor forwards its searches there, and does not
catch up. A node discards its copy of the lost tasks; only nodes whose log had them keep them.

**Limit, from reading the code.** `tasks/confirmed` only grows, so `fail-task` can refuse a reused uid.
