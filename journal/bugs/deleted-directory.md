# A running node never recovered from a deleted directory

**Found by.** An independent model tester of storage.

**How it showed.** After `indexes/` or `payloads/staging/` was deleted, every download failed and
was retried forever.

**Cause.** The directories were created only at a start.

**Fix.** The index engine and the payload store check their directories periodically and create
missing ones. The inotify watch is renewed, a deleted `indexes/` counts as corruption, and the files
of a deleted `payloads/` are fetched again.

**Rejected.** Exiting the process. It holds the only copy of its log if that was deleted too.

**Tests.** `running_node_restores_deleted_directories`.

**Cost.** About four system calls a second.
