# Nodes with damaged files did not repair each other after a start

**Found by.** An independent model tester of storage. Two damaged files on each node were a lead
from the same review.

**How it showed.** Three nodes started with a flipped bit in a different index file each, and none
answered searches again.

**Cause.** A failed load forgot the checkpoint, whose list of files the repair needs. One failed
repair had the same effect. Unreadable files at a start were only replaced from a whole snapshot. A
peer that failed on one file was excluded for all others.

**Fix.** A failed load keeps the checkpoint that it has read. Without a snapshot offer, unreadable
files are repaired one by one too. A peer that has failed is tried last for the other files.

**Tests.** `nodes_that_start_with_different_damaged_files_repair_each_other`,
`replicas_with_two_damaged_files_each_repair_each_other`. The model engine now also fails to serve
the files that it cannot read.

**Not reproduced.** The block with two damaged files. Its scenario also passes with a failed peer
excluded for the round, and so did three variants with full disks and slow links. That part of the
fix rests on reading the code.

**Cost.** A transfer whose only source is lost waits for one more timeout. Not measured.
