# `restore` exited 0 without an archive file, and did not name a damaged one

**Found.** An independent tester of the operator's tools removed an archive file, and flipped a bit
in a record's version.

**Cause.** The restore stopped silently at a gap, and nothing recorded that a last file had existed.
The version is outside the record's hash, and its error had no file name.

**Fix.** A gap fails the restore, and the error gives the `--until-task` that accepts it. The
`owner` record names a task of the newest generation or archive file. Directories that only earlier
releases wrote lack that task, so the loss of their last file stays unnoticed. The version error
names the file.

**Tried.** Recording the last task on every append was rejected: a copy of a directory that is being
written would then usually be refused.

**Test.** `restore_refuses_a_backup_with_a_missing_or_damaged_record`.

**Cost.** One more small record for each generation and each new archive file. Not measured.
