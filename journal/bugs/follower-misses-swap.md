# The follower missed a swap of its index

**Found by.** An independent model tester of the connectors.

**How it showed.** An earlier copy was swapped in, and kept an old price and a deleted part for good.

**Cause.** The follower judged the index by its tasks, which stay with the name.

**Fix.** Checkpoints. [postgresql-follower.md](../postgresql-follower.md) has the design and the failed
attempts.

**Test.** `postgresql-cases.test.js`: "an earlier copy that is swapped in is reloaded", and "a write that the
cluster loses is repeated".

**Cost.** Two tasks every 10 s while the database is written.
