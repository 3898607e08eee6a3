# One change could block the follower for good

**Found by.** An independent model tester of the connectors.

**How it showed.** It exited on the same message after every restart: after a migration that dropped an
enum type, with a column named `lsn`, with the key `2.0`, and with the JSON number `1e400`.

**Cause.** It converted past values with the current catalog, named its version attribute like a
possible column, and treated any refused batch as fatal.

**Fix.** Values come from the table, and the version attribute is `xmin`. A refused batch is bisected,
and the refused row loses its document and is reported. A key that cannot be read, or a slot from before
its publication, causes a reload.

**Test.** In `postgresql-cases.test.js`: "the index follows a replaced enum type", "... a column named
lsn", "... a recreated publication", and "a row that Lockstep refuses loses its document, and blocks no
other".

**Cost.** [postgresql-follower.md](../postgresql-follower.md) has the cost and the rejected designs.
