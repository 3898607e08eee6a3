# A second `restore-index` was refused after a new backup

**Found.** An independent tester, from reading the code; a test then reproduced it.

**Cause.** The new generation's checkpoint could precede the swap of the first run, and no replay
passed a swap.

**Fix.** A swap that the generation includes, and that precedes every skipped task, is replayed with
all indexes.

**Test.** `new_backup_allows_a_second_undo_before_the_next_checkpoint`.

**Cost.** In that case the other indexes' tasks since the checkpoint are applied too. Not measured.
