# A pipelined request postdated a write that its node had left unread

**Found by.** An independent model tester of write histories.

**How it showed.** A follower without a lease received a price with an API key, the leader acknowledged a
later price, and the first client pipelined a search. The earlier price won in 6 of 6 rounds. A gzip price
list that waited for memory did the same in 3 of 3.

**Cause.** The kernel keeps only the time of a connection's last data. [The earlier
fix](later-bytes-postdate-write.md) allowed for stalls of the process, but not for a running node that
waits for the key barrier or for memory.

**Fix.** A connection records its first read since the socket was last empty. If later bytes follow a write,
it may have arrived at any time since that read, whatever the node waited for. It is refused if it may revert
another.

**Test.** `pipelined_request_does_not_postdate_a_write_that_waits_for_its_key` failed without the fix, and
both scripts of the tester pass. `a_request_may_have_arrived_at_any_time_since_its_socket_was_empty` checks
the bound.

**Cost.** One clock read and one uncontended lock for each request, not measured. Only a client that pipelines
can get the 503.

**Rejected.** Counting from the head of the request would refuse a slow upload for every conflicting write
during it.
