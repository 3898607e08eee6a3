# The write queue stalled under a stable leader with a long round trip

**Found by.** An independent model tester of client histories, once, with 2 voters and up to 80 ms of delay each way.

**How it showed.** After all faults had ended, one index registered no task for 52 s, and 38 writes stayed queued.
Some retries did not join their queued original, and others were refused as abandoned after 2.6 s.

**Cause.** openraft sends one heartbeat at a time, and counts the leader's lease from its sending. With a round trip
above half of `--leader-lease-ms`, the lease expires before each reply, and Raft rejects appends until then. A
[rejected append](rejected-append-reorders-writes.md) ended the registrar's `Session`, which discarded every
submission, confirmation, stored payload and preparation. The next `Session` starts at a reply, so its first append
can meet the expired lease again each time. The manual advises a longer lease for such a network.

**Fix.** The registrar repeats the same append for up to 500 ms, and appends nothing else meanwhile. Batch completion
and retention already repeat their entries, and lose no work when one is rejected.

**Wrong guess.** The queue began with duplicates of registered idempotency keys. They were only next in order.

**Rejected.** A retry inside `Consensus::append_commands` would turn a deposed leader's definite refusal of a command
into an unknown outcome.

**Test.** `queue_advances_although_the_leader_lease_expires_between_heartbeats`, which failed before the fix.

**Cost.** One copy of each appended command, not measured. A leader that has lost its majority answers new writes up to
500 ms later.
