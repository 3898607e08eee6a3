# Reads got 500 while two replicas had modified index files

**Found by** an independent model tester of storage, once, in a recorded history.

**How it showed.** Another program opened the index files of several members for writing. 45 reads got 500 `internal` instead of 503.

**Cause.** A replica declined with `Failed` both for its own files and for a bug. Two such replies end a read with 500, so that one query
does not panic everywhere. A healthy third replica was not asked either.

**Fix.** A failed checksum or an I/O error declines as `Unsuitable`, for forwarded reads and for calls to shards.

**Test.** `shard_reads::read_gets_503_while_every_member_has_a_modified_index_file` on processes.

**Cost.** Such a read asks every replica before its refusal.

The tests of SIGBUS in `read_routing` had stopped reaching that signal once each file had its own inotify watch. They now remove that
watch first, through `pidfd_getfd`. Removing the file's last link was tried first, and does not end the watch of an open file.
