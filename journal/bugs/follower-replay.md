# A restart of PostgreSQL reverted the follower's index

**Found by.** An independent model tester of the connectors.

**How it showed.** PostgreSQL sent confirmed transactions again, as it may. Fresh reads showed a deleted
part, a price that was never committed, or after a truncation an empty index.

**Cause.** Intermediate states of a large transaction had its commit's version, and a truncation was an
unversioned deletion of all documents.

**Fix.** A repeated message only makes the follower write the current row again.

**Test.** In `postgresql-cases.test.js`: "a transaction with a deletion that PostgreSQL sends again
reverts nothing", and the same with a truncation.

**Cost.** [postgresql-follower.md](../postgresql-follower.md) has the cost and the rejected designs.
