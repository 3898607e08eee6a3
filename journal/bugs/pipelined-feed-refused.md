# A feed with a pipelined request was refused for a change during its upload

**Found by.** An independent model tester of [the fix](unread-connection-postdates-write.md) that caused
it.

**How it showed.** A 120 MB feed got 503 in 3 of 22 rounds, for a change that was acknowledged up to 0.46 s
before its last byte.

**Cause.** The socket was never empty while the client sent faster than the node read.

**Fix.** The uncertainty also restarts at each read after which the socket holds less than the rest of the
body, with a margin of 128 KiB for TLS. A chunked body gains this only from larger chunks.

**Test.** `a_feed_has_not_arrived_while_its_socket_holds_less_than_its_rest` failed without the fix.

**Cost.** One `ioctl` for each read of a body above 128 KiB, not measured.

## Chunked bodies

**Found by** another independent model tester, who saw the 503 in 2 of 12 rounds with chunks of 64 KiB.

**Cause.** The length of a chunked body is unknown, so the node cannot compare it with the unread bytes.

**Fix.** It compares afterward. Each read within a chunked body records the time and an upper bound of the bytes that
have arrived. If the request is incomplete once all those are read, its end had not arrived at that time.

**Test.** `a_chunked_feed_has_not_arrived_while_its_socket_lacks_its_last_chunk`, and for the bound
`a_sample_postdates_a_chunked_body_only_if_it_excludes_the_last_chunk`.

**Cost.** One `ioctl` for each read of a chunked body, not measured. The margin is up to 64 KiB and one read larger
than with `Content-Length`.
