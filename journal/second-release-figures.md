# The figures of release 0.2.0

These are the measurements of release 0.2.0, with the benchmark of that release, on shared AMD EPYC virtual machines on which equal runs can
differ by half. A figure is from one run unless the text says otherwise, and a missed target of that time is **bold**. The method is that of
[the manual](../docs/performance.md), which has the current figures.

## Searches per core

The main figure is the highest rate at which one 8-core node with 60 million documents in 40 indexes
keeps p99 at 20 ms. This command starts a node and loads it. It measures the peak throughput in a warm-up,
and then tries three rates below it for 20 s each. Every step contains a 300 MB task.

```sh
lockstep-bench main-job --nodes 1 --cores-per-node 8 --documents 60000000 --indexes 40 \
    --profile part-numbers --seed 90417 --data-dir data --steps 3 --audits 4
```

0.2.0 and 0.1.0 ran alternately on an otherwise idle machine. Each kept its data directory, so later
runs met an index with more updates. No answer was wrong.

| Three runs | 0.2.0 | 0.1.0 | Target |
| --- | --- | --- | --- |
| Searches/s per core | **1,936, 1,781 and 2,030** | 932, 790 and 702 | 5,000 |
| The lowest rate that failed, per core | 2,120, 1,948 and 2,434 | 1,022, 861 and 768 | |
| Peak throughput without updates, per core | 2,254-2,580 | 956-1,136 | |
| Category page p99 at the passing rate | 9-18 ms | 35-37 ms | |
| Small task visible, p99 | **5.4-7.9 s** | 15-21 ms | 3 s behind a feed |
| Peak heap | 2.4-2.5 GiB | 2.7-2.9 GiB | 3 GiB |
| Data directory, for 30 GB of JSON | 44-50 GB | 28-30 GB | |

Small tasks that share an id with the 300 MB task wait for it, so that it cannot revert them. Their median
is 6-9 ms in both releases. The [journal](main-job.md) accounts for the cost of a search.

## Five hosts under faults

Five hosts with 8 cores and 32 GiB held 24 million documents in 40 indexes, and a million tasks of history.
Their disks, with 24 GB free, do not hold 60 million. Three more hosts sent 12,000 searches/s for 44
minutes, and lost 1-2% of their CPU time to other virtual machines.

```sh
urls="--urls URL,URL,URL,URL,URL"
catalog="--documents 24000000 --indexes 40 --seed 5923 --profile part-numbers $urls"
lockstep-bench history $urls
lockstep-bench load $catalog
lockstep-bench run $catalog --rate 12000 --seconds 2640 --least-requests --timeline timeline.csv \
    --audits 2 --driver-count 3 --driver-index 0    # 1 and 2 on the other generators
```

None of the 31.7 million answers was wrong, failed or stale, through these faults:

| Second | Fault |
| --- | --- |
| 60-2,460 | A follower is down for 40 minutes |
| 722 | The leader is killed, and returns after a minute |
| 1,235 | The leader is killed between a 300 MB upload and its registration |
| 1,310-1,390 | The running nodes restart in turn, from a slightly earlier build to this one |
| 1,380-1,450 | One host has 30 ms of delay and a disk with 100 IOPS |
| 2,357 | A follower loses its whole disk |

![Search latency, replica lag and fresh nodes during the run](images/second-release-timeline.png)

The plot (`tools/lockstep-bench/timeline.gnuplot`) is from the generator with the highest p99. Ranges in
the table cover the generators.

| Figure | Measured | Target |
| --- | --- | --- |
| Search latency, p50; p99 | 3-4; 11-12 ms | p99 of 20 ms |
| Median p99 of a second with two nodes down; beside the slow host | **10-12; 36 ms** | 10; 20 ms |
| Seconds with a p99 over 20 ms | **92-134** of 2,640 | None |
| Small task acknowledged, p50; p99 | 16; **58-75 ms** | p99 of 25 ms |
| Small task visible on every replica, p50; p99 | 25; **100-113 ms** | p99 of 40 ms |
| The same p99 on the generator whose small tasks waited for its 300 MB tasks | **3.3 s** | 3 s |
| 300 MB of documents; of prices, from the first byte to visible (median, slowest) | **9.9, 20; 9.0, 11 s** | A transfer's time + 3 s |
| Peak heap | 2.6 GiB | 3 GiB |
| Fresh after a restart; after 40 minutes; with an empty disk | 2-3; 123; 67-78 s | 2; 126; 139 s |

The p99 of small tasks leaves out the generator that sent the 300 MB tasks, except in its own row. Without
faults and bulk tasks, on 12 million documents, it is 22-23 ms until the acknowledgement and 32-38 ms until
visibility. These virtual machines stop their network for about 100 ms for each GB of memory that a program
frees, which accounts for stalls around bulk tasks ([trace](small-writes.md)).

## Relevance

On the test half of the WANDS product search data set, nDCG@10 is 0.743 under default settings. The first
release scores 0.506 and Meilisearch 1.5.1 scores 0.525. tantivy's BM25, with stems and field boosts,
scored 0.737 in a separate study. The target is 0.72. Only the other half was used for tuning.
`lockstep-bench relevance` repeats the measurement on any labelled data set.

## Other mixes and sizes

The [table of rates](full-scale.md#rates-of-release-020-by-size-and-mix) has the rates of smaller catalogs, of default settings and
of each mix. They come from these commands, on hosts whose other four cores ran the generator:

```sh
job="lockstep-bench main-job --nodes 1 --cores-per-node 4 --steps 4"
$job --documents 24000000 --indexes 40 --profile part-numbers    # or searchable, default; --mix browsing
$job --documents 12000000 --profile part-numbers --bulk-megabytes 0 --step-factor 1.15
$job --documents 10000000 --indexes 8 --schema listings --profile default --bulk-megabytes 0 \
    --initial-rate-per-core 400 --step-factor 1.3 --warmup-seconds 40
```

One large index **misses** its target of 3,000 per core, and the storefront mix its target of 1,000. A
storefront request takes 0.8 ms in the engine alone and 1.6-1.9 ms in the server, and that gap is not
explained. At 60 million documents, pages without text peak at 2,700-3,050 per core and **do not hold**
2,430 through a 300 MB task, against a target of 3,000.

## Cost of one search

The example `time_searches` measures the engine's CPU time on one thread, from request bytes to
response bytes. This command times one index of 12 million documents that has taken 4,000 update tasks:

```sh
cargo run --release -p lockstep-search --example time_searches -- --documents 12000000 --updates 4000 \
    --profile part-numbers --kind prefix,typo,vehicle-filter,facets,partial-number --searches 10000
```

The table has the range of the mean over three alternating runs, in µs, with the first release in
parentheses. Prefixes and typos should take a third of its time.

| Search | With `partNumberAttributes` | Default settings |
| --- | --- | --- |
| Prefix | 201-212 (654-958) | **293-317** (788-904) |
| Typo | 258-269 (768-1,089) | **371-406** (966-1,110) |
| Text with a vehicle | 186-197 (604-894) | 286-310 (828-965) |
| Text with facets | 726-774 (1,375-1,951) | 1,089-1,170 (1,882-2,134) |
| Partial part number | 71-74 (503-702) | 527-561 (1,970-2,231) |

On 1.5 million documents, prefixes and typos take 0.6-0.9 of the first release's time. Eight times the
documents cost **2.3** times as much, against a target of 2. An index that has taken 1,000 tasks costs
26-41% more than a new one. From a 300 MB task until its merge ends, a search costs 7-12% more at 60
million documents, and **31%** more in the index that received it.

With `--mix browsing` and warm caches, a vehicle page takes 194-226 µs and a category page 301-347 µs.
The category page's p99 is 1.1-1.4 ms, and **2.1 ms** while updates arrive, against a target of 2. Before
the caches are warm it is **3.4-11 ms**. Changing 5% of the prices makes the page 1.09, 1.17 and **1.45**
times as slow in three runs, against a target of 1.25.

Some searches are far more expensive than the mix. `--worst-cases` gives these means:

| Search | ms |
| --- | --- |
| A broad range with facets, and no equality | 8.0 |
| Very many words | 7.6 |
| `distinct`; with numbered pages; with facets | 1.4; 1.9; 6.4 |
| Facets on an array; on a price | 2.7; 1.8 |
| Text with `sort`; with a score threshold; at a deep page | 2.5; 2.2; 1.6 |

A search with an element filter on fitment costs 1.1-1.9 times as much as one with a vehicle id. The
slowest catalog search is a vehicle selector's first list of makes, at 35-70 ms on 3 million listings
([method and other catalog features](catalog-timings.md)).

### Beside other engines

tantivy, SeekStorm and Lockstep each ran in process on one thread of the same host, with the same
documents and requests ([versions and method](embedded-peers.md)). The table has the range of
the mean CPU time over three passes, in µs. Lockstep had `partNumberAttributes` and a new index.

| Documents | Engine | Words | With a vehicle | With two facets | Complete part number |
| --- | --- | --- | --- | --- | --- |
| 1.5 million | Lockstep | 101-151 | 62-93 | 146-213 | 9-13 |
| | tantivy | 414-638 | 186-277 | 649-858 | 12-14 |
| | SeekStorm | 1,010-1,146 | 379-404 | 1,420-1,600 | 154-165 |
| 12 million | Lockstep | 188-300 | 129-202 | 421-668 | 10-15 |
| | tantivy | 2,452-3,689 | 967-1,513 | 4,499-6,161 | 14-20 |
| | SeekStorm | 5,374-6,338 | 1,572-2,248 | 7,665-10,338 | 363-485 |

Against tantivy's best pass, Lockstep's worst is 4.8-8.2 times as fast on text at 12 million documents,
and 2.0-3.1 times at 1.5 million. Amid other searches, a complete part number takes **26 µs**, against a
target of 20.

The work differs. Both peers require every word, rank by BM25, and expand no prefixes or typos, while
Lockstep also parses the request and counts matches.

OpenSearch 3.5 ran the whole mix over HTTP on 12 million documents and 4 cores, through
`lockstep-bench capacity --engine opensearch`. Its p99 was 96-272 ms in three runs, even at 2-20
searches/s per core, and it saturated between 50 and 100.

## Updates

The table has the CPU time of one 8-core server for a task of 600,000 documents (300 MB), or of their
prices, from its upload to the end of its merges. The releases ran alternately, three times each
([method](bulk-indexing.md)).

| Task | Core-seconds | First release |
| --- | --- | --- |
| A price list | 3.3-5.1 | 20-27 |
| New prices as whole documents (the target is 1.5 times a price list) | **6.0-7.6** | 20-25 |
| Unchanged documents | 2.7-3.3 | 18-26 |
| New documents | 15-21 | 21-27 |
| Documents with new text | 20-24 | 19-26 |
| The same in an index of 2.4 million, which then merges (the target is 12) | **24-32** | 41-64 |

### Slow and failed replicas

Both releases ran on the same five 2-core hosts, without searches ([method](slow-replicas.md)).

| Figure | This release | First release | Target |
| --- | --- | --- | --- |
| Small task finished, p99, beside a follower with a slow disk | 59 ms | 3,483 ms | 100 ms |
| The same beside a link of 20 Mbit/s | **180 ms** | 3,847 ms | 100 ms |
| 50 MB visible beside either; healthy it takes 3.1-3.2 s | 3.3-3.6 s | 3.1-10.9 s | 1.3 times |
| Write outage after the leader is killed (three runs) | **0.31 s** | 0.27-0.28 s | No worse |
| The same after it is paused | 0.69-0.70 s | 0.68-0.69 s | No worse |
| Restart to fresh; empty node with 0.5 GB to fresh | 1.2-1.3; 4.4 s | 1.2-1.4; 4.1-5.1 s | No worse |

### More replicas

These ran on 2-core hosts too ([method](scale-out.md)). The first release's figures are in parentheses.

| Replicas | 5 | 30 | 100 | Target |
| --- | --- | --- | --- | --- |
| Small task acknowledged, p50, ms | 15-18 (17) | 16 (17) | 18-19 (33) | +10%; +30% |
| 150 MB visible on half of the replicas, s | 8.3-8.7 (11) | 9.4-9.6 (14) | **10.5-13.9** (36) | 1.3; 1.5 times |
| The same on all of them | 8.3-9.1 | **9.5-11.7** | **11.9-16.4** | |
| Searches/s on 2 million documents | 12,000 | **60,000-66,000** | | 95% of linear |

## Memory and overload

An index takes **0.94** bytes for each byte of JSON with `partNumberAttributes`, against a target of 0.85.
It takes 0.99 with `searchableAttributes` alone, and 1.12 under default settings. The
[table of rates](full-scale.md#rates-of-release-020-by-size-and-mix) has the throughput with less memory than that, measured on 6
million documents and 4 cores. With page cache for 75% of the index it **misses** the target of 60%.

A node that is offered twice its capacity, by clients that retry each refusal once, still answers
**65-83%** of its capacity in four runs. The target is 90%.

## Upgrade

A node rebuilds its whole indexes when it opens a data directory of 0.1.0. Writes pause until four of five
nodes are upgraded, so plan for two to four times one node's migration.

| Documents | Setting | Time for a node | Peak heap | Directory before; at its peak |
| --- | --- | --- | --- | --- |
| 15 million | Five 8-core hosts, with 1.26 million searches of which none failed | 85-110 s | 1.6 GB | 6.3; 11.7 GB or more |
| 60 million | One node on 20 cores of a busy machine, with its data in tmpfs | 311 s | 1.8 GiB | 26; 56 GB |
