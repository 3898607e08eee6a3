# The follower changed an index before it refused to run

**Found by.** An independent model tester of the connectors.

**How it showed.** With a role that lacked `REPLICATION`, it replaced `versionAttribute`, which cleared the
floors, and exited. An invalid slot name was noticed only after a full load.

**Cause.** The setting was written before the replication connection was opened.

**Fix.** It is written once the stream has started. The slot's name and the number of free slots are checked
first.

**Test.** `postgresql-cases.test.js`: "a slot that cannot be used is refused before any write".

**Cost.** None.
