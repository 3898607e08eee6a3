# The storefront's slowest requests

## Problem

On one index of 6 million listings, a step passed at 0.3-0.4 of the peak throughput, where the reference mix passes at 0.75. Each
kind of request must meet the 20 ms by itself, and on one thread the p99 of a kind was already 6.4-9.8 ms, without any queue.

## Method

`time_searches` ran the storefront mix on 6 million listings after one 300 MB feed, with an update task after every 600 requests.
`perf record -g` sampled it, and each sample was assigned to the request that ran at its time, which gives a profile of any subset.
The machine had a load average of 40-250 and a tmpfs without huge pages, and equal runs differed by up to 50%. So each comparison ran
both builds at once on one core. Their responses had equal checksums in every run.

| The slowest 2-3% of | Mean, ms | Cause |
| --- | --- | --- |
| Category pages | 9.5 | 68%: the query for the top-level categories has only a price range and `position IN [any, ...]`. Half of the segment matches, so it took bitmaps, and then read a forward array |
| Refined text searches | 7.7 | 65%: ranking under a price sort. `brake pad` has 500,000 ties, and each had its price tested. The bound on the price never drove the scan, because millions of other parts are cheaper |
| Keystrokes | 7.2 | 69%: the first count of a broad text, such as `2001 f`. A text with a number was counted again after every price change, because its cache key named the overlay of the prices |

The parts of a multi-search running one after another were no cause: in each slow request one query took most of the time.

## Each change by itself

Thread CPU time in µs, on the requests of the mix that the change concerns. One run each, unless it lists three.

| Change | Requests | Mean before; after | p99 before; after |
| --- | --- | --- | --- |
| The cached rows of an unselective value drive a conjunction | Category pages with a range and `any` | 6,075; 2,369 | 10,954; 4,986 |
| Ranking takes the first matches in sort order from their rows, in growing numbers | Two words, filtered and sorted | 2,962; 1,573 | 13,405; 4,266 |
| A sorted text without a filter uses cached rows instead of a summary | Four frequent names, sorted | 6,357; 1,881 | 10,460; 3,613 |
| The base of a text omits the matches in updated fields, which are cached apart | Years and makes, with an update every 20 requests | 3,098; 641 | 27,457; 6,166 |
| | The same, every 600 requests | 248; 228 | 363; 405 |
| The delete log keeps a large entry as a bitmap, so more summaries follow a feed | The first 1,000 keystrokes after a feed | 1,861; 1,581 | |
| A short value is highlighted once for each page, and a code is compared only up to its first difference (together) | Text with a vehicle | 1,038, 804, 761; 994, 781, 742 | 4,472, 3,104, 3,057; 3,704, 2,720, 2,769 |

No new structure is on the heap. The rows of `position = any` are an ordinary entry of the cache pool, about 20 MB here. If the pool cannot
hold such an entry, the search takes the bitmaps as before.

## All changes together

| Catalog and mix, on one thread | Mean, after against before | p99, ms |
| --- | --- | --- |
| The 6 million listings, one run with the removed histogram change | 0.97 | Category pages 10.8 to 5.8, refined texts 7.3 to 4.5, keystrokes 7.0 to 7.6 |
| 1.5 million listings in 4 indexes, another seed, `--profile searchable`, with that change | 1.001, 0.992, 1.004 | 2.1-2.3 to 2.0-2.3 |
| The reference mix on 2.5 million parts, with only the dense driver, the sort order and the delete log | 1.007, 1.001, 1.000 | Equal |
| The browsing mix, the same | 0.998, 1.001, 1.003 | Equal |
| Both mixes with all changes and the removed one | 1.004-1.019; 1.008-1.012 | |

So the gain is in the tail of large indexes, and small ones gain nothing.

Over HTTP, 16c89245 ran alternately with and without these changes on an idle 32-core AMD EPYC: one 8-core node, `--profile profiling` builds without
profile-guided optimization, and 6 million listings of another seed in a tmpfs without huge pages. Each run began on a copy of the loaded directory, warmed up
for 15 s, and ran `lockstep-bench run --seconds 20` at 600, 800, 500 and 600 per core. Each step has a 300 MB feed, and they were only 7 s apart instead of 20.
The host disturbed the first run without the changes, whose CPUs waited for 193 s. No answer was wrong. One step at 800 of the new build ended without a report, whose cause was not recorded.

| Three runs | Before | After |
| --- | --- | --- |
| CPU time for a request at 750 per core without a feed, µs | 1,262, 1,237, 1,257 | 1,137, 1,199, 1,115 |
| First step, 600 per core: p99 of the median second, ms | Overloaded, 15, 16 | 12, 12.5, 11 |
| Its failed requests, of 96,000 | 16,569, 971, 1,639 | 298, 31, 0 |
| Its feed visible, s | 17.2, 11.0, 10.9 | 8.1, 8.4, 7.1 |
| 500 per core: p99 of the slowest kind, ms | Overloaded, 174, 434 | **13.4**, 428, 189 |
| Anonymous memory at the end of a run, MB | 2,403, 2,724, 2,745 | 2,366, 2,368, 2,659 |

**The target of 600 is missed in these builds, and 500 passed once in three runs.** 24 million listings were not measured.

**A step fails in the one or two seconds after its feed becomes visible**, which have a p99 of over 400 ms. The other seconds have 8-17 ms, except for one or two
of 20-55 ms. The count that fits: the first thousand keystrokes after a feed cost about a fifth more, because they meet a further segment without cached counts and
must apply 280,000 deletes to the others, and the merge that follows the feed holds a quarter of the cores. Six cores then serve 6 / (1.15 ms * 1.2) / 8 = 540 a second
for each core of the node. That explanation was not confirmed by a trace of the server. A merge that waits for a few seconds after a feed would test it.

## Failures

- Leaving updated fields out of the base, without caching the remaining matches, made those searches 3.9 times as slow between rare
  updates: `20` is the start of 300,000 prices.
- One pass for all ranges of a histogram's window, and a scalar count of its few rows, gained 0.5% of a category page in three runs. The build with it
  was 1% slower on the browsing mix, which none of that build's other changes touches. It was removed.
- Wrong guess: the overlay was to make gathering rows slow. Three quarters of that function's samples wait for the stored row.

## What is left

Shares of the mix after 40,000 requests. No function has 6%.

| Share | Work | Least work |
| --- | --- | --- |
| 21% | Hits. A vehicle's listings have up to 200 fitments, and every attribute is highlighted | One pass over the bytes of 20 documents; now there are about three |
| 16% | First counts of broad texts, which are the slowest 1% of keystrokes | A cache line for each match. A year with the start of a make has tens of thousands of spellings, so most are new |
| 19% | Selecting rows and counting them | About 20 passes over the columns of a category group, of which a fifth repeat an earlier query of the request |
| 12% | Terms of the query, in every segment | |
| 9% | Ranking | |
| 6% | Merging facet values | |

Not built: bit-sliced copies of small facets, which by estimate count a set of over 400,000 documents three times as fast. Such sets are a
third of the first counts, and a facet in count order still needs every row.

## The release builds, in a hurried comparison

0.4.0 and 9a28ad41 ran `main-job --schema listings --profile default --documents 6000000 --seed 64303 --pause-seconds 15` **at the same time**, each on 8 cores with its driver on 8 more, from a fresh
copy in a tmpfs. They exchanged cores for the second run. Both runs were ended early.

| Two runs | 0.4.0 | 9a28ad41 |
| --- | --- | --- |
| Peak without updates, per core | 800, 752 | **617, 704** |
| Lowest step, per core. None passed | 232, 313 | 178, 293 |
| Its failed requests | 249, 2,978 | 752, 821 |

0.4.0 has passed 248-366 alone, so this setup disturbs both builds. But the new peak is lower in both runs, and that is not explained. The profiling builds above were compared before the
[part number rules](part-numbers.md) changed. Repeat this alternately on an idle machine.

With the same builds, 300 MB over loopback into 4 million parts on an idle 8-core node were visible after 2.3-2.7 s (0.4.0) and 2.5-3.1 s, and 2.0-2.4 and 1.6-2.2 s after the last byte. Those are three
feeds each, one build after the other, beside tests on other cores.
