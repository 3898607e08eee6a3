# The permit for large documents deadlocked a pool

**Found by.** A model reviewer of 0.4.0.

**How it showed.** Only in the test below, which uses the real permit and sort. It stands for a task that patches several segments with
documents of over 10 MiB and over 65,536 distinct filterable values. Every replica would get that task, and the permit has no timeout.

**Cause.** The holder of the permit sorted in parallel. Another thread took half of the sort, and while it waited for a part of that, it
took another chunk and waited for the permit.

**Fix.** The holder does all of its work on its own thread.

**Test.** `sorts_under_a_permit_finish_while_other_chunks_wait_for_it`.

**Cost.** The values of one document of 1 MiB or more are sorted on one thread. That was not timed.
