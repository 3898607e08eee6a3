# The follower loaded the rows of an unpublished child table

**Found by.** An independent model tester of the connectors.

**How it showed.** A history table's rows replaced current ones.

**Cause.** The load selected without `ONLY`.

**Fix.** One query, with `ONLY` for an unpartitioned table, serves the load and the stream.

**Test.** In `postgresql-cases.test.js`: "the load has only the published rows and columns".

**Cost.** [postgresql-follower.md](../postgresql-follower.md) has the cost and the rejected designs.
