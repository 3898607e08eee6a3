# A restarted `backup --follow` forgot a gap

**Found.** An independent tester of the operator's tools restarted the command while it copied the
generation after a gap. It took no other, the backup age was 2 s, and a restore lost 30 of 30 price
changes.

**Cause.** The gap was kept only in memory.

**Fix.** At its start the command reads the archive after the newest generation, for gaps and for
swaps of restored indexes.

**Test.** `restarted_archive_takes_the_generation_that_a_gap_needs`.

**Cost.** Each start reads the archive records of up to one generation interval. Not measured.
