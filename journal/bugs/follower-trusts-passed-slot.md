# The follower trusted an index that its slot had passed

**Found by.** An independent model tester of the connectors.

**How it showed.** After the slot was recreated, or used for another index, the changes of that time never
arrived.

**Cause.** The tasks recorded no LSN.

**Fix.** Checkpoints. [postgresql-follower.md](../postgresql-follower.md) has the design and the failed
attempts.

**Test.** `postgresql-cases.test.js`: "the index is reloaded after ...".

**Cost.** The slot is up to 10 s behind.
