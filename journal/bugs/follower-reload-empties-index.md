# The follower's reload emptied the live index, and was not automatic

**Found by.** Known from the caveats of the manual.

**How it showed.** A missing slot emptied the index until the load ended. A rewrite, a new column's
default or an attached partition never reached the index.

**Cause.** The load began by deleting all documents, and nothing watched the catalog.

**Fix.** A reload overwrites documents and deletes the rest at its end. Every change of the table's
definition causes one.

**Test.** In `postgresql-cases.test.js`: "a reload keeps the documents and the settings", "the index
follows changes that the stream omits", and "... an attached and a detached partition".

**Cost.** [postgresql-follower.md](../postgresql-follower.md) has the cost and the rejected designs.
