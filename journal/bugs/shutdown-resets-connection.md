# A stopping node reset a connection that had just arrived

**Found by.** `upgrade_and_rollback_fail_no_request`, once.

**How it showed.** A write that was sent as its node closed the listener got no response, after 0.3 ms.

**Cause.** Inferred from that timing: the last `accept` was asynchronous, so it missed connections that the
reactor had not reported.

**Fix.** The node accepts with system calls until the backlog is empty. A handshake that completes between
the last of them and `close` is still reset.

**Test.** `shutdown_accepts_a_connection_that_the_reactor_has_not_reported`, which also asserts that the former call misses it.

**Cost.** None.
