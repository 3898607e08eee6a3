# Facets for a storefront

An InstantSearch request counts four or five facets, one of them the price, and repeats its text and filters in up
to seven queries. The goal is 1,000 requests a second on a core, which leaves the engine about 700 µs. On 3 million
listings it took 1,500 µs, of which 47% went to filters and facets, 25% to highlighting and 22% to the text.

| Share of that profile | Work |
| --- | --- |
| 15% | The first hundred prices: postings tested against a roaring bitmap, or several passes over gathered rows |
| 10% | First counts of a text, one forward array after the other |
| 10% | Gathering and scanning the rows of each query |
| 8% | The bitmap of a text's matches, also where a vehicle left a few hundred of them |
| 5% | A price range without a category, as bitmaps of the whole segment |

At 60 million documents the caches held a tenth of what they asked for. Cached rows hit 15-19% of the time, and
building entries that were evicted before their next use was 18% of the server's CPU. So the uncached path had to
be cheap, and what is cached had to be small.

[storefront-tail.md](storefront-tail.md) has the later work on the slowest requests.

## Design

- **A window of lane codes.** A facet in value order returns a hundred values, and the largest number. A first pass
  finds the code at which they end, and only rows in that window are counted. Prices and brands take the same path.
- **Columns of one or two bytes** replace cached 8-byte rows. A test handles 32 rows in an instruction, and passes
  are so cheap that the fused collectors and the complement against cached totals were removed.
- **Summaries.** The histograms of a frequent text take a few kilobytes. They follow updates through a log of each
  lane's changes, so a hit needs no list of matches: it probes the text only for changed and deleted documents.
- **Lazy matches.** A selective filter gives its documents to the text's scan as one more list.
- **Streaming.** An uncached page reads its posting in the mapped file, gathers 2,048 rows at a time, and keeps only
  the matches. The queries of one multi-search share their rows whether or not the cache admits them.
- **Range tables** count a facet by buckets of the price. A range adds buckets and reads only its two ends.

Summaries and range tables hold counts of sets that many different requests share, never a response.

## Each change by itself

Thread CPU time from `time_searches`, mean µs, on a machine with a load of 40-80. Each pair ran at once on one core,
which slows both, and its responses had equal checksums. The first pair ran on two cores, of which the earlier
build's was slower: its lookups, which the change does not touch, took 1.36 times as long. Each row is one run.

| Change | Requests | Before | After |
| --- | --- | --- | --- |
| Windows, columns, summaries, streaming and shared rows, together (no checksum) | Storefront, 3M | 1,644 | 852 |
| | Pages, 4.4M, small caches (two cores) | 232 | 222 |
| Lazy matches | Storefront, 3M | 1,103 | 1,024 |
| | Text with facets, 4.4M, small caches | 714 | 567 |
| Range tables | A range with a facet, 4.4M | 2,336 | 537 |
| | The same with a tenth of the prices changed | 3,151 | 1,438 |
| | Storefront category pages, 3M | 1,530 | 1,100 |
| A bitset for the postings of an array's first values | Text with an array facet, 4.4M | 2,384 | 1,707 |
| Groups inserted in order | `distinct` with a facet, 4.4M | 3,148 | 2,779 |

## Changed rows

Copy-on-write pages of 2,048 rows were all copied within minutes: 8 bytes of heap for each document, and 10 after
the allocator's rounding. A page now holds only its changed rows. Commit 9a38cf6 has the whole pages, which are
faster for uncached sets, because a changed row now costs up to two more cache misses.

| Uncached pages, 4.4M | Before | After |
| --- | --- | --- |
| Changed rows read without prefetching, against whole pages; 17% of the prices changed | 371 | 510 |
| With prefetching; the same (two alternating runs on a separate host) | 322-443 | 414-422 |
| The same with 5% changed | 319-392 | 311-450 |
| One flat bitset of changed rows, against the headers of pages; 2% changed | 437 | 385 |
| The same with 17% changed | 536 | 512 |

The heap decided: the node was at its limit of 3 GiB, and aging had added 1.2 GB of it.

## Result

One aged index of 12 million documents on a separate host, commit da3820e against f6244a8, which also has the changes
to ranking and rendering. Mean µs and p99 ms, over alternating runs.

| Request | Before | After |
| --- | --- | --- |
| Text with facets (two runs) | 1,556-2,603; 9.2-17.1 | 737-769; 5.4-6.0 |
| Vehicle page after 40,000 pages (three runs) | 272-512; 1.3-2.5 | 194-226; 0.6-0.8 |
| Category page, the same | 371-680; 1.3-2.8 | 301-347; 1.1-1.4 |
| The same with 5% of the prices changed | | 329-496; 1.3-2.3 |
| The same with an update after every 200 pages (one run) | | 478; 2.1 |
| Category page after only 2,500 pages (two runs) | 568-937; 2.7-3.7 | 664-815; 3.4-11.0 |

Cold pages did not gain. A category's rows are now cached at their second use instead of their first, and a later
search that needs another lane gathers them again. Those are the suspected causes; neither was measured by itself.

Over HTTP, 10 million listings in 8 indexes stood in for 24 million in 40: a search meets an index of about the same
mean size. The server and the load generator shared an 8-core host, with 400 update tasks a minute and no bulk task.

| Build | Server cores | Requests/s per core at a p99 of 20 ms |
| --- | --- | --- |
| da3820e, for all requests together (category pages had 31 ms) | 6 | 50 |
| 93a06b1, for each kind | 3 | 330 |
| f6244a8, for each kind, two runs on another host | 4 | 350 and 181 |

The target of 1,000 is missed. The server took 1.6-1.9 ms of CPU for a request, where one thread of `time_searches`
on the same host took 0.79 ms on 3 million listings. That gap is not explained. The server's profile is flat: filters
and facets 17%, rendering hits 14%, the kernel 11%, ranking 10%, the allocator 8%, term lookup 7%. The generator
needed about 1 ms for each answer, and the median latency was 3.5 ms at any rate, also for lookups of 0.1 ms.

## Failures and options not taken

- Wrong guess: counting was to be most of "text with facets". It was 19%; finding and ranking the matches was 75%.
- Branchless binary searches with prefetching for the bounds of a range gained 1.5% of a page on small indexes. They
  are in commit 13cea99, and were removed.
- Rows stored beside each long posting would turn a gather into a sequential read. That was not built. By estimate
  it adds 40 bytes to each document, 2.4 GB on a node whose index already fills its memory, and changed prices
  still need the gather.
- Cached rows sorted by price would make a range a slice. That was not built: updates move rows, and most sets are
  used too rarely to repay a sort.

## Roofline and what is left

An uncached row costs a cache line. Category pages without a cache spend an estimated 2-3 ns on each, and 85% of
the samples in the gather loop stall on its prefetch. Only fewer rows or stored copies would lower that. On indexes of
15,000 documents on average a page still costs 70-90 µs: hits 22%, binding the filter 20%, selecting rows 18%, merging
and writing facets 12%, ordering the page 12%.

On the aged 12 million, a range with a facet takes 2.9 ms by itself, but 8.0 ms among other expensive requests, which
was not diagnosed. A text's first use reads all its rows: 7-11 ms for a one-letter or two-letter prefix on 3 million listings. A range
beside an unselective condition, such as `stock > 0`, still takes the bitmaps. Facets under `distinct` read every
match, and the first list of the makes of a year reads the postings of every satisfying element.
