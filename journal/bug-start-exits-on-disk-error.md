# A node exited if its disk was full or failed at the start

**Found by.** An independent model tester of the disk fixes.

**How it showed.** All nodes exited when they started while overwrites got `ENOSPC`, as on a full
copy-on-write file system. They also exited while writes or fsyncs got `EIO`.

**Cause.** A start rewrites the payload journal and syncs directories. Only the two stores retried,
and only on a full disk.

**Fix.** The index directory, the payload store and both stores are opened again each second, unless
the error names a wrong path, a permission or a read-only file system. `SIGTERM` ends the wait.

**Tests.** `start_waits_while_fsync_fails`. The retry of the index directory and the signal were
checked only on real processes, with injected errors.

**Open.** A waiting node answers no request, because Raft counts what it reads at a start as durable.
`node_that_starts_while_fsync_fails_serves_requests` is expected to fail.

**Cost.** None without a fault.
