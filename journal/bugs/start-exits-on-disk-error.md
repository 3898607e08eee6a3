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

## A waiting node answered no request

Raft counts what it reads at a start as durable, so the whole start waited for the fsyncs. Now only Raft waits.

| File that cannot be synced | Meanwhile | Afterward |
| --- | --- | --- |
| The log or the task store | Is read without a write, and the committed entries are applied | Is rewritten from memory, because the page cache may have dropped what was read. Then Raft starts |
| The payload journal | Its records are readable and count in no majority. No slot is written | Is synced, and records that it no longer holds are dropped |
| An existing directory | Is used | Is synced with the files above |

The node forwards searches or answers them as stale, and reports `storageError`. A start that could not
write `FORMAT_VERSION` still exited, and now retries too.

**Tests.** `node_that_starts_while_fsync_fails_serves_requests`, and on real processes
`nodes_that_start_on_failing_disks_answer_searches_and_then_recover` and
`start_waits_until_it_can_write_the_format_version`.

**Limit.** A node still waits without answering if it cannot read its stores, which hold its identity and
the API keys, or must first create or migrate them or `FORMAT_VERSION`.

**Cost.** None without a fault. Until the error ends, such a node knows no leader and refuses writes. The
rewrite needs space for a second copy of the store.
