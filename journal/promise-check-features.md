# Checking the promises with shards, spares and the new features

[`experiments/promise-check`](../experiments/promise-check) is a third recorder and checker. Its author wrote no product code, and took the
model from the manual. The [earlier](promise-check-0.4.0.md) [checks](shard-promise-check.md) had no price lists, vehicles, rules,
`/changes`, webhooks or task stream in their workloads.

## Promises and checks

| Source | Promise | Rule in `check.py` |
| --- | --- | --- |
| Requirements | An acknowledged update is saved, and applied exactly once in uid order | `durability`, `exactly once`, `task outcome`, `final documents` |
| Requirements | Uids, timestamps, batches and listings agree | `listings`, `fresh listing` |
| Requirements | A search reflects its uid, and at least the requested one | `answer`, `minTaskUid` |
| Requirements | Without a majority, writes are refused, and reads continue with their staleness | `no majority`, `stalenessMs` |
| Requirements | A rejoining node converges, and orphan payloads are deleted | `recovery`: healthy within 120 s of each fault, and no payload file at the end |
| Promises | A refused write is never applied, also after `shard_unavailable`. A repeated key returns its task | `refused write`, `durability`, `status codes` |
| Promises | No write reverts one that arrived over 25 ms later, or precedes a task that was acknowledged before it | `arrival order`, `real-time order` |
| Promises | A task that a listing, stream, webhook or `/changes` shows as finished is in every fresh answer | `fresh answer` |
| Shards | A task is atomic, a multi-search has one uid, and a split changes no answer | `answer`, with tasks that fail on one partition |
| Shards | A lost member or zone stops nothing. A dead shard stops only its own requests, and one member suffices for reads | `progress`, `read availability` |
| Price lists | The effective price in hits, filters, sorting and ranges, from both indexes at one uid, also replicated | `answer` |
| Vehicles | A vehicle in `q` matches one element, and `matchedElements` shows only those | `answer` |
| Rules, filters | Pins and hiding apply from their task on. Groups and ranges are exact | `answer` |
| Integration | `/changes` lists exactly the changed ids, with any node's cursor | `changes` |
| Integration | A webhook gets every finished task in order, through 500s and elections. A stream has no gap. A task names its key | `webhook`, `task stream`, `key of a task` |
| Repair | A spare or a new name replaces a lost member, the shard then survives a further loss, and the spare becomes idle again | `progress`, `recovery` |

Not checked under faults: weights, time windows, tenant tokens, versions, backups, and the limits of F1, F2 and `/changes`.

## Method

Five voters, or three shards of three members and a fourth after the split, run with two spares and `--replace-after-ms 20000`. Each node has a
network namespace, and a partition drops packets silently. Clients send 80 writes and 150 searches a second to random nodes, besides
retries and the searches that follow a finished task. The writes go to 300 skewed ids in five indexes, and 4% of a catalog's are full feeds or deletions by filter.
Half of them have an `Idempotency-Key`, and a tenth time out within a second. Data is in tmpfs, and a reboot empties only the runtime directory.

`falsify.py` planted 20 violations in a real history, and the expected rule rejected each. They include a lost write, an inversion of 26 ms, a price that
is a cent off, a missing pin, and a gap in each of the three feeds.

## Results

The host had a load average of 80 to 680. The last four runs repeat the check after the last fix, at half the request
rates. Those of edf112b2 are debug builds. Those of e2a91bc0, the optimized release build, shared four cores with each other and with other work.

| Build | Cluster | Minutes | Faults | Tasks | Answers | Loss, wrong answer or gap | Missed `progress` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 02995a51 | Five voters | 8 | 46 | 29,313 | 57,404 | None | 0 |
| 02995a51 | Shards, starved | 14 | 61 | 27,232 | 52,714 | None | 7 |
| 02995a51 | Shards, starved | 14 | 61 | 19,652 | 40,246 | None | 21, and 19 reads were refused or stale |
| 02995a51 | Shards, starved | 2 | 5 | 2,675 | 5,608 | None | 4 |
| 02995a51 | Shards, on four contended cores | 10 | 57 | 36,696 | 100,440 | None | 8 |
| edf112b2 | Five voters | 4 | 27 | 8,184 | 20,890 | None | 1, behind the backlog of a burst |
| edf112b2 | Shards, on four contended cores | 5 | 31 | 10,597 | 25,884 | None | 0 |
| e2a91bc0 | Five voters | 6 | 23 | 13,418 | 35,242 | None | 2, with an isolated leader. Not traced |
| e2a91bc0 | Shards | 5 | 27 | 10,344 | 27,537 | None | 1 |

`progress` requires, for each index, that some write which is sent over 3 s into a fault is acknowledged before the fault ends, 3 to 6 s later.

F1 was checked apart on edf112b2. With one of three voters killed, the leader retained all 115,063 payloads that followed. The voter was fresh
8 s after its start, with the same digest.

### The missed progress

The first guess was the host. In the fourth run, 11 nodes together got 0.7 to 1.9 cores, while 32 to 95 of their threads were runnable, because the kernel
scheduled the whole run as one group. Each node now has its own session. A run with that change on the shared cores was stopped after three minutes, unchecked.

That guess was incomplete. With three cores, a failed minority or leader stopped the acknowledgements of the partitioned index for at most 3.3 s, but its writes
waited 12 to 15 s in the write queue for minutes on end, while those of the price index took under a second. Clients that gave up after 15 s then got as few as 2 to 5
acknowledgements a second. A full feed or a deletion by filter conflicts with every write, so that queue drains serially.

| Writes a second to one index, for 25 s without faults | Acknowledged: five voters; shards | p50 | Longest | Drained after |
| --- | --- | --- | --- | --- |
| 20 | All | 0.01-0.02 s | 0.2 s | 0 s |
| 60 | All but one | 0.01-0.04 s | 0.4 s | 0.1 s |
| 180 | 57%; 80% | 1.9-2.1 s | 4.1 s | 1.9-2.7 s |

The queue then held 219 and 340 writes, which fits the floor of 32 pending writes on each of 7 and 11 nodes. **So the wait is bounded by a count, and
not by the 300 ms that admission aims at.** That is a delay of one index, and is not fixed.

### Errors of the checker

- A write that changes `5.0` to `5` is in `/changes`, because the JSON differs. The model compared numbers.
- The tasks that create shards precede the webhook, and a facet is omitted until some document has its attribute.
- A wiped node answers a write with 503 `replica_unavailable` until it knows the API key. None of those was registered. The table of responses now has that code.

## A new user's trial

The manual alone was the guide, on `dev --shards 3` and a PostgreSQL 15 server.

| Feature | Result |
| --- | --- |
| Task stream | Both formats work. It hid other indexes from a restricted key, had no gap across a paused leader, refused the 129th reader, and ended 3 s after the majority was lost |
| `showApiKeyUid` | Right, also after the key was deleted |
| Replicated price index | Right with tokens, a CSV full feed, groups and ranges. After a swap with an index that is not replicated, searches get an error that names the remedy. The page's first example lacked the catalog's settings |
| Rules | Pins, weights, hiding and a time window behave as described. The page's example has a weight without `indexUid`, which gives 400 on a partitioned index |
| `hitsPerGroup`, `facetRanges` | Equal on a whole and a partitioned index, although the README listed the first as refused there |
| PostgreSQL | The index equaled the table after 2,978 transactions with four kills of the script and a paused leader, a `TRUNCATE` and changed columns. **One row with the key `A#1` stopped all later deletions, even after its own.** Fixed in 7cacd309. The index then equaled the table after 4,820 transactions with such keys, a split and four outages of a shard |

## Weakened promises

Against release 0.3.0, no promise was dropped, and six were narrowed.

| Change | Verdict |
| --- | --- |
| F1 pinned at most 100,000 payloads for a silent member | Against the design. Reverted in 305e22f7 |
| A write in doubt is refused instead of sorted, and a canceled task conflicts with nothing | The design's rule for the order of writes |
| A guest that is frozen with its clock can misorder writes | A limit, with its proof |
| After a power loss, writes need every voter's machine | The design's rule for disks, which closes a loss |
| Images of a former membership fork the history | 0.3.0 did too. A limit, with its proof |
| The bound of 2 s for a slow replica excludes the leader, which hands over within 10 s | The design's rule for a slow leader |

## Review of changed tests

| Test | Verdict |
| --- | --- |
| The fan-out's overload, whose bound went from 700 to 600 of at most 800 answers | Strict enough. 75% exceeds the target of 70%, and the seeds give 638 to 692. Without the limit of open calls it fails, with a latency of 2.1 s |
| A job's share beside slow searches | Strict enough as a pair. The executor's test fails without the count of slow searches (a share of 0.06), and the allocation's with the old charging (a third of the share). Neither measures real CPU time |
| Exclusive clusters for the tests that allow no failed request, and the workload's stop order (fa35d6a1) | No assertion changed |
| Reserved ports and a random first leader (f3f94d1f) | No assertion changed |
| A repaired node may replay before it is read (b4a0a4a0) | It retries only an answer that is both stale and older. Every other is still compared |
| A shard's floor may match its members before or after a simulator step (5b16fbe6) | Accepted. It newly misses only an admission that precedes a floor within one step |
| The model of cluster version 2 shares the time of a large payload's rows (bd4726e0) | The model was wrong: release 0.3.0 shows that rule over HTTP |
| The rolling restart accepts the refusal of an overtaken write | **Weaker than before**, but the old test forbade a refusal that the design requires after a stall. It proves only that the named task was concurrent and on the same index. The simulator covers needless refusals in elections and handovers, and the strict form is an ignored test |
