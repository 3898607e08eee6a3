# The follower swapped the columns of an attached partition

**Found by.** An independent model tester of the connectors.

**How it showed.** Rows got their cost as their price.

**Cause.** Every row was read by the last Relation message, whatever its OID.

**Fix.** The key's column is kept for each OID, and the other values come from the table.

**Test.** In `postgresql-cases.test.js`: "the index follows a partition with another column order".

**Cost.** [postgresql-follower.md](../postgresql-follower.md) has the cost and the rejected designs.
