# The follower's slot passed unwritten changes

**Found by.** An independent model tester of the connectors.

**How it showed.** After a write of 35 s and a node's failure, a price change and a deletion were lost
for good.

**Cause.** psycopg2 answers a keepalive by confirming the server's position if the last message's LSN is
below the last confirmed one. That holds inside a transaction that began earlier, while committed rows
were still buffered.

**Fix.** The follower exchanges the protocol's messages itself, and confirms only after the tasks have
succeeded.

**Test.** In `postgresql-cases.test.js`: "a keepalive confirms no unwritten change".

**Cost.** [postgresql-follower.md](../postgresql-follower.md) has the cost and the rejected designs.
