# A stalled disk kept finished batches in memory

**Found by.** A model reviewer of 0.4.0.

**How it showed.** Only in the test below. Applied preparations, finished sharded batches and replaced versions were not freed while the collector waited
for the disk or for `update_lock`, and small writes continue without either.

**Cause.** One thread freed memory, refreshed the checkpoint and deleted files.

**Fix.** A thread of its own frees memory.

**Test.** `applied_preparations_are_freed_while_the_collection_of_files_is_blocked`.
