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

[The manual](../docs/performance.md) has the figures. The simulator or the fault harness ran on other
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
