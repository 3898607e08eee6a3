# One hung node stalled the follower for ten minutes

**Found by.** An independent model tester of the connectors.

**How it showed.** No price arrived, although the other nodes accepted writes.

**Cause.** The only request in flight had a timeout of 600 s. A request of the first load also had no
bound in bytes.

**Fix.** A request is repeated with its idempotency key after 5 s, and the timeout doubles for an
expensive write. Rows are sent in requests of 8 MiB.

**Test.** In `postgresql-cases.test.js`: "a request without a response is repeated, and reverts nothing
later", and "the requests of a load are bounded in bytes".

**Cost.** [postgresql-follower.md](../postgresql-follower.md) has the cost and the rejected designs.
