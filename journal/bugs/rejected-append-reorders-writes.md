# A write passed one whose append Raft had rejected

**Found by.** The simulator, with seed 9503. It was first taken for a [clock error](clock-rate-reorders-queue.md).

**How it showed.** On an unreliable network, a write was registered before a conflicting queued write that had
arrived 2 s earlier at the same node.

**Cause.** openraft rejects appends while the leader's lease has expired, and accepts later ones once a majority
answers again. The session read the results in order, so an earlier uncommitted append hid the rejection for
525 ms. Meanwhile it proposed the second write.

**Fix.** `append_commands` waits until Raft has handled the call, and fails if it was rejected. The session then
ends, and the next one orders the writes again. It now [repeats the append](expired-lease-restarts-write-queue.md) first.

**Rejected.** `preceding_request_id` fences only queued writes. openraft's precondition on the last log id would
fail whenever another component appends an entry.

**Test.** `no_write_passes_one_whose_append_was_rejected` in the simulator. Before the fix, 22 of its 60 writes
were passed and then refused.

**Cost.** One exchange between two tasks of the leader for each append. The append itself does not wait for it.
Not measured.
