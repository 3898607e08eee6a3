# The follower missed a swap that was undone

**Found by.** An independent model tester of the follower.

**How it showed.** An index was swapped in, and out again before the next checkpoint. The changes of those
seconds went to the wrong index, and were never repeated.

**Cause.** Only checkpoints tested which index has the name.

**Fix.** A swap is a task, so it leaves a gap in the uids of the follower's tasks. A batch with such a gap
tests the floors at once, and a failure causes a reload.

Two swaps could still enclose a write but not the test after its batch. A write of rows cannot carry the test, and a key
for one index cannot list swaps. But each write sets the floors of its ids, so the test now also has one id of every
write since the gap, at a version just below that floor. One task thus shows that the same index has the checkpoint and the writes.

**Test.** `postgresql-cases.test.js`: "a write during a swap that is undone before the next checkpoint is
repeated", "a write is repeated if both swaps enclose only its batch" and "the tasks of other clients cause no reload".

**Cost.** One task that changes no document for each batch that follows another client's task.

**Tried.** With a version in each row, the test lacks the `version` parameter, which had made it fail in an index without versions. It then stored its
rows in an index that had just been deleted. Each id now has two rows, which fail in any index.
