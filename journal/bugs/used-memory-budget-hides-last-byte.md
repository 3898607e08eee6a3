# A price list was refused while another feed used the memory budget

**Found by.** An independent model tester of write histories.

**How it showed.** With a budget of 256 MiB and a feed in preparation, a gzip price list of 234 kB got 503
when a price change followed its last byte by 100 ms.

**Cause.** Without a reservation the node read one chunk at a time, so the last byte stayed in the socket and
the write took no position.

**Fix.** The rest of a body with `Content-Length` is read without a reservation once it fits the socket's
receive buffer and the connection's own buffers.

**Test.** `the_end_of_a_body_in_the_socket_is_noticed_without_free_memory` failed without the fix. The
tester's script passes.

**Cost.** While the budget is exhausted, each upload can hold its socket's buffer size and 512 KiB outside of
it. The kernel held most of those bytes before.

## Without `Content-Length`

**Found by.** An independent model tester of the write queue. The same price list still got 503 when it was chunked.

**Cause.** The fix above needs the number of remaining bytes.

**Fix.** A chunked body is read up to 1 MiB ahead without a reservation. The case of a larger one stays open: any chunk
may be the last, so noticing it takes unbounded memory or a scratch file.

**Tests.** `a_chunked_body_is_read_1_mib_ahead_without_free_memory`. The open case is
`the_end_of_a_chunked_body_above_1_mib_is_noticed_without_free_memory`.

**Cost.** While the budget is exhausted, each chunked upload can hold 1 MiB outside of it.
