# The archive stood still while old generations were deleted

**Found.** An independent model tester of the backup commands lost every node 8 s after a generation in S3, and with
them every task since that generation.

**Cause.** Pruning read each kept archive object and deleted each expired one, a request at a time, on the thread of the
archive and under a lock that the archive needed. The upload of a task state blocked that thread too, and the store held
its cache lock during requests.

**Fix.** The archive waits for no other work. Each step of a generation or a pruning is a job on another thread, and the
cache is never locked during a request. The archive reserves the files of a page before it looks for them, and pruning
skips those. It waits only if a file with the same content is being deleted at that moment. Pruning sends 16 requests at
once and deletes 256 files with each, because a generation that a gap needs waits for it.

**Tried.** One blocking job for the whole pruning was rejected: SIGTERM would wait for it, or the lock of the directory
would end before it.

**Test.** `archive_continues_while_old_generations_are_deleted` holds every deletion.
`archive_waits_only_for_the_deletion_of_its_own_file` covers the reservations.

**Cost.** None. The tester's case now loses 0.8 s. On a saturated uplink the archive still shares the bandwidth with up
to 16 parts of a generation.
