# The follower's checkpoint accepted an emptied index

**Found by.** An independent model tester of the follower.

**How it showed.** After `DELETE /indexes/parts/documents` the index stayed empty, even across a restart,
while the slot advanced.

**Cause.** That deletion keeps the floors that a checkpoint tests. The checkpoint's own tasks then hid it
from the check at a start, which reads only the newest task.

**Fix.** Each checkpoint and start lists the deletion tasks since the previous checkpoint, and reloads if
another client's has deleted a document. The list ends at the start of the load, so a deletion causes at
most one reload. During a load only a deletion of all documents counts, and other clients' uploads never
do: a periodic writer would otherwise keep every load from finishing, and the slot would retain WAL
without bound.

**Test.** `postgresql-cases.test.js`: "another client's deletion of ... causes one reload", and "a load is
repeated after a deletion of all documents".

**Cost.** For each checkpoint, one read of the task list, and one more for every 20 deletion tasks.
