# Preparing bulk tasks before registration

## Problem

Tasks apply in one total order, so a 300 MB task that takes seconds to index delays every price
change behind it. The target for a small task is 100 ms at p99, from send to visible everywhere.

## The two orders

Both are in the binary: `--preparation-timeout-ms 0` registers first and indexes in the applier.

Three nodes on one shared machine with data in tmpfs, one million documents in one index, 400 tasks
a minute with one 300 MB task and one price list of the whole index (`lockstep-bench run`). Then a
settings change that reindexes, beside a price change every 150 ms. The orders alternated. Times
are from send to visible on every replica.

| Order | Cores per node | Small p50, ms | Small p99, ms | Small max during the reindex, ms | 300 MB task, s |
| --- | --- | --- | --- | --- | --- |
| Prepare, then register | 4, contended | 8.1 | 4,080 | 2,655 | 14.1 |
| Register, then index | 4, contended | 6.9 | 6,160 | 7,222 | 8.3 |
| Prepare, then register | 4, contended | 6.9 | 16 | 19 | 5.1 |
| Prepare, then register | 1 | 7.0 | 31 | 14 | 14.7 |
| Register, then index | 1 | 7.3 | 10,027 | 6,268 | 12.4 |
| Prepare, then register | 1 | 5.7 | 49 | 15 | 18.0 |
| Register, then index | 1 | 9.7 | 10,355 | 11,596 | 12.5 |

Preparing first is the default. It has two costs. The bulk task is visible 20 to 45% later on one
core, where it runs at low priority beside the small tasks. Its acknowledgement comes after the
indexing (15 s against 1.5 s), so a client's timeout must allow for that.

## What failed

- **Waiting twice as long as the majority.** The first row is from that rule. The task was visible
  4 s after its acknowledgement, most likely because one replica's cores were busier and its applier
  had to wait for its preparation. The factor is now four, and the leader logs each such case. The
  rule and the load changed together, so this change's own gain is not isolated.
- **Overlapping bulk tasks on one index.** A price list was prepared while a 300 MB task was still
  unregistered, and revalidating it blocked the applier for 13 s. The leader now prepares and
  registers the bulk tasks and settings changes of an index one at a time.
- **Preparing on a lagging replica.** At ten times the reference rate on an overloaded machine, a
  medium task was prepared against a version from before the last bulk task. Revalidating it took
  0.4 to 1.5 s, more than applying it unprepared, so the backlog fed itself. A replica now prepares
  only once it has applied the earlier tasks, and the engine repeats a write when that is cheaper
  than rebasing it. The repeat run had twice the machine load and still fell 163 s behind, so the
  gain is not measured.
- **A deadline of 60 s.** A 300 MB price list took 45 s at peak load, and a reindex of 12 million
  documents is estimated at three minutes. The deadline is now five minutes.
- **Four times the majority's time, for medium tasks too.** A replica that shared its spare time
  with a merge was often slower than that, and its applier then repeated the task. Three nodes with
  2 cores each, 3 million documents in 10 indexes, 3,000 searches/s, 4,000 tasks a minute and two
  bulk tasks in 100 s: small tasks had a p99 of 140 ms. The minority now also gets 2 s for each
  megabyte, up to 10 s. The p99 was then 62 ms, and that of medium tasks 6.3 s instead of 5.0 s (one
  run each; the second had a quieter machine).

## Limits

Every deletion by filter is prepared, because its cost does not show in its payload size. That adds
a round trip to a small one. Deleting 878,946 documents took 0.6 s, of which the batch took 3 ms.
A client that times out and retries with the same idempotency key is applied once, but may be prepared twice.

## One slow replica, and writes that cannot be prepared

Waiting four times the majority's time, and up to 10 s, let one follower with a slow disk turn a task of
1.5 s into 10.7 s. That wait protected small tasks from the slow replica's applier. Tasks now finish
without such a replica ([read-leases.md](read-leases.md)), so the minority gets a quarter of the
majority's time plus 20 ms, and a replica without a lease gets none.

A failed preparation used to be ignored, so a settings change that fit on no disk was acknowledged and
blocked the deletion that would have freed the space. It is now refused unless a majority has prepared
it or is too far behind to try. Crashes are counted by payload hash: an import that exceeded a memory
limit killed each node 8 times, and now twice before it gets 413. One crash is not enough, because an
operator's kill looks the same.

## Other writes after the preparation timeout

With `--preparation-timeout-ms 100`, a sequential client of another index fell from 79 to 36 writes a second while
200,000 documents were indexed. The task was registered unprepared, so the later tasks waited behind it. After about
128 of them, each write took 46 ms instead of 7: that is the throttle of `write/batching`, which keeps a burst out of
the log while the applier is behind. No write waited over 0.2 s. It is intended, and does not occur with the default timeout.
