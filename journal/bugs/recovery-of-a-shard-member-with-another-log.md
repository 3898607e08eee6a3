# `cluster recover` judged a shard's member by its own log

**Found by** an independent model tester of the operator's tools, with two scripts and a lead.

**How it showed.**

1. A member that had been stopped for longer than the pin timeout was accepted. The operator then emptied the other members, as the
   command says, and the shard stayed down for good.
2. If the surviving voter lacked one task, even of another shard, every member that had checkpointed it was refused.
3. A member that a repair had removed, and that had its shard from a split, would have joined shard 0 and erased its copy.

**Cause.** The recovered cluster can continue a checkpoint from its shard's floor up to the last recovered task. The member compared
the lower bound with its own log, which is as old as its checkpoint. A checkpoint's position advances with the batches of all shards,
so it passed the upper bound without any change of its own documents. `forget_members` dropped the shards of removed members.

**Rule.** The command succeeds only with a checkpoint between the voter's two bounds, and moves it there if the member has the data.

**Fix** (`backup/shard_survivor.rs`). The voter prints each shard's lower bound as `--replay-from`. A member below it replays its own
log and payloads, and is refused if those end too early. Without the flag the bound is `--last-task`, so the command of release 0.4.0
is safe too. A member above the upper bound reverts the later batches if they wrote only documents of other shards: it subtracts their
totals, and takes the shards' earlier digests from the log, which now keeps those of its floor. The result must have the logged digest.
A recovery remembers the shards of removed members. A member that has missed its split from shard 0 was already refused, and the
message now says why.

**Tests.** `shard_survivors.rs` in `tests/faults`, and `member_that_a_repair_has_removed_keeps_its_shard_after_a_recovery` in
`lockstep-tasks/tests/layout.rs`.

**Cost.** The task state has one more digest for each shard. A member that reverts starts a new change log, and keeps the later
`updatedAt` of the other shards' indexes until their next write.

**Open.** A member is still refused if the voter has missed a task that changed its own documents, or any settings or index names. It
has no older state. Keeping the newer one would leave a write to a partitioned index applied in part, and every other node with wrong
totals. Taking the entries from the member's log fails for the tasks of shard 0, whose payloads only the lost voters had.
