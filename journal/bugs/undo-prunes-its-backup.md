# Seven runs of `restore-index` deleted the history that the eighth needed

**Found.** An independent tester of the operator's tools undid a mistake in ten indexes, one by one.
The last three could never be restored.

**Cause.** `--follow` takes a generation after each run, and pruning counted it like a daily one.

**Fix.** A generation that is taken before the interval has passed is marked as additional. It is
not counted, and does not postpone the next periodic one.

**Tried.** Pruning by age was rejected, because a single `backup` has no interval.

**Test.** `generations_that_follow_undos_do_not_push_out_older_ones`.

**Cost.** Each restored index stays in the directory until its periodic generation is pruned. Not
measured.
