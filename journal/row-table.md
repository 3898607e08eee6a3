# Pages without text: the row table

A category or vehicle page tests a few conditions, counts two or three facets and sorts by price. With one
forward array for each field, every candidate cost five or six cache misses, and more once prices were in the
overlay. At 12 million documents a category page took 4.4 ms, with a p99 of 17 ms. The goal is a p99 of 2 ms,
also while prices change.

## Options

Standalone prototypes on one segment of 12 million documents, without JSON or hits, on a shared machine (equal
runs differed by up to 1.5 times). The mix has four vehicle pages for each category page.

| Design | Mean µs with 0; 1; 10; 50% of prices changed | Category p99, ms |
| --- | --- | --- |
| Separate columns without an overlay | 1,696; 1,354; 1,396; 1,358 | 13-21 |
| One fused scan of all documents | 1,261; 1,486; 1,360; 1,756 | 7-13 |
| Row table | 488; 476; 453; 454 | 6-10 |
| Immutable lists for each value, with a delta | 163; 228; 263; 696 | 3.5-45 |
| Lists for each value as a 256 MB cache | 190; 208; 196; 198 | 2.7-6.3 |
| Row table and a sorted projection | 207; 178; 184; 179 | 1.2-1.9 |

[storefront-facets.md](storefront-facets.md) has the later changes to the cached rows and to changed pages.

The engine has the **row table and cached lists**. The projection had the better tail, but costs 17.7 bytes for
each document, serves only the two attributes that it is ordered by, and needs a rebuild when documents change
category. A cached list serves any repeated equality or text, and can be dropped under memory pressure.

- A row is up to three `u64` of codes, in copy-on-write pages, so no search reads an overlay. Numbers get lossy,
  order-preserving codes; exact values are read only at a bound or at the end of the page.
- The cache holds the rows of one condition's documents, never a search's result. An entry follows updates by
  gathering the rows in changed pages.

The new column section costs 15 more bytes for each document on disk (413 to 428), and 8 on the heap for each word that updates change.

## Measurements

Thread CPU time from `examples/time_searches.rs`, 12 million documents in four segments, mean/p99 in µs. Each row
is one run. The first two are from a busy machine, so only the later ones compare with each other. Response
checksums of 4,000 pages equal those of the previous engine.

| Step | Vehicle page | Category page | Mix |
| --- | --- | --- | --- |
| Before (busy machine) | 1,125/7,701 | 4,428/17,283 | 1,783 |
| Row table and cached rows (busy machine) | 628 | 1,100/4,970 | 724 |
| Build the page without a result bitmap; merge facets as bytes | 372/1,497 | 829/4,345 | 465 |
| Test, count and select in one pass over blocks | 333/1,175 | 676/3,183 | 403 |

Later builds load that index as one segment, which hides the gain of the last change: equalities drive the plan,
and a facet subtracts the rows that do not match from cached totals. Ranges cover three alternating runs.

| Index | Vehicle page | Category page | Mix |
| --- | --- | --- | --- |
| New | 148-210/514-674 | 256-364/1,021-1,546 | 169-240 |
| 5% of prices changed | 157-268/523-897 | 290-494/1,026-2,070 | 183-313 |
| An update task after every 200 searches (one run) | 358/1,618 | 633/2,209 | 413 |
| After 4,000 update tasks, three segments (two runs) | 234-316/851-1,204 | 409-476/1,656-1,819 | 269-348 |

Within a pair of runs, changed prices made a category page 1.12-1.36 times as slow, and its p99 1.00-1.34 times.
The host's speed varied as much. These runs have only pages. Among searches of all kinds, which share the caches,
a category page of the updated index took 736/2,299 µs (one run). The gain of the cached rows was isolated only in
the prototype.

At 60 million documents the caches have 16 bytes for each, against 78 here. That looked like a cause of slow
searches at full scale, but with 12 million documents in 40 indexes the full mix took 111-135 µs at that ratio
(`--memory-megabytes 614`) and 151-154 µs with the default budget (two alternating runs).

## Failures

- The first version wrote the matching rows to a vector and then read it once for each facet and for the sort.
  The passes and the fresh pages of that vector cost about a fifth of a category page.
- The planner took the most selective condition as the driver. For `brand IN [...]` within a large category that
  is the list, which never repeats and so is gathered every time. Those were the slowest pages. An equality now
  drives unless it is far larger.

## Roofline

In the prototype a gathered row costs one overlapped cache miss, 5.3 ns. A cached row is 8 bytes read in sequence
for each word, about 1 ns at 8 GB/s (an estimate). Before the last step, testing rows was 18% of the mix's profile
and tallying 14%. The rest is flat: binding the filter in four segments, merging facet values and loading 20 hits.
