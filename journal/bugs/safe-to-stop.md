# A node was safe to stop while another could not write its log

**Found.** An independent tester, from reading the code; a test then reproduced it.

**Cause.** Any voter with a read lease counted toward the remaining majority.

**Fix.** A voter counts only with a verified disk and without a `storageError`.

**Test.** `voter_that_cannot_write_its_log_replaces_no_other`. No test covers the unverified disk.

**Cost.** None: the status already had both fields.
