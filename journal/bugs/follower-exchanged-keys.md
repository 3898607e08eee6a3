# The follower dropped rows whose keys were exchanged

**Found by.** An independent model tester of the connectors.

**How it showed.** With a deferrable key, `SET id = id + 1` left rows without documents.

**Cause.** Each old row deleted its key, also if an earlier change had given that key to another row.

**Fix.** The stream supplies only keys. Their rows are read from the table.

**Test.** In `postgresql-cases.test.js`: "the index follows exchanged keys".

**Cost.** [postgresql-follower.md](../postgresql-follower.md) has the cost and the rejected designs.
