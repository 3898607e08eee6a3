# A follower with a backlog refused price changes although its disk had space

**Found by.** An independent model tester of the disk fixes.

**How it showed.** A follower returned with a backlog of 110 MB, and the other one stopped. Price
changes got `no_quorum` for 4 s, with 120 MiB free.

**Cause.** The [space for the next checkpoint](small-additions-fill-disk.md) counted four times
the whole backlog, which no single checkpoint writes.

**Fix.** The estimate leaves out finished tasks that the replica has not applied. It never makes a
payload of at most 16 KiB leave more than the fixed reserve, because a fast replay or a queue of feeds
can still make it large.

**Tests.** `follower_with_a_backlog_stores_the_writes_that_fit`,
`small_write_is_stored_while_the_whole_reserve_is_free`.

**Cost.** Small writes can take space that a checkpoint needs. That checkpoint then writes nothing,
and the log keeps the space for a deletion. Not measured.
