# The follower missed changes while a catalog change was in effect

**Found by.** An independent model tester of the connectors.

**How it showed.** A part stayed for good if it was deleted while its table was outside the published schema,
or while its partition's replica identity lacked the key.

**Cause.** The stream omits the change or its key, and the catalog change was undone before the follower
compared definitions. A NULL key in the stream is no evidence: an update of the key has no old tuple at all.

**Fix.** For a partition, and under a publication of schemas, the definition includes the `xmin` of the
`pg_class` rows and of the identity's index.

**Test.** `postgresql-cases.test.js`: "a table that left the published schema meanwhile", and "a partition
whose replica identity lacked the key meanwhile".

**Cost.** Any `ALTER TABLE` or `GRANT` on such a relation causes a reload.
