# A prepared CSV upload diverged during a rolling upgrade

**Found by.** An independent model tester of the import fixes.

**How it showed.** With `A1,"Pad⏎Height: 52,9"` in a large file, upgraded nodes stored the documents while
nodes of 0.2.0 failed the task. After a simultaneous restart every node diverged on replay.

**Cause.** A task is prepared under the newest rules. A batch of cluster version 2 used that preparation
unless a flag said that the rules differ, and a fix that accepts more files did not set it.

**Fix.** A batch of version 2 uses no preparation of a CSV upload, so no later change of the rules needs the
flag.

**Test.** `a_batch_of_version_2_refuses_a_decimal_comma_in_a_multi_line_cell_that_was_prepared`.

**Cost.** Until the upgrade ends, an upgraded node indexes a CSV feed twice, and later tasks wait for the
second time.
