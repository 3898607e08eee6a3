# The figures of the first release

These are the measurements of ea02804, with the benchmark of that commit. `baseline` is 3817f76.

`lockstep-bench` generates a parts catalog from a seed and drives it open loop: a mix of part number,
prefix, filtered, typo, facet and sorted searches, 400 update tasks a minute, and a 300 MB task every
five minutes. Latency runs from the scheduled send time, a failed search counts as 10 s, and every
answer is checked against a model. No answer was wrong in any of its runs below. Authentication is on, and
there is no result cache. A figure is from one run unless it gives several.

| Setting | Hardware |
| --- | --- |
| One machine | A shared 32-core AMD EPYC VM with AVX-512, and processes pinned to cores. Equal runs differ by up to 60% under other load |
| Hosts | Five AMD EPYC VMs with 8 cores and 32 GiB, and four load generators. Traffic passes through a tunnel that uses the hosts' cores. On idle servers, a new connection and `GET /health` took 4.5-8.3 ms at p50 and 7-17 ms at p99 |
| Small hosts | The same with 2 cores, and 3 million documents in 8 indexes |

```sh
cargo build --release -p lockstep -p lockstep-bench
export PATH=$PWD/target/release:$PATH
```

## Searches per core

The figure is the highest rate with p99 <= 20 ms, on 1.5 million documents. The target is 3,000.
`main-job` starts the nodes and loads them. Each of its steps contains a 300 MB task, which replaces
half of the documents.

```sh
lockstep-bench main-job --seed 31415 --cores-per-node 4 --steps 4 --step-seconds 30 --audits 2
```

| Setting | Commit | Three runs, searches/s per core |
| --- | --- | --- |
| Five 4-core nodes, the command above | `34d51af` | **1,499, 2,001, 1,750** |
| The same, alternating with it; `--server-binary` and `--initial-rate-per-core 250` | `baseline` | 250, 250, 250 |
| One 8-core node; `--seed 9173 --nodes 1 --cores-per-node 8 --steps 3 --initial-rate-per-core 3000` | `34d51af` | 2,249, 2,249, 747 (the last beside a saturated server on other cores) |
| One 8-core node without a bulk task, as in the next section | `d78fcc9` | 3,191, 4,002, 3,450 |

**The target is met without a bulk task and missed with one.** [The journal](main-job.md)
has the budget that explains it. In the median five-node run, p99 by query kind was 13.2 ms (part
number) to 14.8 ms (facets). Small tasks were acknowledged at p99 17 ms, and visible at p50 11 and p99
40 ms (29 and 75 ms in the other runs). Indexing yields to searches, so at these rates the 300 MB task
was visible 13-25 s after its upload.

### Beside Meilisearch and OpenSearch

Each engine ran as one node on the same 8 cores with the same documents and queries, in turn, while
the others were suspended. Searches ran with small and medium updates but no bulk task.

```sh
peer="--seed 9173 --engine ENGINE --urls URL"
lockstep-bench load $peer
lockstep-bench capacity $peer --cores 8 --steps 6 --step-seconds 15 --warmup-seconds 3 --pause-seconds 0 \
    --bulk-megabytes 0 --model-file ENGINE.model --initial-rate-per-core RATE --curve ENGINE.csv
lockstep-bench bulk $peer
```

| Range of three runs | Lockstep `d78fcc9` | OpenSearch 3.5 | Meilisearch 1.60.1 | Best peer run against Lockstep's worst |
| --- | --- | --- | --- | --- |
| `RATE` | 850-1,150 | 70-100 | 10-60, with 3 steps | |
| Searches/s per core at p99 <= 20 ms | 3,191-4,002 | 122-143 | None: p99 was 30 ms or more at every rate | 22 x |
| Small task, send to visible, p99 | 8-19 ms | 1.2-2.3 s | 20-29 s, in later runs at 200 searches/s | 64 x |
| 300 MB of documents, first byte to visible | 2.6-2.7 s | 26-38 s | 77-98 s | 9.4 x |
| The same from the last byte (target 3 s) | 1.9-2.0 s | | 77-98 s | |
| 200,000 price changes (target 0.4 s) | 0.16-0.19 s | 21-24 s | 5.6-6.1 s | 29 x |
| Initial load (two runs) | 6.9-8.2 s | 51 s | 147-169 s | 6 x |

![p99 against offered load for the three engines](images/latency-against-load.png)

`tools/lockstep-bench/curve.gnuplot` draws every step, and seven later single steps that show where
the peers saturate: OpenSearch at 250-320 searches/s per core, Meilisearch at 60-100. Against the 310
per core that OpenSearch reached in a separate closed-loop test, Lockstep's worst run is 10 x.

Where the work differs:

- **OpenSearch** had an 8 GiB heap, two minutes of warm-up, one force-merged shard, one combined text
  field with indexed prefixes, and one thread per search. It does less per search: it requires every
  word, ranks by BM25, and expands prefixes and typos only for the query kinds that need them. Its
  writes wait for the 1 s refresh, and it rewrites a whole document for a price change.
- **Meilisearch** had default settings, except `--http-payload-size-limit 1000000000`, and got the same
  requests as Lockstep. Its updates arrived faster than it indexed them, so their delay grew.
- **Lockstep** also logs each write through Raft, and a tenth of its searches carry `minTaskUid`.

### Engine

The engine alone on one core of a loaded machine, in three runs ([method and commits](ranking.md)):

```sh
cargo run --release -p lockstep-search --example time_searches -- --data-dir DIR --seed 7 --searches 40000 FLAGS
```

| Index | `FLAGS` | Mean, µs | p99, ms |
| --- | --- | --- | --- |
| 150,000, updated | `--documents 150000 --updates 1500` | 68-85 | 0.25-0.31 |
| 1.5 million, fresh | | 126-162 | 0.64-0.79 |
| 1.5 million, updated | `--updates 1500` | 141-157 | 0.68-0.72 |
| The same after a bulk task, unmerged | And `--bulk-megabytes 300`, with 20,000 searches | 189-241 | 0.84-1.07 |
| 15 million, updated | `--documents 15000000 --updates 1500`, with seed 1 and 16,000 searches | 681-749 | 4.3-4.8 |

The slowest search found takes 36 ms on 15 million documents (`brake brake p`).
[Other routes](other-routes.md) took at most 17 ms on 1.5 million documents or a million
tasks, and deleting 222,723 documents by filter took 42 ms.

## 60 million documents in 40 indexes

```sh
catalog="--documents 60000000 --indexes 40 --seed 5150 --urls URL,URL,URL,URL,URL"
lockstep-bench load $catalog
lockstep-bench run $catalog --rate 12000 --seconds 3600 --least-requests --timeline timeline.csv \
    --model-file model --audits 2 --driver-count 4 --driver-index 0    # 1 to 3 on the other generators
```

Two hours ran on the same hosts and data: the first on `6e202b0`, and the second on `50f3b9c`, which
differs from `34d51af` in a starting node's forwarding, a shutdown timeout and one message. Each had
twelve 300 MB tasks and these faults:

| Second | Fault |
| --- | --- |
| 420-2,820 | A follower is down for 40 minutes |
| 781-1,380 | The leader is killed and stays down |
| 1,836 | The next leader is killed between a 300 MB upload and its commit. It returned after a minute in the first hour, and stayed down in the second |
| About 3,000 | A host is destroyed and replaced with an empty one |
| 3,500 | A follower is killed and restarted |

![Search latency, replica lag and fresh nodes over the second hour](images/first-release-timeline.png)

The plot (`tools/lockstep-bench/timeline.gnuplot`) is the second hour as the generator with the highest
p99 saw it. A node has no lag value while it is down or has no index. Ranges below cover the generators.

| Figure, on hosts | Target | First hour | Second hour |
| --- | --- | --- | --- |
| Answers; wrong, failed or stale | | 43.2 million; 0 | 43.2 million; 0 |
| Search p50; p99 | | 3.8-4.4; 10.3-14.3 ms | 4.2-4.8; 12.9-15.7 ms |
| Searches over 10 ms with two nodes down | 1% | **Missed**: 1.4% | **Missed**: 5.4% |
| Searches over 10 ms inside the servers | | 0.07% | 0.06% |
| Seconds with p99 > 20 ms: in the 40-minute replay; the host's replacement; the 30 s after each bulk task starts | 0 | **Missed**: 0 of 127; 9 of 139; 45 of 360 | **Missed**: 0 of 105; 11 of 139; 57 of 360 |
| Small task acknowledged, p99 | 25 ms | **Missed**: 50-67 ms | **Missed**: 81-95 ms |
| Small task visible on every replica, p50; p99 | 15; 100 ms | **Missed**: 22-23; 88-98 ms | **Missed**: 26-27; 107-123 ms |
| 300 MB of documents, last byte to visible, median; worst | 10 s | 5.9; **16.1 s** | 7.8; **11.3 s** |
| The same for a price list | 10 s | **11.4; 13.8 s** | 10.0; **13.5 s** |
| Slowest acknowledgement when the leader was killed | 0.5 s | 0.28 s | 0.30 s |
| Elections without a fault | 0 | 0 | 0 |
| Peak heap (`RssAnon`) | 4 GiB | 3.7 GiB | 3.0 GiB |
| Peak disk, with 40 minutes of retained payloads | | 23.0 GB | 23.9 GB |
| Node 40 minutes behind to fresh | 180 s | 126 s | 105 s |
| Empty host to fresh, copying 19 GB | 1.3 x a plain copy | 139 s (1.18 x) | 96 s (0.82 x) |
| Restart to fresh, index in the page cache | 10 s | 1.4 s | 2.1 s |
| Orphan bytes return to 0 after the election | 60 s | 1.1 s | 0.6 s |

Between bulk tasks, the heap of a node that kept running rose from 1.7 to 2.1 GiB during the second
hour, by 20 MiB in its last 15 minutes. The plain copy took 118 s: 17.2 GB over eight HTTP streams to a
generator's host, and a `sync`, without load.

| Figure | Target | Measured |
| --- | --- | --- |
| Load of 23.8 GB of JSON (`6e202b0`) | | 491 s, with a peak heap of 1.7 GiB |
| Index bytes per JSON byte | 0.85 | 0.70 after the load (16.7 GB), and 0.73 after an hour |
| 4,000 tasks a minute for 60 s at 12,000 searches/s (`d070d3d`) | Sustained | Sustained; p99 48-73 ms acknowledged, 99-139 ms visible |
| 20,000; 28,000; 36,000 searches/s for 30 s each, no bulk task (`50f3b9c`) | | p99 10-12 ms (72 from one generator); 29-145; 36-270 ms. None failed |
| A 25.7 GB index over a 60 MB/s link, with updates and two bulk tasks (`6e202b0`) | 1.3 x, 10 minutes | Fresh after 472 s, 1.10 x the link's time, in one transfer |

The first limit is the generators' hosts and the tunnel. After the two seconds in which they connect,
three of four generators stayed within 20 ms at 28,000 searches/s, and two at 36,000. The next is search
CPU time: at 36,000 the servers were 65-75% busy.

The last row is two nodes with 93 million documents in tmpfs on three cores of one machine, with 500
searches/s. Only the connections that the joining node opened were throttled.

## Updates and failover on one machine

`time_writes` is an example of `lockstep-verify`. Ranges cover three runs unless stated.

| Figure | Target | Measured | Method |
| --- | --- | --- | --- |
| Write outage, leader killed | 0.5 s | 272-296 ms | `time_writes --seconds 3 killed-leader paused-leader isolated-leader` |
| Leader paused; cut off | 1 s | 693-723; 686-770 ms | The same |
| Small task with a 4.8 ms round trip: acknowledged p99; visible p50 and p99 | 25; 15 and 100 ms | 23-24; **21-22** and 24-28 ms | `time_writes --link-delay-ms 1 --sync-delay-ms 1 --writers follower --writes-per-minute 400` |
| The same with 15 replicas | Within 20% | 24-25; 25 and 28-33 ms | And `--read-replicas 10` |
| Acknowledged p99 with one slow disk or a distant follower | | At most 23 ms | [One run each](small-writes.md) |
| The same with the leader 100 ms away | | 1.1 s, until it hands over | The same |
| 300 MB price list into 12 million documents, 8 idle cores | 3 s | 2.5-3.2 s in six runs | A timed `PUT`, from its last byte, data in tmpfs |
| Peak heap with four 300 MB uploads at once | 4 GiB | 1.1 GiB | `RssAnon` |
| A new stop word; a new filterable attribute | | 45 s; 9.8 s, with search p99 8.6 ms | 12 million documents, 2,400 searches/s, one run |
| Goodput at twice the capacity; with one retry of each refusal | 90% | 100, **85** and 90%; **76-79%** | [Two cores](http-search-path.md) |

A CSV price list with 12 million rows takes 2.2 GiB of heap, so beside a merge at 60 million documents
it may exceed 4 GiB.

## Scale-out on small hosts

`lockstep-bench run --documents 3000000 --indexes 8 --seed 6061 --least-requests --bulk-megabytes 0`
from four generators, in steps of 15-45 s (`d78fcc9`). Ten of the 15 replicas are non-voting.

| Figure | Target | Measured |
| --- | --- | --- |
| Peak goodput with 5; 15 replicas | 90% of linear | 14,830; 45,130 searches/s (101%) |
| Acknowledgement p50 at 1,000 searches/s per replica, with 5; 15 | Within 20% | **Missed**: 15-16; 22-26 ms |
| 1.6 times the peak on 5 replicas, each refusal retried once | 90% of the peak | **Missed**: 81% |
| Three sites 30 ms apart, with generators near every site | | Search p99 7-11 ms; acknowledgement p50 100 ms |
| The leader's site of two nodes is destroyed | | Slowest acknowledgement 1.07 s; no failed or stale search |

[Verification](../docs/verification.md) has the results for broken promises.
