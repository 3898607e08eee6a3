# A byte without a UTF-8 form stopped the follower

**Found by.** An independent model tester of the connectors.

**How it showed.** In an SQL_ASCII database, one Latin-1 byte ended the stream at every start, also after the
row was corrected.

**Cause.** PostgreSQL converted every value of the stream to UTF-8.

**Fix.** The stream is not converted, and keys return to the server as hex. A read that fails to convert is
halved until the row is found, which is reported and has no document. Replacing the slot instead would cost a
reload for each such write.

**Test.** `postgresql-cases.test.js`: "a byte that ... cannot convert blocks no other row".

**Cost.** About 30 more queries for each such row in a full batch.
