# A corrupt last archive file blocks later backups

**Found by** an independent model tester of the operator's tools.

**How it showed.** After one flipped bit, `backup --follow` cannot start, `backup` exits 1 without pruning, and `restore` refuses the later, intact generation.

**Cause.** The catalog and the timeline read the last archive file although the generation includes its tasks.

**Fix.** Open, not attempted.

**Test.** `corrupt_last_archive_file_fails_no_later_backup`, expected to fail.

**Cost.** None.

**Later.** [restore-checks.md](../restore-checks.md) settles the open part.
