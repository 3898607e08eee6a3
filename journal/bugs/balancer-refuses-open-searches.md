# HAProxy refused the searches that were open when the majority was lost

**Found by.** An independent model tester of the connectors.

**How it showed.** After three of five nodes were killed or paused, open searches got 503 or a closed
connection, although two nodes could answer.

**Cause.** The backend was chosen once for each request, so retries stayed among the lease holders after
none was left.

**Fix.** That backend has a backup server, which passes the request through the frontend again, to the
available nodes and without the added `Lockstep-Read: fresh`.

**Test.** `load_balancer::a_search_that_outlasts_every_lease_is_answered`.

**Cost.** A second pass for each search while no node holds a lease.
[load-balancer.md](../load-balancer.md) has the measurements.
