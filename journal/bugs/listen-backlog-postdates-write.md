# A pipelined request postdated a write in the listen backlog

**Found by.** An independent model tester of [the earlier fix](unread-connection-postdates-write.md).

**How it showed.** At `--max-connections`, a price waited in the backlog, a later one was acknowledged, and
the first client pipelined a request. The earlier price won in 12 of 12 rounds.

**Cause.** The uncertainty began with the first read, after the wait for a free connection.

**Fix.** If a plain connection already has bytes when it is admitted, they may have arrived at any time since
it was established, which the kernel tells.

**Test.** `pipelined_request_does_not_postdate_a_write_in_the_listen_backlog` failed without the fix.

**Cost.** One `ioctl` for each plain connection, not measured.

**First attempt.** It counted from the time at which the backlog was last empty. Another model tester showed that a write
was then refused for a change 3 s before its connection. The test now has such a write.

**Open.** If a connection idles in the backlog, and then sends a write and a pipelined request before it is admitted,
the write can get 503 for a conflicting change during the idle time. The kernel has the times of the connection and of
its last byte, which are the same as in the history above, where the refusal is needed. Its count of data segments
would tell the two apart only if both requests share one segment, so that was not built.
`a_pipelined_write_has_not_arrived_while_its_connection_idles_in_the_listen_backlog` is expected to fail.
