# One fast clock held the backup age at 0

**Found.** An independent tester of the operator's tools took a backup through a node whose clock
was a day fast.

**Cause.** The node stamped the backup with its own wall clock, and the recorded time only rises.

**Fix.** The stamp and the age use the cluster's median time.

**Test.** `backup_age_grows_after_a_backup_from_a_node_with_a_fast_clock`.

**Cost.** Not measured.
