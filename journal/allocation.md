# Small allocations

## Problem

The allocator was 4% of a search in `examples/time_searches.rs` and 5% in a loaded server, half of it in
mimalloc's fast path. That path only pops a free list, so the likely cost is a cache miss: mimalloc
hands out all free blocks of a page before it reuses a freed one.

## Options

The method is that of [term-expansion.md](term-expansion.md).

| Option | Gain by itself |
| --- | --- |
| A per-thread stack of freed blocks for each size class | 2.2% and 2.3% of the mix, in two runs. Removed later |
| Keep each stack in an array instead of linking its blocks | None in the example. In one server profile each, allocating fell from 2.0% to 0.8%, and `memmove` rose by 0.4 points. Removed with the stacks |
| The same for CRoaring, through its Rust allocator hook | Another 1.1%. Removed: its size header moves each 8 KiB bitset to a larger class, and a server's heap was 369 MB against 286 MB in one run |
| Reuse buffers at each call site | Not built: the allocations are spread over dozens of functions |
| jemalloc, which has such stacks | Not tried: purging and heap limits are tuned for mimalloc |

Two servers on the same two cores, at 1,000 searches a second each, took 614, 549 and 620 µs of user time
per search without the stacks and 473, 559 and 584 µs with them. That is too noisy to show more than
the example does. Two earlier comparisons, 12% faster and 54% slower, measured each server in a
different time window and were discarded.

## The first decision: plain mimalloc

The stacks were a second allocator in unsafe code, for a gain that no server measurement showed. The
example later ran 20 times with each allocator in alternation, on 1.5 million documents and
four pinned cores of a virtual machine.

| µs per search | Mean of the runs | Fastest run | Slowest run |
| --- | --- | --- | --- |
| With the stacks | 285 | 181 | 395 |
| Without | 296 | 181 | 387 |

The difference of the means, 4%, is below its standard error of 7%. The measurement therefore neither
confirms nor excludes the 2% above.

## Why a server costs more than the example

A two-core server at 2,000 searches a second took about 625 µs of CPU per search under the profiler, where
the example took 400 µs. The ranking of functions was nearly the same.

| Part | Share of the server |
| --- | --- |
| Kernel | 14%, of which 8 points are context switches and wakeups of idle cores |
| Threads other than the HTTP workers, their kernel time included | 5% |

The rest, about 110 µs, is spread evenly over the engine. Likely causes, not separated: caches that
are cold after an idle period, and typo caches that start empty after each merge of the small segments.
[http-search-path.md](http-search-path.md#the-server-beside-the-engine) has a later measurement.

After all changes, `main-job` with one two-core node, 1.5 million documents and no bulk task met the
limit at 2,000 searches a second per core (p99 9.9 ms). It missed it at 2,500 and 3,000, where 2.1% and
0.7% of the searches failed. That is one run, on a shared machine.

## At 60 million documents

The allocator was 10% of the server, flat over some forty callers. Two servers ran at once on four cores
each, swapping cores every 3 s. A core's speed varied by 20% meanwhile.

| Option | Searches/s against mimalloc | Verdict |
| --- | --- | --- |
| jemalloc 5.3 with huge pages, preloaded | 9,235 against 9,353 (four rounds) | No gain |
| The per-thread stacks again, for search threads only | 7,984 against 8,200 (ten rounds) | No gain. The allocator's share of the profile fell from 10.1% to 5.9%, but the total, relative to the engine's kernels, by only 3% |

The misses mostly move to the first write of a block. Fewer allocations are the remedy.

## The stacks return

Both rejections rested on measurements whose noise exceeded the gain. [Switching within one process](search-overheads.md#switching-within-one-process)
resolves 0.5%, and the allocator was still 8-9% of a server's search threads. `lockstep-allocator` now has the stacks, as linked lists for the size
classes of mimalloc, on the HTTP workers only.

| Largest cached block | Time against plain mimalloc: the mix | Complete part numbers | Prefixes | Vehicle pages |
| --- | --- | --- | --- | --- |
| 1 KiB | 0.967 | 0.930 | 0.971 | 0.965 |
| 8 KiB | 0.962 | 0.919 | 0.967 | 0.966 |
| **64 KiB** | **0.957** | 0.912 | 0.962 | 0.966 |
| 512 KiB | 0.950 | 0.911 | 0.962 | 0.952 |

A worker keeps less than 2 MiB. With 512 KiB it would keep 7, for a gain in growing vectors of rows, which are now allocated once instead. A prototype with
arrays and two classes for each doubling gave 0.959. These figures are from the engine in process, without profile-guided optimization. The gain in a
server was not measured by itself.
