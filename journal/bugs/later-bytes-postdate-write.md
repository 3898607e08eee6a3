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

## Second round

**How it showed.** Three processes, with TLS. A chunked request behind a chunked write reverted a price in 8 of 8 runs,
and a stall of about 60 ms in 2 of 8. A write with trailers or a chunk extension on its last chunk got a needless 503
after a stall in 8 of 8. None of these occurred after the fix, with or without TLS.

**Cause.** The byte count and the last 8 bytes only approximated the end of a request. The tick of 100 ms hid short stalls.

**Fix.** `request_boundaries.rs` follows the framing of the plaintext, and bytes that are still in the socket count too.
The tick is 10 ms, and the last 64 stalls are kept, so that a short one does not replace a long one. The uncertainty
never reaches back before the connection's previous response: 480 of 480 pipelined writes succeeded under repeated stalls.

**Rejected.** hyper tells its unparsed bytes only when the connection ends, so the framing is read twice.

**Test.** `later_bytes_are_detected_exactly_for_every_framing`, `a_chunked_request_behind_a_chunked_body_is_detected`,
`a_request_that_is_still_in_the_socket_is_detected` and `pipelined_request_does_not_postdate_a_write_in_a_briefly_stalled_node`.

**Cost.** A scan of each request's head, and 100 timer wakeups a second instead of 10. Not measured.
