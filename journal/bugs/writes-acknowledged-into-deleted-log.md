# Writes were acknowledged into a deleted log

**Found by.** An independent model tester of the disk fixes.

**How it showed.** After `raft/` or `tasks/` was deleted, a running node did not create it again
within 25 s, and acknowledged writes meanwhile.

**Cause.** A commit to an unlinked file succeeds. Only the scrub opened the file by its path.

**Fix.** Each commit ends by opening the path, and rewrites a missing file from memory before it
returns. An idle node checks both paths every 2 s.

**Tests.** `deleted_stores_are_written_again`.

**Cost.** Two system calls for each commit. Not measured.
