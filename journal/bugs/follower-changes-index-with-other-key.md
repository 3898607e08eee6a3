# The follower changed an index with another primary key

**Found by.** An independent model tester of the follower.

**How it showed.** The follower refused the index, but had already replaced its `versionAttribute`, which
clears the floors.

**Cause.** Only the first upload compared the primary keys.

**Fix.** Unless the index's newest write is its own, the follower first uploads an unused id with
`skipCreation` and its primary key. The manual's key cannot read the index's primary key.

**Test.** `postgresql-cases.test.js`: "an index with another primary key is refused unchanged".

**Cost.** One read of the task list at each start, and one task before a first load.
