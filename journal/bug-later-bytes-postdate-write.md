# A pipelined request postdated the write before it

**Found** by an independent model tester of write histories. A price change waited in a paused follower, a later
one was acknowledged, and the first client pipelined a search. Its write then reverted the later price.

**Cause.** The kernel keeps only the time of a connection's last data.

**Fix.** A connection counts the bytes that it reads. If they exceed the request, and the process has just
stalled, the write may have arrived at any time since the stall began. It is refused if it may revert another.

**Rejected.** Treating every request of several TCP segments as uncertain would refuse clients that send head and
body separately.

**Test.** `pipelined_request_does_not_postdate_a_write_in_a_paused_node`.

**Cost.** One atomic addition for each read. A stall below 125 ms can escape the detection.

**Chunked bodies.** Their size on the connection is unknown, so a connection keeps its last 8 bytes. Unless they are
the end of a chunked body, later bytes have arrived. Trailers count as later bytes. Treating every chunked write as
uncertain was rejected: it would refuse consecutive writes of one document after any scheduling delay. The test is
`pipelined_request_does_not_postdate_a_chunked_write_in_a_paused_node`.

**Open.** The short stall: a shorter tick, which was not tried, would refuse pipelined writes after ordinary scheduling
delays. Also a chunked request behind a chunked write. The expected failures are
`pipelined_request_does_not_postdate_a_write_in_a_briefly_stalled_node` and
`a_chunked_request_behind_a_chunked_body_is_detected`.
