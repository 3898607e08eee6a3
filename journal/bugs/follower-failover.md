# The follower's reload omitted rows after a failover

**Found by.** An independent model tester of the connectors.

**How it showed.** Rows whose deletion the failover had undone stayed missing.

**Cause.** The version was the LSN, which the promoted server had lowered below the floors of those ids.

**Fix.** Versions derive from task uids. A new timeline causes a reload, and a write that is skipped as
outdated is an error.

**Test.** In `postgresql-cases.test.js`: "a failover that loses transactions gives the promoted table".

**Cost.** [postgresql-follower.md](../postgresql-follower.md) has the cost and the rejected designs.
