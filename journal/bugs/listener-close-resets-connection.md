# A graceful restart reset a connection

**Found by** `rolling_restart_fails_no_request`, [once in about 500 restarts](../flaky-tests.md).

**Cause.** Linux resets a connection that is established between the last `accept` and the `close` of the listener.

**Fix.** A socket filter drops SYN segments from 20 ms before the last `accept`. Such a client repeats its SYN and is refused, so it knows
that its request was not sent.

**Test.** `shutdown_establishes_no_connection_after_the_last_accept`.

**Cost.** A shutdown takes 20 ms longer, and a client that connects in that time learns of the refusal after 1 s. A handshake with a
round trip above 20 ms can still end after the close. The node's health checks have then failed for 3 s.
