# A restore needed a disk as large as the archive

**Found.** An independent model tester of the backup commands sent 150 feeds of 4 MB to a node with a disk of 400 MB.
The restore filled that disk.

**Cause.** `restore` copied every archived payload into the data directory, for the new cluster to apply. With shards,
the voter held those of all shards.

**Fix.** The command applies every finished task itself, from the backup (`index_rebuild.rs`). It completes the merges
and commits a checkpoint after each 32 MiB or 2,048 tasks, which frees the replaced files. Only the tasks that the old
cluster had not finished are left to the new one, so that an operator can still fail one that crashes the engine. Each
shard replays its own decisions, and the new cluster retains none of them.

**Tried.** Batches of 256 tasks, as the new cluster formed them, would hold 256 feeds in memory, so a batch also ends at
16 MiB. A shard keeps each replaced version for 5 s, which a replay has no use for, so those are dropped too.

**Test.** `restore_needs_no_disk_for_the_archived_payloads`, and the size of the voter's payloads in
`shard_recovery.rs`.

**Cost.** The replay has moved from the first start into the command. All shards must now end with the same task, so the
voter prints the `--until-task` for the others, and a member refuses a backup that grows while it reads it without that
flag.

With an archive of 326 MB (80 feeds that replace a catalog of 4 MB, and 3,000 price changes), the data directory peaked at
34 MB, against 341 MB. The time until the first search was 12.3 s against 12.8 s. Each is one run on a busy machine, of a
build with little optimization against the release.
