# Checking the promises of shards from outside

The simulator and the engine's oracle had tested shards, but both come from the authors of the
code. This check used only HTTP, the commands and the manual, on real processes. Its author wrote none of the sharding code.
All runs used debug builds on a shared 32-core host with a load average of 130 to 360, and data directories in tmpfs.

## The promises

| Source | Promise | Checked by |
| --- | --- | --- |
| Design | Task outcomes and answers equal those of one node, or are a clear refusal | Comparison; `Answer`, `TaskOutcome` |
| P1 | An acknowledged task survives the loss of a minority of the voters and of each shard | `Durability`, `ExactlyOnce` |
| P1 | A task is atomic across shards | `Answer` after tasks that fail on one partition |
| P1 | 503 `shard_unavailable` is never applied; its key then stands for a new write; an acknowledged write's repeat gets 202 | `RefusedWrite`, `Idempotency` |
| P2 | Every node lists the same tasks | `ListingAgreement`, `ListingOrder` |
| P3 | A search reads all shards at one uid, and honors `minTaskUid` and its timeout | `Answer`, `MinTaskUid`, `Contract` |
| P4 | No partial answer. One member suffices for searches, and not for writes | `Answer`, `ShardIsolation`, `MinorityWrite` |
| P5 | A finished task is visible, or the answer is stale | `StaleFlag`, `StalenessBound`, `NewestState` |
| Promises | A lost shard stops only its own requests, delays the others once, and resumes by itself | `ShardIsolation`, `ShardDelay`, `Progress` |
| Manual | The loss of a member or a zone stops nothing. A split runs beside searches and writes | `Progress` on every shard |
| Manual | A name keeps its shard across a lost disk. An existing cluster gains shards. The last member cannot be removed | Schedules; by hand |
| Manual | A backup restores every shard. The SDKs work unchanged. Status and console show the shards | By hand |

## Comparison with one node

A throwaway script sent the same generated requests to a sharded cluster and to one node. Concurrent writes were repeated on
that node in the order of their uids. It compared acknowledgements, finished tasks and response bytes, without times, sizes on
disk, batch uids and the creation time in a cursor.

- Writes: JSON, NDJSON, CSV, versions, full feeds, all deletions, settings, swaps, renames, cancelation, task deletion,
  idempotency keys and price rows. One task in seven failed, with ten different codes.
- Reads: searches with most parameters, multi-search, federation, facet search, documents, cursors, statistics, settings and tasks. A quarter used
  a tenant token or a restricted key.

| Cluster | Minutes | Writes | Reads | Differences |
| --- | --- | --- | --- | --- |
| `dev --shards 3 --default-partitions 2` | 25 | 13,472 | 138,033 | 0 |
| Three voters that grow to four shards by two splits and `--shard`; then a backup under load and its restore | 6 | 2,190 | 22,889 | 0 |
| The same, with 68 kills or wiped disks: of members, whole shards and all nodes | 8 | 1,458 | 14,837 | 0 |
| The same with 52, after the fixes (8c47a947) | 5 | 1,089 | 10,862 | 0 |
| The same with 33, at 849bcb0f | 5 | 712 | 6,509 | 0 |

During those kills, 113 reads were refused or stale, and so not compared.

The JavaScript and Python SDKs gave equal results in 24 and 14 calls on a partitioned index, and parse the split's task and batch.
The console shows a suspended shard. A cluster of release 0.3.0 was upgraded and split, and kept its documents.
Tasks that waited behind a paused shard were canceled or failed by an operator, and changed no partition.

## Faults found

None lost a write or gave a wrong answer. All four are fixed, and each has a test that failed before.

| Found by | Fault | Cause | Now |
| --- | --- | --- | --- |
| `Contract`, in 4 of 14 runs | A local read got `min_task_not_applied` after 0.5 of its 1 s | The node ended the read's deadline after its own wait | Other shards get the rest |
| The durations in a history | Every search of a paused shard took 5 s to fail: 14,400 of 14,400. That fills a client's connection pool | No read remembered the earlier timeouts | 100 ms after the first timeout, with one probe a second |
| By hand: all disks of a shard wiped | A search through one of its members had no response after 120 s | The lease holder's 503 counted as a decline and was retried, and each retry extended the deadline | The 503 is the response |
| `ShardDelay` | With read errors on one shard's disks, all writes stalled for 5 s out of every 7 | Small writes succeeded, and each success ended the probation | A probation lasts 30 s. In 90 simulated seconds, one delay of 5 s instead of 11 |

The longer probation has a price: for 30 s after a suspension, a batch that lacks two computing members suspends the shard after 1 s instead of 5.

## Recorded histories

`lockstep-verify --shards` keeps one index whole on each shard, so the checker needs no model of placement: it knows which
requests need which shard. The other four indexes are swapped, deleted, moved and halved.

| Build | Runs of 60 to 170 s | Acknowledged writes | Answered reads | Failed runs | Delay by a lost shard |
| --- | --- | --- | --- | --- | --- |
| While the faults were being fixed | 36 | 54,682 | 344,565 | 4 on `Contract`, 1 on `ShardDelay` | Up to 5.7 s in 41 outages, and 14 s in three parts in one |
| 8c47a947, with the seeds that had failed | 12 | 12,698 | 90,552 | 1, see below | Up to 5.3 s in 24 |
| 849bcb0f | 7 | 9,717 | 67,905 | 0 | Up to 6.3 s in 12 |

In that one run a node logged an orderly shutdown, which only a signal starts, and the harness had sent none. The sender was
most likely a command that stopped two stale process ids in that same second, and the history was not checked. The seed passed on both later runs. Load caused no violation: each of the five was traced to code.

Each new check has a unit test with a falsified history. One real history of 1,134 writes was also falsified in six ways, and
each gave exactly one violation: an applied write marked as refused, missing hits, a multi-search with one older result,
a second delay, a delay of 10.5 s, and a refused search of a working shard.

## Wrong guesses

- **"The record shows every stall."** It accepts a read without a response, and does not time a 503. Two of the four faults passed every check.
- **"A dead shard is the hard case."** Killed members refuse connections, and that path was right. The faults needed members that were paused,
  empty, lagging or half working.
- **"A schedule that hangs has found a fault."** One waited for a minority while two paused nodes answered. They had been resumed at the moment
  when the shell that started the run ended, which is what the kernel does to an orphaned process group. Later runs used `setsid`.

Not checked: separate hosts, lost fsyncs, indexes above 300,000 documents, and more than five shards.
