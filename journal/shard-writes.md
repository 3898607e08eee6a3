# The speed of writes with shards

## Problem

The write path of shards was built for correctness, and timed only with a debug build on a busy machine. The targets are a
load rate of 90% of linear for whole indexes and of 3 times one node's for 8 partitions, and a small task that is visible
with 80 members at a p99 of 150 ms.

## Method

`experiments/shard-writes/measure.py` starts three voters without documents and three members for each shard, with data in tmpfs.
Release builds without profile-guided optimization alternated three times on an idle machine with 32 cores. A range covers the three
runs. The new build, cd0370a2, also has that period's work on indexing and on the leader, so only the rows that say so give one change's gain.

## Small writes

Ten rows, open loop, sent to a random node. A write is visible once a search with `minTaskUid` on another random node answers. The runs
are short: 80 writes for the small clusters, and 40 and 520 for the large one. Segments are TCP segments with data, to and from the
leader, and CPU time includes the idle 0.21-0.26 cores and 2,900 segments a second of a leader of 81.

| Cluster, rate | Build | Acknowledged p50, ms | Visible p50; p99, ms | Batches/s | Leader for each batch: segments; CPU ms |
| --- | --- | --- | --- | --- | --- |
| 3 nodes without shards, 40/s | f1e084fe | 3.3-4.0 | 4.5-5.3; 8-10 | 40 | 53; 5.4-5.8 |
| | cd0370a2 | 3.7-4.1 | 5.0-5.3; 6-10 | 40 | 53; 5.9-6.6 |
| 9 nodes, 40/s | f1e084fe | 6.9-7.3 | 9.5-9.9; 14-19 | 40 | 105; 8.2-8.9 |
| | cd0370a2 | 6.8-7.6 | 8.9-9.9; 14-16 | 40 | 104; 9.2-10.4 |
| 81 nodes, 10/s | f1e084fe | 16.3-17.1 | 22-24; 26-28 | 10 | 762; 41-46 |
| | cd0370a2 | 10.5-11.7 | 17-19; 19-24 | 10 | 608-624; 41-46 |
| 81 nodes, 130/s | f1e084fe | 27-31 | 34-39; 61-96 | 90-109 | 259-277; 15-17 |
| | cd0370a2 | 40-41 | 47-48; **62-75** | 48 | 396-412; 29-30 |

The target was already met. The 15 ms of [shard-decisions.md](shard-decisions.md) were a debug build's. The limit of a sharded
acknowledgement is an unsharded one, a second Raft round and three messages, about 7 ms here.

| Change | Its gain |
| --- | --- |
| The pacer of read replicas no longer sleeps before a batch or a decision | None with 9 nodes. It was the first guess at the 15 ms |
| From 16 members, only the shards that compute a batch get it before its decision | With the row above, 5 ms and 150 segments for each batch at 81 nodes |
| From 16 members, decisions are 0.25 ms apart for each member | At 130 tasks/s the leader falls from 1.6 to 1.4 cores and a member from 0.16 to 0.11. **The median rises by 13 ms**, and the p99 stays. It is kept because every member stages every batch, beside its searches |
| A sharded batch defers the overlays of a run of small tasks, as an unsharded one does | Not measured |

With every member of one shard killed, writes to another finished after one delay of 5.1 s. With them paused, two consecutive writes
took 1.9 and 3.2 s: the first waited for their leases, and the second for the suspension. Each ran once, on a busy machine.

## Loads

Every node has one core. Each index gets four feeds of 35 MB, two at a time, so the first upload and the last preparation overlap nothing.

| Layout | Build | MB/s | Against one shard | CPU s for each GB: leader; other voter; member |
| --- | --- | --- | --- | --- |
| One shard | f1e084fe | 13-18 | | 10-16; 7-10; 48-70 |
| | cd0370a2 | 21-23 | | 9-10; 5-7; 39-41 |
| 8 partitions | f1e084fe | 32-39 | 2.1-2.5 | 11-15; 6-9; 18-21 |
| | cd0370a2 | 44-45 | **2.0-2.1** | 10; 6; 15 |
| 8 whole indexes | f1e084fe | 76-92 | 60-73% of linear | 7-9; 5-6; 9-10 |
| | cd0370a2 | 101-114 | **57-65% of linear** | 6-7; 4; 7-8 |

**Both targets are missed**, and faster indexing makes them harder. [shards-on-hosts.md](shards-on-hosts.md) has the runs on separate hosts.

- **A partition's limit is 2.7 times**, from its CPU time. Of its 15 s for each GB, 5 are its eighth of the indexing. About 6 are what a
  voter spends too: it receives, relays, hashes and writes every byte. The rest include a second hash, and the pass that finds each row's id.
- **Whole indexes are limited by the voters**, which store every payload. The leader's 6.5 s for each GB allow 155 MB/s on its one core, and linear
  would be 176. On hosts the same limit is a voter's link.
- Small writes beside the eight whole loads had a p99 of 280-510 ms, and before 400-820 ms.

| Change | Its gain |
| --- | --- |
| A queued write reserves the placement of the index that it creates, and the preparation uses it | The batch of a first feed of 35 MB on three partitions, for which all shards wait, fell from 284-323 to 12-20 ms |
| A partition converts and validates only its own rows | Parsing was 12% of a member's samples. The CPU time that does not divide fell from about 12 to 10 s for each GB, together with the other changes |
| A late member skips the preparation of a task that its applier is about to index | Not measured. It indexed the payload twice |
| One relay chain instead of a tree | [payload-store.md](payload-store.md) |

### Not built

| Option | What it would gain | What stands in the way |
| --- | --- | --- |
| Send each shard only its rows | A member's 15 s for each GB would become about 6. The voters' limit remains | Two members would agree on a slice that one node has cut, so their equal reports would not find its corruption. Sequences and error messages need the positions in the whole payload |
| Store a payload on its shards instead of the voters | Whole indexes would scale beyond a voter's link | A sole survivor could lack an acknowledged payload. Repair, backups and recovery all take payloads from the voters |
| Several undecided batches | Nothing for a prepared feed, whose batch takes 5-55 ms at the median | A search needs one task uid on all shards, so a slow task would still delay the visibility of the later ones |
| A new empty shard that does not copy shard 0 | That copy, once for each shard | The split would need no report of its target, and any member would derive a checkpoint with only the metadata. A floor without a checkpoint breaks I8, and backups need one for each shard |

## Simulator seeds

A seed with shards takes 4.5 CPU-seconds, and one without 1.4, so 10,000 of each take 16 core-hours. The profile of one seed is flat: tokio has 19%,
redb 10% and the allocator 9%. No seed was made cheaper. **The 10,000 have not run.**

| Build | With shards | Without |
| --- | --- | --- |
| f1e084fe | 99 of 100 | 250 of 250 |
| 6a303c73, with the first relay chain | 262 of 262 | 364 of 364 |
| 7f9c874d, with all changes above | 189 of 189 | 145 of 145 |

Seed 87 with shards failed on f1e084fe, by a fault of the simulator. It stopped a shard while the cluster's only voter was unverified, and such a
voter waits by design for every node in its `--join`. The simulator now waits for that disk first, as it does without shards.

The layout scenarios sent their tasks through a client that disconnects in 5% of the requests. Five of them timed out after a change of the timing, and pass
with a client that stays. The scenario sent each task once and then waited for the next uid, which a refused write never gets.
