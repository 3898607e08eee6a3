# The follower's advice made a table read-only

**Found by.** An independent model tester of the connectors.

**How it showed.** After the advised `REPLICA IDENTITY FULL`, PostgreSQL refused every update of a table whose
publication has a column list.

**Cause.** The identity must consist of published columns.

**Fix.** With a column list or a generated column, the advice is a unique index on the key and the current
identity, which still covers a row filter.

**Test.** `postgresql-cases.test.js`: "a replica identity without the key, under a column list and a row
filter". The generated column matters from PostgreSQL 18 on, which was not run.

**Cost.** None.
