# Running similar searches together

## Problem

A step of the main job passes with a p99 of 5-7 ms, against a limit of 20. It fails once searches need more than the cores that a feed leaves.
The question was whether the unused latency can buy throughput.

The profile is flat, and much of it is cache misses on code and metadata. [An earlier measurement](search-overheads.md#structural-causes) rejected sorting,
because a node admits only two searches for each core. That overlooked the 32 for each core that wait before admission, and that each core can keep to one kind.

## The bound

A release build served 18 million documents in 10 indexes on one core of a busy AMD EPYC (Zen 5), without its result cache. A replay client sent the reference mix,
in six alternating rounds of 6,000 searches.

| Order of each 3,000 requests | CPU per search, µs | Ratio of the means |
| --- | --- | --- |
| As generated | 205-231 | 1 |
| By kind | 172-206 | 0.88 |
| By index | 196-215 | 0.92 |
| By both | 155-184 | 0.79 |
| Each request three times in a row | 146-192 | 0.73 |

## Design

**The rule:** a search that ends passes its permits, and its core, to the most similar waiting search that arrived at most 8 ms after the oldest.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where the queue is | The semaphores keep it, and select a waiter at each release. The executor selects again among the admitted searches | More permits and a long queue in the executor, as in the prototype: another tenant would wait behind all of them |
| The bound on passing | Arrival times | Waiting time: in a standing queue every search is overdue, so the order returns to FIFO when the gain is needed most |
| Who can be passed | Only single searches that had to wait for a permit. Beside one sender's flood, the others find a free permit and keep their order | Multi-searches, which are long enough to amortize their misses |
| Similarity | The differing bits among words, digits, filter, facets and sort, plus 2 for another index | A greatest distance, beyond which the oldest runs: 0.925 against 0.923 |

Nothing changes while no search waits. In a model with 5 cores, 40 indexes and 200 waiting searches, 84% follow one of their kind and 55% one of their index, against 24%
and 7%. One queue instead of the two levels would give 85% and 62%. The median wait stays 9 ms, and its p99 rises from 11 to 16.

**One worker keeps the HTTP batches.** Any worker used to start the [next batch](http-search-path.md#batches-of-each-stage), which evicted its search code and ran
HTTP code that was cold. Now the others wait 0.5 ms for the worker of the last batch.

## Result

The variants were switched within one process, in a build without profile-guided optimization. The figure is CPU time per search at saturation, against FIFO order.

| Variant | Busy Zen 5: 3 cores, 18 million documents, 100 connections, 30 rounds | Idle Zen 3: 8 cores, 24 million in 40 indexes, 256 connections, 6 rounds |
| --- | --- | --- |
| One worker keeps the batches | 0.958 | 0.933; 0.975 with a delay of 1 ms |
| Similar searches together | 0.963 beyond that row | 0.988, 0.962 |
| **Both** | **0.923** | **0.938**; 0.922 with a delay of 1 ms |
| Both, with a window of 4 ms | 0.973 | |
| Batches 2 ms apart instead | 0.962 (12 rounds of the prototype) | 0.986 |

The idle machine's rounds were few, and equivalent variants differ there by up to 4%. On it the order alone gave 0.973 with 64 connections, and 0.977 for the browsing mix.

A longer run on the idle machine switched the final code every 0.5 s under a continuous load. The figures are searches served a second.

| Load | FIFO | One worker keeps the batches | Similar searches together | Both |
| --- | --- | --- | --- | --- |
| Reference mix, closed loop, 30 rounds | 39,211 | 1.013 | 1.027 | **1.056** |
| Browsing mix, 24 rounds | 36,548 | | | 1.049 |
| Reference mix at 1.25 times the capacity, 20 rounds | 37,350 | | | 1.037 |

Beside one key's flood on the busy machine, another key's searches had a median of 2.7 ms and a p99 of 9.3, against 2.4 and 11.6 in FIFO order (12 alternations).

The wrong guess was that the bound of 0.79 was within reach. Its runs had 12-600 similar searches. A window of 8 ms gives runs of 6 of a kind and 2 of an index.

## Beside a feed

The idle machine then ran `lockstep-bench run --seconds 20` twelve times on one 8-core node with 24 million documents, each time with the update stream and a 300 MB feed, which is
now prepared while it arrives. Each step began once the node was idle. No answer was wrong. **The rates were set too high, so every step failed, and these runs give no main figure.**

| Order; the feed's share | Searches/s per core | Steps | Searches over 20 ms or failed, % | Feed visible, s |
| --- | --- | --- | --- | --- |
| FIFO; 1/4 | 3,699 | 1, 4, 7, 10 | 6.1, 13.9, 40.9, 10.4 | 5.6, 5.8, 6.9, 5.7 |
| Both changes; 1/4 | 3,699 | 2, 3, 8, 9 | 5.8, 10.3, 22.3, 13.0 | 5.6, 5.9, 6.5, 6.2 |
| Both changes; 1/8 | 4,099 | 5, 11 | 40.4, 19.9 | 13.3, 11.7 |
| Both changes; 3/8 | 2,999 | 6, 12 | 12.9, 7.7 | 5.7, 5.2 |

The steps differ more than the variants do. The changes were better in three of four pairs, and the feed is visible no later.

**The share stays 1/4.** A share of 1/8 doubles the feed's time. One of 3/8 shortens it by about a tenth, and fails at a rate 19% lower. By the first, a feed takes about 12 core-seconds, so three cores
should need 4 s. What delays it then was not traced. The upload is a suspect: in one profile of an overloaded node, before preparation overlapped it, it took 4.2 s on 0.2-0.3 cores.

**No scheduler closes the rest of the gap.** In that profile, searches had 5.9-6.0 of 8 cores during the preparation, background jobs 1.9-2.0, and no core was idle. That is the
[roofline](core-scheduler.md#problem). A search then cost 289 µs, against 246 under the replay client alone. A feed of 12 core-seconds that is visible in 4 s leaves searches 62% of the node.
The main figure and the feed's target can both be met only by a cheaper feed.

## Above the capacity

**Why 6be9750c seemed to refuse more than 0.4.0.** Admission and the executor were the same in both. Release builds of 0.4.0 and 8640173b served 2 million documents on 3 cores,
alternately, to an open-loop replay client. The machine's speed varied between the rounds.

| Searches served a second, three rounds | 0.4.0 | 8640173b |
| --- | --- | --- |
| Closed loop | 18,320, 25,371, 27,221 | 20,554, 27,491, 27,604 |
| 26,000 offered | 16,339, 24,567, 26,003 | 13,574, 24,493, 26,201 |
| 34,000 offered | 17,433, 24,809, 24,482 | 22,553, 23,863, 22,129 |

No difference is established. Refusals are the offered rate less the capacity, so they magnify any noise: at 26,000, a capacity 7% lower turns 0-94 of them into 2,900-3,000.

**A wrong guess:** that refusals shrink the queue until batches are small, so that an overloaded node has less capacity. A floor for its limit, of the searches that start in 5 or 10 ms, was switched
every 0.5 s at 1.3 times the capacity. It served 13,760-13,780 and 13,510-13,890 a second, against 13,470-13,700 without it, and was removed. Idle cores already restore the limit.
