# A full queue answered 429 to the retry of a queued write

**Found by** an independent model tester of client histories. Release 60ca6d0 has the bug too.

**How it showed.** After a leader change, a retry with the `Idempotency-Key` of a queued write got 429, and the original
then got 202. On three processes: fill the queue, pause the original's node, transfer the leadership, and retry.

**Cause.** The logged queue has no keys. Until the original's node submitted it again, the retry could not join it, and
was refused like a new write. From the code, the same held without a leader change while the original's large payload
was being validated or not yet stored,
and for the leader's other refusals: backpressure, a full disk, a crashed preparation and invalid settings.

**Fix.** The leader answers 500 `write_outcome_unknown` in place of any such refusal while another of its entries has the
key, or has an unknown key and the same indexes. A write that is closed for a full disk or a crashed preparation
returns the task of its key, if one was registered meanwhile. A reservation, which exists from cluster version 3,
names its client's key. The log is unchanged.

**Rejected.** Repeating the attempt until the keys are known adds load to a full queue, and below cluster version 3 a
repeated attempt could take a position behind later writes.

**Test.** `full_queue_of_a_new_leader_refuses_no_retry_of_a_queued_write` and
`full_queue_refuses_no_retry_of_a_reserved_write`.

**Cost.** For up to 5 s after a leader change, a new write with a key can get 500 in place of its refusal. A refusal
still says nothing about a request that has not reached the leader.
