# The main job and its benchmark

## Problem

The figure that matters is correct searches per second per core at p99 <= 20 ms with the update
stream running. The starting figures were closed loop on one node with 8 cores: Meilisearch 1.60.1
never met the limit with updates (155 without), OpenSearch 3.5 reached 310, and an engine prototype
took 205 µs a search without HTTP.

## Checking every answer

- **A second search engine in the driver** would be exact, but slower than the server and too large
  at 60 million documents. Exact ranking is left to the property tests on small indexes.
- **Regenerating each hit (chosen).** A document is a pure function of seed, index, id and revision,
  and the model stores only acknowledged updates. Every hit is compared field by field with the
  model at the answer's `lastAppliedTaskUid`. That cannot see documents that should have been
  returned, so each query names a source part that must appear in a short result, and a sample of
  answers is audited against a scan of the whole index.
- An answer can reflect a task before the driver has its acknowledgement, so a failed check is
  repeated after the run with the complete model.
- Several drivers would need each other's task uids. Giving each a disjoint set of indexes needs no
  coordination.

## Workload choices

- A plain Zipf law over parts gives the first part 5% of all searches. Grouping ranks by 16 keeps the
  skew, and 83% of the first 100,000 searches are distinct. Documents average 398 bytes.
- A 20 s capacity step contains a 300 MB task, 15 times the reference density, because the window
  must contain a bulk task, a merge and a checkpoint.
- Timers fire on 1 ms ticks and latency runs from the scheduled time, so every figure includes about
  1 ms of the driver's own delay.

## Baseline

The tag `baseline` is commit `3817f76e617dd37bd8d2e9d50334b5a6760eb253`. The benchmark command is
`target/release/lockstep-bench main-job`. With `--seed 5` on five 2-core nodes, the baseline's figure
was 0 in three of three runs: at 6,000 searches/s, 29,000-39,000 of 120,000 searches failed. `ca9a081`
had at that rate a p99 of 78, 12.9 and 344 ms, and scored 0, 600 and 0 per core.
[full-scale.md](full-scale.md) has the baseline at 60 million documents.

## First comparison with a peer

`b84a1b8` reached 3,002, 2,495 and 2,494 per core, and OpenSearch 189, 150 and 74, in 8 s steps. Tests ran on four other cores during the first
round. OpenSearch's cold warm-up at 1,500 searches/s failed 21,456 of 60,000 searches, so its JIT
compiler may not have finished in the measured runs. Meilisearch refused the 300 MB loads with its
default 100 MB limit, and needs `--http-payload-size-limit`; that run was not repeated.

## Second comparison

[first-release-figures.md](first-release-figures.md) has the figures. The simulator or the fault harness ran on other
cores meanwhile. Meilisearch reads `1Gb` as 125 MB, which cost one more attempt. The guess that
OpenSearch had lacked warm-up was wrong: after two minutes of it, and without concurrent segment search
(not measured by itself), it reached 122-143. Its p99 is 13-17 ms at any load, so small disturbances fail
a step long before it saturates. With a 300 MB task at 100 searches/s per core, its p99 was 191 ms and
its small updates took up to 10 s (one run).

## Five nodes against the baseline

| Steps | Seed | Baseline | Commit | Searches/s per core |
| --- | --- | --- | --- | --- |
| 15 s | 9173 | 0, 0, 0 | `b84a1b8` | 1,001, 1,001, 1,001 |
| 20 s | 27183 | 94, 94, 94 | `50f3b9c` | 1,500, 1,500, 1,500 |
| 30 s, 20 s apart, the same driver for both | 31415 | 250, 250, 250 | `34d51af` | 1,499, 2,001, 1,750 |

The rows differ in method and are not comparable with each other. The benchmark had two flaws:

- Steps alternated between documents and a price list, which disturbs searches less. From the second
  row on, every step has documents (the baseline of that row still used its own driver).
- A step began with the previous step's bulk task unmerged. In the second row, 1,500 passed with a p99
  of 6-8 ms, and 1,690 failed tens of thousands of searches after three overloaded steps. Steps are now
  20 s apart. That also shows a weakness: under sustained overload, merges fall behind and capacity drops.

## Why 3,000 is missed with a bulk task

3,000 per core leaves 333 µs per search at full utilization, and about 290 at the 85-90% that keeps p99.

| Cost per search | µs | Source |
| --- | --- | --- |
| The server with updates; the engine is 78% and the kernel 13% | 281 | [Profile](http-search-path.md), before the last engine changes |
| The unmerged bulk task, 15-45% more | 40-125 | [merges.md](merges.md) |
| Indexing the task: about 16 core-seconds in 30 s on 4 cores, partly deferred | Up to 45 | 2 s on 8 idle cores |

The sum of 330-450 µs allows 2,000-2,700 per core. One node reached 2,249 and narrowly failed 3,000 twice
(p99 24 ms). Five nodes reach less, with the driver and five indexers sharing one machine's memory and
caches; that gap was not profiled. The engine's [roofline](ranking.md) is 20% below its text cost, and
at most 6% is left in HTTP. What remains is the second large segment, which only merging before
registration removes, at twice the time to visibility.

## Where 750-900 µs went at 60 million documents

da3820e served 1,100-1,320 per core, although its engine took 152 µs on 12 million documents. These
figures are from one 8-core node with 60 million documents on a busy machine, where a core's speed varied
by 20% within seconds. A small client replayed generated searches and checked only their status, while
`lockstep-bench run` sent the updates and checked 50 answers a second.

| State | µs per search |
| --- | --- |
| The engine on one thread | 227-231 |
| The server, saturated, with a new index | 313-350 |
| After 1,500 small tasks | 460-500 |
| During a 300 MB task | 510-640 |

The rest was headroom for stalls: one of 100 ms fails a step of 20 s at any utilization over about 60%.

| Change | Gain by itself |
| --- | --- |
| [Caches admit and evict by utility](search-caches.md) | 11% of throughput |
| The ids of a large payload are read at nice 10 | That took every core for 90 ms, and 1,500-3,400 searches failed. Afterward none did, in two runs at 82% utilization |
| [Later searches pass a backlog](http-search-path.md#deferring-a-backlog) | p99 of 13-14 ms instead of 39-42 around a stall of 40 ms |
| [A busy node keeps its free heap](heap.md#keeping-free-memory-on-a-busy-node) | Fewer page faults, and no measurable throughput |
| [It grows its heap in advance](heap.md#growing-the-heap-in-advance) | The first bulk task's stall of 100-200 ms is gone: no failure instead of 2,059 at 85% utilization (one run each) |
| [A cold index is cached in huge pages](file-reuse.md#huge-pages-after-a-reboot) | Up to 20% after a reboot, and nothing in this benchmark |
| The engine's changes in the same period | With all of the above, an aged index takes 256-290 µs |
| [Another allocator](allocation.md#at-60-million-documents) | None |

**The benchmark had a flaw.** The driver generated each step's 300 MB on all of its cores during the
step's first second, and its own delay counted as latency. It now does that before the step. The server's work
is the same. With that and the last heap change, one host went from 2,191 to 3,858 per core on 24 million
documents; the engine also changed in between. The warm-up is now 16 s instead of 5, and measures the peak
throughput, from which four steps resolve the capacity to 5%.

Wrong guesses: contention between the threads (one connection cost no less per search than 32), and that a
virtual machine's page faults cost microseconds (one huge page took up to 120 ms).

### Profile and roofline

| Part of a saturated server at f6244a8 | Share |
| --- | --- |
| Ranking and posting lists | 19% |
| Filters, row tables and facets | 16% |
| Inlined iterators and other code, mostly the engine's | 17% |
| Kernel, of which a third wakes the client | 12% |
| Decompressing and rendering hits | 10% |
| Allocator | 8% |
| Query terms and dictionaries | 8% |
| HTTP, admission and read routing | 6% |
| `memmove`, `memcmp` and `memset` | 4% |

5,000 per core allows 200 µs at saturation. A step passes at about three quarters of the peak, because a
preparation slows searches by 10-15% through the shared caches, so the budget is 150 µs. The kernel and HTTP
take 45 µs, which leaves 105 for an engine that takes 210-245. No function exceeds 5%. On 600,000 documents in
40 indexes a search still costs 170 µs, so most of the remaining cost is fixed for each search and segment, and
does not come from the catalog's size. **The target is missed at 60 million documents.** Not tried:
profile-guided optimization, which suits so flat a profile but needs a stored profile for each compiler version.

### Other sizes and settings

Each row is one `main-job` with 4 cores for the node and 4 for the driver, on 8-core hosts of unequal speed,
from builds without link-time optimization near 42e78af. No answer was wrong.

| Host | Catalog and mix | Per core | Lowest failed rate | p99, ms | Peak without updates |
| --- | --- | --- | --- | --- | --- |
| A | 24 million in 40 indexes, `partNumberAttributes` | 3,858 | 4,040 | 12.1 | 5,146 |
| A | The same, browsing mix | 3,154 | 3,450 | 12.7 | 6,047 |
| B | 24 million, `partNumberAttributes`; 0.16% were refused | 5,848 | 6,142 | 19.3 | 7,142 |
| B | 24 million, only `searchableAttributes` | 4,252 | 4,659 | 11.9 | 7,454 |
| B | 24 million, default settings | 4,582 | 5,022 | 11.9 | 4,650 |
| C | One index of 12 million, no bulk task, two runs | 1,809; 2,047 | 1,870; 2,191 | 6.4; 14.8 | 2,582; 2,209 |

Before the benchmark's flaw was removed and the heap grew in advance, A reached 2,191 and 2,110, B failed at
2,184, and C reached 1,452-1,582. A host's speed also changed between rows, so they do not rank the settings.

At 60 million documents the browsing mix peaked at 2,700-3,050 per core. At 2,430 it was overloaded for 5 s after
a bulk task was published, when a search cost a fifth more.

On host C the engine's mean was 112-168 µs on 1.5 million documents and 249-410 µs on 12 million, in six
alternating runs: 2.3 times as much, against a target of 2. Before the merge of a 300 MB task, the larger index
took 392-441 µs against 280-382, or 31% more. In the server at 60 million documents, where that index gets a
fifth of the searches, a search cost 12% more during the preparation and 7% more during the merge.

### OpenSearch at 12 million documents

OpenSearch 3.5 ran on host C as [before](first-release-figures.md#beside-meilisearch-and-opensearch), with 4
cores, a heap of 8 GiB and one force-merged segment of 9.9 GiB. Its load took 846 s and its merge another 400 s;
Lockstep's load took 85 s. It never met 20 ms: p99 was 96-272 ms in twelve steps of 2-20 searches/s per core,
with a median of 7-13 ms. It served 50 per core with a p99 of 279 ms, and collapsed at 100. Category pages were
its slowest kind. Lockstep had `partNumberAttributes`, for which OpenSearch has no counterpart.

## The alternating runs of `cfbc5b9`

[second-release-figures.md](second-release-figures.md) has the figures: 1,781-2,030 per core against 702-932, a ratio of the
medians of 2.5. The peak of 2,254-2,580 is a third below what the replay client measured on another machine,
with the data in a tmpfs with huge pages. The machine, the file system and the client all differ, and the gap
was not attributed. The rate that passes is 75-90% of the peak, so the cost of a search is what limits it.

## After the correctness redesigns of 0.4.0

7761dc8 and 4ecf0878 ran alternately on an otherwise idle 32-core virtual machine, both under the driver of
7761dc8. Each kept its data directory. 4ecf0878 has the new write order, admission, part number and text rules, but
not the handover of a degraded leader or the last fixes to searches.

```sh
lockstep-bench main-job --nodes 1 --cores-per-node 8 --documents 24000000 --indexes 40 \
    --profile part-numbers --seed 71209 --data-dir data --steps 4 --audits 2
```

| Three runs | 7761dc8 | 4ecf0878 |
| --- | --- | --- |
| Searches/s per core at p99 20 ms | No step passed, 1,532, 1,901 | 1,762, 2,075, 1,900 |
| Peak without updates | 3,501, 2,691, 3,339 | 3,088, 3,319, 2,774 |
| 300 MB visible, s | 8.1, 8.3 | 6.2, 7.1, 6.8 |
| Loading, s | 94 | 97 |
| Time that the virtual CPUs waited for the host, s | 248, 69, 5 | 4, 0, 3 |

No answer was wrong. The first two runs of 7761dc8 lost CPU time to the host, so the higher median is no gain:
the undisturbed run equals it. The comparison shows no large loss, and cannot resolve one of 10%.

## After the core scheduler and the engine's changes

7761dc8 and bcf9ce2d ran alternately on an otherwise idle 32-core AMD EPYC, both under the driver of 7761dc8, with the
command above and `--seed 81310`. Both are plain release builds, without profile-guided optimization, and bcf9ce2d has its
result cache on. Each kept its data directory. The rates are searches/s per core, and visibility is from the best passing step.

| Three runs | 7761dc8 | bcf9ce2d |
| --- | --- | --- |
| At p99 20 ms | 1,745, 1,936, 2,014 | 2,069, 2,785, 1,619 |
| p99 at that rate, ms | 8.8, 19.3, 10.1 | 10.0, 7.1, 5.7 |
| Lowest failed rate | 1,910, 2,025, 2,107 | 2,165, 2,917, 1,775 |
| Searches that failed at that rate | 0, 0, 3,633 | 534, 38,421, 598 |
| Peak without updates | 3,348, 3,096, 3,077 | 3,310, 3,716, 2,840 |
| 300 MB visible, s | 7.0, 8.0, 6.6 | 11.7, 9.3, 7.4 |
| Small tasks visible, p99, s | 1.4, 5.1, 3.3 | 9.2, 7.2, 4.8 |
| Wrong answers | 0, 0, 0 | 0, 0, 0 |
| Loading, s | 88.8 | 88.5 |
| Time that the virtual CPUs waited for the host, s | 0.6, 1.0, 0.4 | 3.3, 0.5, 1.4 |

The heap was not measured, because that driver does not report it.

**No gain is established.** The medians differ by 1.07, as do those of the peaks, but bcf9ce2d has both the best run and the
worst. Its spread is unexplained: its peak varied by 31% and that of 7761dc8 by 9%. The factor of 1.42 on 12 million documents in
[core-scheduler.md](core-scheduler.md#the-size-of-the-share) did not recur. **The feed became visible later in each pair**,
even at a lower search rate in the third, so a share of 1/5 misses its goal of being no later than 7761dc8.

### Why 6% in the engine was 1% through HTTP

Plain release builds of 7761dc8, a02ab0e5 (before the engine's changes) and eeeb1a28 (after them, with the result cache off)
each served 2 million documents in three indexes on two cores of a busy Xeon. They received the same searches, and no answer was
wrong. The figure is the server's CPU time for eeeb1a28 over that for 7761dc8. Runs under `perf` are in parentheses.

| Catalog | Alternating, 5,000-6,000 searches/s | All three at once, 1,400-2,000 searches/s each |
| --- | --- | --- |
| Just loaded | 0.993, 0.974, 0.985 | 0.975, 1.000, 0.990 (0.918) |
| After 1,200 update tasks | 1.073, 0.941, 0.949, 0.976, 0.944, 0.995 | 0.970, 0.979, 0.975 (0.960) |

| Profile after the updates, µs for each search | 7761dc8 | a02ab0e5 | eeeb1a28 |
| --- | --- | --- | --- |
| Engine: lookups, postings, ranking, rows | 136 | 133 | 130 |
| Engine: hits | 23 | 28 | 26 |
| Generic library code, mostly the engine's | 67 | 64 | 56 |
| HTTP, executor and read routing | 55 | 58 | 58 |
| Kernel | 39 | 39 | 35 |
| Allocator and destructors | 38 | 38 | 37 |
| `memmove`, `memcmp` and `memset` | 14 | 13 | 14 |
| Total | 370 | 373 | 356 |

This is one profile of each build, grouped by symbol name, and inlining moves time between its rows. It shows no new cost of
the missing size. The difference has three parts:

- The first three rows did fall by 6%, but they are 61% of a search, which leaves 4%.
- a02ab0e5 already cost about 1% more than 7761dc8, and the 6% was measured against it.
- The 1% came from a catalog without updates, and the 6% from a larger one with them. Updates raise the gain from 1-2% to 2.5-4%,
  presumably because several changes apply to small segments and changed rows.

The three largest remaining costs:

1. **The engine's lookups, postings, ranking and rows, 52% with the generic code.** No function exceeds about 3%. The largest are term
   expansion (15 µs with its dictionary lookups) and two intersection kernels (12 µs). Updates raised the cost of a whole search by
   about a fifth, so fewer segments would gain more than any one function.
2. **The request path and the kernel, 26%.** A search has 0.4 voluntary context switches at high load, and 1.2 at low load.
3. **Allocation and destructors, 10%.** `mi_wmalloc_small` is the largest single function, at 4%.

`lockstep-bench run` sends the same searches in each invocation. With the result cache on and no updates, the third invocation
cost 213 µs a search instead of 326-329, so repeated runs need `--result-cache-bytes 0` or updates between them.

## After the cheaper feed

7761dc8 and the first version of 6a303c73 ran alternately on an otherwise idle 32-core AMD EPYC, under the driver of 7761dc8, with the
command above and `--seed 92417`. Both are release builds without profile-guided optimization. The newer one has the
[cheaper preparation](bulk-indexing.md#a-second-pass-over-the-preparation), the first AVX2 kernels, its result cache, and a share of
1/5. After each run, a step of 10 searches/s per core timed the feed on the idle node.

| Three runs | 7761dc8 | 6a303c73 |
| --- | --- | --- |
| Searches/s per core at p99 20 ms | 1,818, 1,987, 2,221 | 2,100, 2,684, 2,800 |
| Peak without updates | 2,903, 2,775, 2,832 | 3,355, 3,269, 3,729 |
| Their ratio | 0.63, 0.72, 0.78 | 0.63, 0.82, 0.75 |
| 300 MB visible at that rate, s | 6.0, 7.1, 6.6 | 6.9, 8.1, 8.0 |
| Small tasks visible, p99, s | 4.1, 4.4, 2.4 | 5.1, 6.7, 4.5 |
| 300 MB visible on the idle node, s | 3.8, 3.1, 2.9 | 2.3, 2.1, 2.3 |
| Loading, s | 109.0 | 96.5 |
| Wrong answers | 0, **1**, 0 | 0, 0, 0 |
| Time that the virtual CPUs waited for the host, s | 20, 1, 1 | 25, 1, 3 |

The medians differ by 1.35, of which the peak explains 1.18. The feed was still later in each pair, so the share
[rose to 1/4](core-scheduler.md#from-15-to-14). The wrong answer of 7761dc8 was a hit with the code `15985-I0V-000` for `IV000000`.

**The targets of 90% of the peak, 1.5 s idle, 4 s at the passing rate and 2 s for a price change are missed.** With its upload, the feed
took 8 s on 1.6 cores, or 13 core-seconds. Then 4 s need 40% of the node, and 90% of the peak allows no less than 16 s. Both together
need a feed of 3.2 core-seconds, half of its floor.

**Why a step fails.** Just above the passing rate, searches need more than the cores that the feed leaves, for as long as it runs. An
excess of 2% for 8 s is 3,500 searches, and the queue refuses what it cannot hold, so failed searches imply no stall. The 3,079
failures at 2,811 per core fit that. **One kind of failure does not, and is unexplained:** the first step of the second run refused 1,448
searches at 2,452 per core, and the same process later passed 2,686 without a failure. The first run's first step was similar.
One attempt on a busy machine, with 6 million documents on 4 cores, had a p99 of 24 ms in the first step after a restart and 12 ms in
the second, without failures. Only the first had two costs that the core scheduler does not see: 1.1 core-seconds of
[growing the heap in advance](heap.md#growing-the-heap-in-advance), and the kernel's compaction of memory within a search thread. Neither
is shown to be the cause on the idle machine.

## With the AVX2 kernels and the profile in the release build

7761dc8 and cf9c3afd ran alternately on an otherwise idle 32-core AMD EPYC, both under the driver of 7761dc8. Each is a plain
`cargo build --release`, which for cf9c3afd has [profile-guided optimization](optimized-build.md#the-profile-in-every-release-build),
recorded from 40f91a33 with this generator and another seed. It also has the [AVX2 kernels](avx2-kernels.md), the cheaper feed, a share
of 1/4, and its result cache on. Each kept its data directory on the disk. Visibility is from the best passing step.

```sh
lockstep-bench main-job --nodes 1 --cores-per-node 8 --documents 24000000 --indexes 40 \
    --profile part-numbers --seed 63029 --data-dir data --steps 4 --audits 2
```

| Three runs | 7761dc8 | cf9c3afd | Ratio of the medians |
| --- | --- | --- | --- |
| Searches/s per core at p99 20 ms | 2,101, 2,344, 2,028 | 3,913, 3,259, 3,941 | **1.86** |
| p99 at that rate, ms | 18.6, 15.6, 8.6 | 7.2, 17.5, 11.1 | |
| Searches that failed at that rate | 0, 0, 0 | 0, 1,713, 0 | |
| Lowest failed rate | 2,198, 2,455, 2,124 | 4,090, 3,426, 4,117 | |
| Peak without updates | 3,067, 3,128, 2,832 | 5,211, 4,781, 5,245 | 1.70 |
| 300 MB visible, s | 8.3, 11.8, 6.8 | 5.7, 6.4, 5.3 | 0.68 |
| Small tasks visible, p99, s | 5.1, 3.5, 2.5 | 1.5, 3.6, 3.0 | |
| Wrong answers | 0, 0, 0 | 0, 0, 0 | |
| Loading, s | 102.4 | 70.6 | 0.69 |
| Time that the virtual CPUs waited for the host, s | 8.9, 2.2, 0.9 | 2.9, 1.4, 1.4 | |

**The factor of 2 is missed.** The pairs give 1.86, 1.39 and 1.94, and the feed is visible earlier in each. The comparison did not run at
60 million documents, under default settings, or without the result cache. A processor with AVX-512 gains nothing from the AVX2 kernels, so
its ratio will be lower. The build took 454 s, beside that of 7761dc8.

| What stands in the way | Measurement |
| --- | --- |
| A feed holds a quarter of the cores, so a step passes only below three quarters of the peak | Both better runs passed at 0.75 of their peak, and refused 8% of the searches at 0.785 |
| A search still costs 190 µs at the peak, against an estimated roofline of 36-75 | The profile is [flat again](search-overheads.md#structural-causes): cache misses on code, metadata and lists |
| The failed steps serve less than the best passing one | At 4,700 offered, 3,230-3,820 were answered. Refusals and the earlier steps' unmerged feeds are likely causes, and were not separated |

## At 60 million documents, 02995a51

7761dc8 and 02995a51 ran alternately on an otherwise idle 32-core AMD EPYC without AVX-512, both under the driver of 7761dc8. The disk held
one data directory, so every run loaded a new one. The command is the one above, with `--documents 60000000 --seed 58271 --audits 1`.

| Three runs | 7761dc8 | 02995a51 | Ratio of the medians |
| --- | --- | --- | --- |
| Searches/s per core at p99 20 ms | 898, 1,295, 1,481 | 2,269, 2,103, 2,734 | **1.75** |
| Peak without updates | 1,582, 2,274, 2,374 | 3,310, 2,799, 3,643 | 1.46 |
| 300 MB visible, s | 5.6, 5.2, 7.8 | 6.1, 6.6, 5.9 | 1.09 |
| Small tasks visible, p99, s | 2.5, 2.1, 5.2 | 4.2, 3.1, 4.5 | |
| Loading, s | 257, 228, 242 | 190, 175, 179 | 0.74 |
| Peak anonymous memory, MiB | 2,642, 2,692, 2,683 | 2,672, 2,713, 2,690 | |
| Time that the virtual CPUs waited for the host, s | 91, 13, 13 | 44, 47, 101 | |

No answer was wrong. **The factor of 2 is missed, and the feed was later in two of three pairs.** The table has every step, as the offered
rate per core with its p99 in ms, or with its failed searches if they exceed 1%.

| Run | Step 1 | Step 2 | Step 3 | Step 4 |
| --- | --- | --- | --- | --- |
| 7761dc8 | 1,186: 37.1 | 989: 32.6 | 824: 6.7 | 903: 7.2 |
| 02995a51 | 2,482: 25.1 | 2,069: 6.1 | 2,266: 7.1 | 2,372: 14,879 failed |
| 7761dc8 | 1,706: 9,009 failed | 1,421: 32.4 | 1,184: 7.2 | 1,297: 6.9 |
| 02995a51 | 2,100: 7.3 | 2,520: 19,896 failed | 2,300: 6,057 failed | 2,198: 26,959 failed |
| 7761dc8 | 1,781: 7,011 failed | 1,484: 15.9 | 1,626: 428 | 1,553: 2,619 failed |
| 02995a51 | 2,733: 16.1 | 3,279: 105,682 failed | 2,993: 111,736 failed | 2,860: 168,969 failed |

In each run of 02995a51, the last step failed more searches than an earlier one at a higher rate. The steps send 300 MB every 45 s, so
unmerged feeds are the likely cause. The host's contention is another, and the two were not separated.

## Other settings and mixes, 02995a51

Two jobs ran at a time on a 32-core AMD EPYC without AVX-512, each on 16 cores of which 8 were the node's, so they shared memory bandwidth. The
60 million documents were on the disk, and the listings in a tmpfs without huge pages. Each catalog kept its data directory. Three steps resolve 10% at best.

```sh
job="lockstep-bench main-job --nodes 1 --cores-per-node 8 --seed 47113 --data-dir data --steps 3 --audits 0"
$job --documents 60000000 --indexes 40 --profile default
LOCKSTEP_RESULT_CACHE_BYTES=0 $job --documents 60000000 --indexes 40 --profile part-numbers
$job --documents 60000000 --indexes 40 --profile part-numbers --mix browsing
$job --documents 24000000 --indexes 40 --schema listings --profile default --warmup-seconds 20    # and 6000000 in one index
```

Steps are written as above. The last column is from the best passing step.

| Job | Peak | Step 1 | Step 2 | Step 3 | Per core | 300 MB visible; small tasks' p99, s |
| --- | --- | --- | --- | --- | --- | --- |
| Default settings, loaded in 220 s | 3,634 | 2,726: 28.8 | 2,271: 122 | 1,893: 9.9 | 1,898 | 6.2; 4.9 |
| | 4,032 | 3,024: 36,822 failed | 2,520: 9,131 failed | 2,100: 12.1 | 2,105 | 7.5; 3.2 |
| | 2,887 | 2,165: 55.8 | 1,804: 15.0 | 1,976: 22.3 | 1,804 | 7.0; 4.7 |
| No result cache, loaded in 175 s | 3,362 | 2,521: 165 | 2,101: 6.8 | 2,302: 15.7 | 2,304 | 5.4; 4.2 |
| With the cache | 2,990 | 2,243: 26.5 | 1,869: 6.8 | 2,047: 8.4 | 2,051 | 4.7; 0.4 |
| No result cache | 3,268 | 2,451: 32.4 | 2,042: 9.4 | 2,237: 17.8 | 2,238 | 6.1; 3.3 |
| | 3,267 | 2,450: 19.2 | 2,940: 11,722 failed | 2,684: 5,306 failed | 2,447 | 5.9; 3.2 |
| Browsing, on that directory | 2,389 | 1,791: 24.8 | 1,493: 6.9 | 1,635: 5.7 | 1,629 | 5.7; 2.1 |
| | 2,970 | 2,228: 42,105 failed | 1,856: 7.7 | 2,034: 4,564 failed | 1,863 | 5.8; 4.1 |
| Storefront, 24 million, loaded in 246 s | 1,117 | 838: 2,277 failed | 698: 1,788 failed | 582: 38.1 | None | |
| | 973 | 730: 5,975 failed | 608: 41.7 | 507: 31.6 | None | |
| | 1,154 | 866: 18,360 failed | 722: 33.8 | 601: 131 | None | |
| Storefront, 6 million, loaded in 63 s | 922 | 691: 9,725 failed | 576: 4,792 failed | 480: 2,803 failed | None | |
| | 734 | 551: 170 | 459: 192 | 383: 2,459 failed | None | |
| | 939 | 704: 8,254 failed | 587: 7,665 failed | 489: 1,005 failed | None | |

Peak anonymous memory was 2,515-2,804 MiB. One run with the cache cannot show its cost or gain. **The storefront's steps began too high, so its capacity
is unknown**, and its tail was not profiled.

No answer on 60 million documents was wrong. **The checker rejected 2-4 answers in each storefront run on 24 million listings, and 10-15 on 6 million.** The first of
each run had `q` `20` or `200`. On 6 million it [lacked a documented rule](part-numbers.md#a-years-first-digits-as-a-complete-number). The runs on 24
million presumably have the same cause, and were not reproduced.

A node was also killed and restarted with a warm page cache, and `lockstep-bench run --seconds 10 --bulk-megabytes 0` began once it was fresh.

| Catalog | Fresh after, s | Searches/s | p99, ms |
| --- | --- | --- | --- |
| 60 million parts | 2.6, 2.1, 2.2 | 12,000 | 167, 159, 128 |
| 24 million listings | 4.1, 4.3 | 4,000 | 143, 76. The checker rejected one answer, whose request was not recorded |
| 6 million listings | 2.8 | 4,000 | 2,161 searches failed |

On the idle node with 60 million documents, `lockstep-bench bulk` made 300 MB visible after 1.70, 1.83 and 2.03 s, and 200,000 prices after 0.19-0.25 s.
Of 630 requests of `time_searches --worst-cases` on 12 million parts, the slowest took 52 ms (very many words) and 41 ms (a facet on an array).

### OpenSearch again

Each engine had 4 of those cores and one index of 6 million documents in the tmpfs, with the small and medium updates and steps of 15 s. OpenSearch 3.5 had a heap of 8 GiB,
one force-merged segment of 4.9 GiB, and 75 s of warm-up. Lockstep had `--profile searchable`. No answer was wrong.

| Engine | Step 1 | Step 2 | Step 3 |
| --- | --- | --- | --- |
| OpenSearch | 40: 82.9 | 20: 69.1 | 10: 74.8 |
| | 40: 94.2 | 20: 86.0 | 10: 60.7 |
| | 40: 61.2 | 20: 43.3 | 10: 43.8 |
| The same, two single steps of 12 s | 150: 162 | 300: 12,591 failed | |
| Lockstep, with peaks of 3,644, 3,189 and 3,953 | 2,733: 18.6 | 3,279: 416 | 2,994: 418 |
| | 2,391: 354 | 1,993: 97.3 | 1,661: 6.0 |
| | 2,965: 3,216 failed | 2,471: 18.9 | 2,707: 12.3 |

The current Meilisearch was not built, and conda-forge has only 1.5.1.

## The release build at 60 million documents

7761dc8 and 53b453e7 ran alternately on an otherwise idle 32-core AMD EPYC without AVX-512, both under the driver of 7761dc8, with `--seed 36497 --audits 1`. Each
loaded its data directory once with `--steps 0`, into a tmpfs with `huge=always`, and kept it. So every run began with a restart, and no sync reached a disk.

| Three runs | 7761dc8 | 53b453e7 | Ratio of the medians |
| --- | --- | --- | --- |
| Searches/s per core at p99 20 ms | 1,750, 1,584, 1,846 | 3,240, 2,367, 2,818 | **1.61** |
| Peak without updates | 2,684, 2,533, 2,460 | 5,182, 3,296, 3,933 | 1.55 |
| 300 MB visible, s | 7.1, 6.4, 7.2 | 5.4, 5.7, 5.8 | 0.81 |
| Small tasks visible, p99, s | 5.0, 3.5, 4.7 | 3.6, 2.9, 2.2 | |
| Peak anonymous memory, MiB | 2,690, 2,695, 2,718 | 2,688, 2,680, 2,657 | |
| Time that the virtual CPUs waited for the host, s | 0.3, 0.3, 0.2 | 0.3, 0.8, 0.4 | |

| Run | Step 1 | Step 2 | Step 3 | Step 4 |
| --- | --- | --- | --- | --- |
| 7761dc8 | 2,013: 410 | 1,677: 18.6 | 1,837: 414 | 1,756: 10.1 |
| 53b453e7 | 3,887: 8,641 failed | 3,239: 11.4 | 3,548: 7,595 failed | 3,390: 25,570 failed |
| 7761dc8 | 1,900: 20.2 | 1,583: 10.2 | 1,734: 7,564 failed | 1,657: 17,474 failed |
| 53b453e7 | 2,472: 204 | 2,060: 5.6 | 2,257: 6.4 | 2,362: 6.3 |
| 7761dc8 | 1,845: 18.2 | 2,214: 15,872 failed | 2,021: 9,278 failed | 1,931: 5,010 failed |
| 53b453e7 | 2,950: 5,403 failed | 2,458: 10.5 | 2,693: 8.7 | 2,818: 13.4 |

No answer was wrong. **The factor of 2 is missed**: the pairs give 1.85, 1.49 and 1.53. The feed is visible earlier in each. The machine and the storage differ from
[the run of 02995a51](#at-60-million-documents-02995a51), so the two ratios do not compare those builds. That run's slowest baseline lost CPU time to its host.

**Two things are unexplained.** The peak of 53b453e7 varied by 57%, and that of 7761dc8 by 9%. And in the second pair, both failed their first step, but 7761dc8 by only
0.2 ms, before it failed two lower rates. Had that step passed, the ratio of the medians would be 1.53.

## The first bug fixes of 0.5.0

6be9750c has the fixes of filters, prices, search rules and vehicles, but not the later ones of feeds and read routing. It ran alternately with 0.4.0 on an
otherwise idle virtual machine with 32 cores:

```sh
lockstep-bench main-job --nodes 1 --cores-per-node 8 --documents 24000000 --indexes 40 --profile part-numbers --seed 5107 \
  --data-dir data --steps 4 --audits 2
```

| Three runs | 0.4.0 | 6be9750c |
| --- | --- | --- |
| Searches/s per core | 3,544, 3,930, 3,968 | 3,369, 3,910, 4,006 |
| Their p99 in ms | 5.3, 12.9, 13.4 | 5.3, 11.1, 13.2 |
| Load in s | 77.5, 74.3, 65.3 | 61.4, 64.4, 65.8 |
| Wrong answers | 0 | 0 |

The ratio of the median rates is 0.995, and four steps resolve about 5%. The host disturbed the new build's first run, whose CPUs waited for 404 s. Above
its capacity, the new build refused more searches in most comparable steps, such as 30,062 against 7,204 at 4,100 a core. That was not investigated.

## After the feed pipeline

94c150a4 and 9a28ad41 ran alternately on an otherwise idle 32-core virtual machine (AMD EPYC), each with its own driver, with `--nodes 1 --cores-per-node 8 --indexes 40
--profile part-numbers --seed 82217 --steps 4 --audits 1`. The 60 million job (in a tmpfs) and the 24 million job (on disk) ran at the same time on separate halves of
the cores, so they shared memory bandwidth. The data was reloaded for each run.

| Three runs | 94c150a4 | 9a28ad41 | Ratio of the medians |
| --- | --- | --- | --- |
| 60M: searches/s per core at p99 20 ms | 2,933, 2,108, 3,062 | 2,258, 2,269, 2,177 | **0.77** |
| 60M: peak without updates | 3,915, 4,066, 4,893 | 5,978, 3,316, 3,177 | 0.82 |
| 60M: load, s | 197.1, 159.2, 181.3 | 181.8, 218.9, 177.1 | 1.00 |
| 60M: 300 MB visible, s | 6.09, 7.27, 5.64 | 4.95, 6.26, 3.44 | 0.81 |
| 60M: the same after the upload, s | 5.05, 5.90, 4.42 | 3.82, 4.42, 2.16 | 0.76 |
| 60M: small tasks visible, p99, s | 2.20, 5.31, 3.44 | 1.42, 3.95, 0.19 | 0.41 |
| 60M: wrong answers | 0, 0, 0 | 0, 0, 0 | |
| 24M: searches/s per core at p99 20 ms | 2,770, 3,988, 3,479 | 2,825, 1,819, 3,636 | **0.81** |
| 24M: peak without updates | 6,384, 6,373, 6,110 | 4,726, 3,995, 4,641 | 0.73 |
| 24M: load, s | 82.3, 65.6, 74.4 | 74.4, 85.7, 72.2 | 1.00 |
| 24M: 300 MB visible, s | 3.21, 6.23, 6.68 | 5.80, 6.49, 5.24 | 0.93 |
| 24M: the same after the upload, s | 2.61, 4.85, 5.31 | 2.06, 4.88, 2.42 | 0.50 |
| 24M: small tasks visible, p99, s | 1.79, 4.01, 4.11 | 1.00, 3.75, 1.89 | 0.47 |
| 24M: wrong answers | 0, 0, 0 | 0, 0, **1** | |
| Time that the virtual CPUs waited for the host, s | 51, 48, 15 | 48, 282, 13 | |

| Run | Steps (rate per core: p99 in ms, or failed searches) |
| --- | --- |
| 60M, 94c150a4 | 2,936: 13.6; 3,523: 89,336 failed; 3,216: 52,026 failed; 3,073: 41,127 failed |
| 60M, 9a28ad41 | 4,483: 50,364 failed; 3,736: 8,436 failed; 3,113: 41,725 failed; 2,594: 14,712 failed; 2,162: 5.9; 2,368: 6,196 failed; 2,263: 6.3 |
| 60M, 94c150a4 | 3,050: 3,251 failed; 2,541: 7,452 failed; 2,118: 19.8 with 1,139 failed; 2,320: 4,055 failed |
| 60M, 9a28ad41 | 2,487: 14,084 failed; 2,073: 5.2; 2,270: 7.1; 2,376: 4,466 failed |
| 60M, 94c150a4 | 3,670: 11,513 failed; 3,058: 10.4; 3,350: 2,157 failed; 3,201: 5,280 failed |
| 60M, 9a28ad41 | 2,383: 10,896 failed; 1,986: 5.2; 2,175: 6.7; 2,276: 1,863 failed |
| 24M, 94c150a4 | 4,788: 5,244 failed; 3,990: 41,617 failed; 3,325: 7,834 failed; 2,771: 5.1 |
| 24M, 9a28ad41 | 3,544: 6,963 failed; 2,954: 4,724 failed; 2,461: 5.3; 2,696: 5.2; 2,822: 9.0 |
| 24M, 94c150a4 | 4,780: 12,013 failed; 3,983: 11.3; 4,364: 5,558 failed; 4,169: 28,080 failed |
| 24M, 9a28ad41 | 2,997: 73,005 failed; 2,497: 21,733 failed; 2,081: 6,945 failed; 1,734: 15.2; 1,900: 18,548 failed; 1,815: 7.2 |
| 24M, 94c150a4 | 4,582: 95,859 failed; 3,819: 41,185 failed; 3,182: 5.9; 3,486: 7.6 |
| 24M, 9a28ad41 | 3,481: 17.9; 4,177: 48,311 failed; 3,813: 10,367 failed; 3,643: 13.6 |

**One answer of 9a28ad41 was wrong**, to `{"q":"2U8 602 ","limit":20}` in index 0, in its third run at 24 million. The reported step had none, and the cause is unknown.
**Its median search rate is lower at both sizes**, though the ranges overlap. At 24 million, each of its peaks is below each of 94c150a4. That was not investigated.
