# Small additions left no space to log a deletion

**Found by.** An independent model tester of storage.

**How it showed.** Additions of 58 KB filled a 128 MiB volume so completely that the deletion of
their index could not be logged.

**Cause.** A payload was admitted by the space that was free at that moment. Its segment stayed on
the heap, and the checkpoint that packed it took the last byte, failed, and kept its packs.

**Fix.** A new payload leaves four times the size of each payload that no checkpoint includes,
counting up to 1 MiB of each. Preparations and merges leave the size of the sections that are on the
heap. A checkpoint writes its packs only if all fit and leave as much again, up to 4 MiB; it skips
the rewrite of half-used packs first.

**Rejected.** A fixed headroom for checkpoints. It would refuse the small checkpoint that frees a
deleted index.

**Tests.** `additions_leave_space_for_the_checkpoint_of_earlier_ones`,
`a_checkpoint_that_does_not_fit_takes_no_space_from_the_log`,
`preparations_leave_space_for_the_sections_on_the_heap`.

**Cost.** A nearly full disk refuses additions earlier. Each node reads the sizes of the tasks after
its checkpoint once a second. Not measured.
