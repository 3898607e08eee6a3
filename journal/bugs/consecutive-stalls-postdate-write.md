# Two consecutive stalls let a pipelined write revert a later one

**Found by** an independent model tester of the write order.

**How it showed.** A node stalled twice, about 1 ms apart. A write arrived in the first stall, and a pipelined request
in the second. In 3 of 60 rounds the write reverted a price that another node had acknowledged 150 ms after its arrival.

**Cause.** The [uncertainty of the arrival](later-bytes-postdate-write.md) began with the second stall, although
the node had not read the socket between the two.

**Fix.** Stalls that are at most 25 ms apart count as one.

**Test.** `pipelined_request_does_not_postdate_a_write_across_two_stalls`.

**Cost.** A pipelined write is refused for a conflicting write from any of those stalls, back to its connection's
previous response.
