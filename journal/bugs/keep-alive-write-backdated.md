# A write on a connection that was accepted late passed a feed

**Found** by an independent model tester of write histories. A client connected to a follower during a pause of
1.4 s, searched, and then changed a price on that connection. The change passed a queued feed, which reverted it.

**Cause.** After a late accept, every request of the next second was dated by the connection's first bytes. That
rule detects clients that have timed out behind a TLS handshake, and was later used for the order too.

**Fix.** The arrival time and the start of the client's wait are separate (`client_socket.rs`). The rule changes
only the latter, and only for the first request.

**Test.** `a_late_accept_backdates_no_arrival`.

**Cost.** None.
