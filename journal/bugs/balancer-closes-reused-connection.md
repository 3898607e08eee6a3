# Behind HAProxy, curl sent a write twice

**Found by.** An independent model tester of the connectors.

**How it showed.** A write's node failed while it was the second request of a connection. libcurl resent
it by itself, and the second task reverted a later price.

**Cause.** HAProxy sends its error reply only for a connection's first request, and otherwise closes the
connection to make the client retry.

**Fix.** A write passes the frontend a second time, as the first request of a local connection. `option
httpclose` also works, but would end keep-alive for searches.

**Test.** `load_balancer::a_failed_connection_repeats_a_large_search_and_gives_a_write_500`.

**Cost.** Each write opens a local connection and one to its node.
[load-balancer.md](../load-balancer.md) has the measurements.
