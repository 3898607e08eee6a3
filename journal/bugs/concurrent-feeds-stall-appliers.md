# Concurrent feeds stalled the appliers of healthy replicas

**Found** by an independent model tester of the limits. Six feeds of 140 MB, each to its own index, arrived together through different
nodes. Without any fault, replicas lost their read leases, and the leader handed over. The stall of 14 s during a
[load](../where-the-time-goes.md) had the same symptoms.

**Cause.** Each replica prepared one bulk payload at a time, in the order in which its own reads of the payloads ended. The leader
registers a task shortly after a majority has prepared it. A replica with another order had not begun it, so its applier indexed the
whole feed, beside the running preparation, and all later tasks waited.

**Fix.** [The leader admits](../preparation-admission.md) one bulk feed at a time on each shard, and the next one once that is registered.

**Test.** `replicas_apply_a_bulk_write_before_they_prepare_the_next` in the simulator.

**Cost.** Feeds to different indexes now wait for each other's registration, as feeds to one index always did.

**Runs after the fix.** Six idle cores were not available. Five nodes that shared four cores spent 0.2 s without a lease in all, and 0.3 s with early
preparation. Four nodes with a core each spent none. With five nodes pinned to three cores, so that they had unequal shares, it was 2.8 s, against the
tester's limit of 1 s. No run had an election. A replica that is over a quarter slower than the majority still makes its applier wait.
