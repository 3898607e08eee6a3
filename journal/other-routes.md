# The routes besides search

## Method

One node on five shared cores, with its data on tmpfs, authentication on and no concurrent load. It held 7.5 million generated documents in 40 indexes and a million tasks. "Small" is an index of 54,000 documents and "large" one of 1.5 million. A Python client sent 7 to 41 requests of each kind over one connection, with varying parameters where the route has any.

Times are medians in ms, and ranges cover three alternating runs of release builds from before and after the changes below. The machine was busy: `GET /health` took 0.13-0.61 ms, so differences under about 0.5 ms mean nothing.

## Results

| Request | Small, after | Large, before | Large, after |
| --- | --- | --- | --- |
| One document | 0.2-0.5 | 0.2-0.4 | 0.1-0.5 |
| List at 90% of the index | 0.1-0.7 | 0.3-0.4 | 0.1-0.7 |
| List 1,000 | 0.7-1.0 | 0.7-0.8 | 0.6-1.1 |
| Fetch 1,000 ids | 1.7-2.6 | 2.0-3.5 | 2.7-4.7 |
| Fetch with two ranges, at 25% | 0.3-0.6 | 0.4-0.6 | 0.7-1.6 |
| Fetch with a filter, sorted | 0.3-0.7 | 0.4-0.5 | 0.4-0.8 |
| **Fetch sorted, at 90%** | 1.1-2.0 | 150-194 | 2.3-5.2 |
| **Fetch with a filter, sorted, at 50%** | 1.4-2.6 | 148-178 | 4.8-6.5 |
| Sorted search, page 50 | 0.4-1.1 | 1.1-2.4 | 0.8-2.2 |
| `IN` of 1,000 with a facet, no query | 0.5-2.5 | 7.4-9.0 | 3.7-7.0 |
| **Price range with all five facets** | 0.4-0.8 | 19-23 | 2.6-4.7 |
| `distinct` with a numbered page and a facet | 0.7-1.2 | 6.7-9.6 | 6.3-11 |
| Facet search in 31,000 values, with typos | 0.9-1.2 | 1.3-1.4 | 1.1-1.3 |
| Facet search with a query and a filter | 0.5-0.7 | 1.3-1.9 | 1.0-1.8 |
| Federated search (2 and 40 indexes) | 0.5-1.0 | 5.7-6.5 | 6.1-7.3 |
| The same with merged facets | 0.5-1.1 | 12-15 | 9.7-11 |
| The same at offset 500 | 0.9-1.4 | 9.3-13 | 12-13 |
| Statistics of one index, and of all | 0.2 | 0.4-1.2 | 0.4-0.6 |

One run each, after the changes:

| Request | ms |
| --- | --- |
| Delete by filter until the task has succeeded: 1 document, small and large | 4.7, 3.9 |
| The same for 8,120 of 54,000, and 222,723 of 1.5 million | 27, 42 |
| 20 of a million tasks, by status, type, index or time | 0.5-0.6 |
| 1,000 tasks, 1,000 batches | 1.9, 3.6 |
| 20 of a million batches, by status, type or time | 10-17 |

Real catalogs: 6,461 hard drives repeated 100 times with a ninth of the prices updated, and 25,993 LEGO parts repeated 25 times with distinct part numbers. Unrepeated, every request took under 1 ms, except a facet search with typos in the LEGO names (1.8-2.2 ms).

| Request | Before | After |
| --- | --- | --- |
| Drives: text with a filter and three facets | 0.8-1.0 | 0.7-1.3 |
| **Drives: `capacity >= 1000`, sorted by capacity and price** | 15-17 | 1.8-2.6 |
| Drives: fetch by two criteria at offset 5,000 | 1.8-3.4 | 0.7-0.8 |
| LEGO: facet search in 650,000 part numbers, without and with typos | 4.3-6.2, 10-12 | 4.6-5.8, 9.2-11 |

## Changes, worst first

**Small writes slowed down with the retained tasks.** Creating the million tasks exposed it: at 25,000 tasks the node accepted 250 a second. Each write computed the retention budget, which built a map of all payload files; that was over 80% of the profile. A write now needs the budget only when the backlog limit is exceeded. Deletions by id were then registered at 12,000 a second until the backlog was full, and 975,000 took 408 s.

**A deep sorted page read every key before it.** Pivots from a sample of 512 keys now partition the candidates with range conditions, until fewer than 1,024 precede the page. If the remaining ones tie, the next criterion or the sequence takes over. A page that spans two large groups of ties still reads the first.

**Facets under a range filter read every match.** The nearest quantiles now serve as an anchor ([facets.md](facets.md)). Federation discarded the anchors of its queries by uniting their candidates, even for a single query per index.

**A second sort criterion read the keys of all ties under the first.** Ties are now selected as a bitmap and ordered by the next criterion. Wrong guess: that was to be the whole cost of the drives' request, but it still took 7.6-8.7 ms. Its filter excludes the start of the sort order, so the traversal of the postings failed and all candidates were scanned. Many candidates are now narrowed by a sample first.

**`memcmp` was 58% of the `distinct` request** in a build without link-time optimization, which took 14-16 ms. The suspected cause is the masked AVX-512 load from the unmapped address of `""`. Empty texts of column values now have a mapped address. The release build shows no difference, and the other build was not timed again.

## Left as they are

- A facet search tests every value that the candidates have, at 7-17 ns each. Skipping the values that share a rejected prefix was not built.
- A filtered batch listing counts its total by a merge of two bitmaps ([task-listings.md](task-listings.md)).
- A federated search runs its queries in turn, at the cost of 40 searches.
- The fetch with two ranges was slower after the changes in both series, by 0.1 ms in the quieter one. It was not profiled.
