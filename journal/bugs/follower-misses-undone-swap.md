# The follower missed a swap that was undone

**Found by.** An independent model tester of the follower.

**How it showed.** An index was swapped in, and out again before the next checkpoint. The changes of those
seconds went to the wrong index, and were never repeated.

**Cause.** Only checkpoints tested which index has the name.

**Fix.** A swap is a task, so it leaves a gap in the uids of the follower's tasks. A batch with such a gap
tests the floors at once, and a failure causes a reload.

**Still open.** Two swaps that enclose a write but not the test after its batch. A write of rows cannot carry
the test, and a key for one index cannot list swaps.

**Test.** `postgresql-cases.test.js`: "a write during a swap that is undone before the next checkpoint is
repeated", and "expected to fail: a write is repeated if both swaps enclose only its batch".

**Cost.** One task that changes nothing for each batch that follows another client's task.
