# A delayed DELETE removed a file that was uploaded again

**Found by** an independent model tester of backups.

**How it showed.** The connection of a pruning's DELETE was reset, and its retry succeeded. The same feed was then archived again, the first request
arrived, and the restore failed with a missing file.

**Cause.** A file's name is its hash, so a later upload had the name that a request under way deletes.

**Fix.** No writer uses a name whose deletion is unconfirmed. Pruning counts each request in `unconfirmed-deletions` before it sends it, and takes that back only
if the first attempt succeeds. A file with a count is stored as `files/<hash>.<count>`. A reader that misses the plain name lists the files, so it needs no record,
and a copy of the bucket in a directory restores too.

**Rejected.** A conditional DELETE cannot tell two uploads of the same bytes apart, because they have the same tag. Waiting until the request's signature has expired would stop the archive
for minutes. A new name for every upload would need a listing for each read.

**Tests.** `late_deletion_spares_a_file_that_was_uploaded_again` and `files_with_a_suffix_are_restored_and_pruned`.

**Cost.** Two small writes for each 256 deleted files, and one HEAD for each file that a restore reads. The record keeps about 70 bytes for each file of an unconfirmed request.
