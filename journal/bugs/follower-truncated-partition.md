# Truncating one partition emptied the follower's index

**Found by.** An independent model tester of the connectors.

**How it showed.** The documents of every other partition vanished. With `publish_via_partition_root`,
the truncated partition instead kept its documents.

**Cause.** Any Truncate message deleted all documents, and a published root gets none for one partition.

**Fix.** A truncation changes `relfilenode`, and with it the table's definition, which causes a reload.

**Test.** In `postgresql-cases.test.js`: "the index follows a truncated partition", and "... of a
published root".

**Cost.** [postgresql-follower.md](../postgresql-follower.md) has the cost and the rejected designs.
