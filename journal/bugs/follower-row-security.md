# The follower's first load omitted rows under row-level security

**Found by.** An independent model tester of the connectors.

**How it showed.** The load had the rows that a policy showed, and the stream all rows.

**Cause.** The load ran with `row_security = on`.

**Fix.** Such a table is refused before any write, with the `ALTER ROLE` that corrects it. So are a
missing privilege, an incomplete publication and a replica identity without the key.

**Test.** In `postgresql-cases.test.js`: "row-level security is refused with the SQL that corrects it",
and its three siblings.

**Cost.** [postgresql-follower.md](../postgresql-follower.md) has the cost and the rejected designs.
