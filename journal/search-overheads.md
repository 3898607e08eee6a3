# What remains of a search's time

## Problem

A search of the reference mix took 240 µs against an estimated roofline of 36-75. A dependent cache miss costs 16 times
an overlapped one, so the guess was that batching and prefetching would close much of the gap. **It did not hold.**

## Method

`examples/time_searches.rs` on 10 million documents in three indexes after 2,400 update tasks (4.5 GB, segments of 4.8
million, 470,000 and 5,000 documents in the first), and on 2 million listings under default settings. The host is a virtual
Xeon at 2.1 GHz with a load of 60-140 on 32 cores. Both builds run at once on each of four cores, in both orders, and the
figure is the mean ratio of their thread CPU times. One build against itself gave 0.996-1.007 in a run of 24,000 searches.
The runs with one switch had 16,000, and about 1.2% of noise. Every pair had equal response checksums. The builds have
the `profiling` profile, without link-time or profile-guided optimization.

## Where the time goes

| Part of the mix, 290 µs here | Share |
| --- | --- |
| Intersections: the first 20 matches, the count to 1,000, and the matches of facets | 20% |
| Rows: listing, gathering, testing and counting | 21% |
| Top-k | 12% |
| Lookups, typos and opening postings | 15% |
| Hits | 10% |
| Binding filters, ordering pages, merging facets | 9% |
| Parsing the request and the text | 7% |

| Measurement | Result | Conclusion |
| --- | --- | --- |
| Each text query four times in a row, against once | 244 and 267 µs (one run, on a subset of the queries) | Text searches are bound by computation, not by misses |
| A complete part number amid the mix, and amid only part numbers | 56 and 26-34 µs | About 25 µs of any search is code and metadata that the previous one evicted from the level 2 cache |
| A gather of sorted random lines from 2 GiB: no prefetch; into level 1; into level 2; non-temporal | 7.0; 7.0; 6.0; 12.4 ns for each line | The gathers are at the core's bandwidth, with or without a prefetch |
| A prefix or typo search | Probes 9,000 documents against Elias-Fano lists at 1.8 ns and 9,000 against bitmaps at 1.3 ns, and decodes its drivers in 13 µs | 53 of 212 µs are kernels at their limit |

The intersections are that long because `estimatedTotalHits` is exact up to 1,000, and most of the costly queries have fewer
matches than that. The slowest tenth of text searches takes 29% of their time, half of it in those kernels.

## Changes

| Change | Gain by itself |
| --- | --- |
| Inline postings are sorted by a bitonic vector network (`sorting.rs`), with the zone in the high bits of the key, which replaces a radix sort and a counting sort | 2.6% of the mix against a radix sort of the same keys; 4% of word searches, 7% of partial part numbers |
| A table of the words without splits (`unsplit_words.rs`), one load instead of a walk and a phrase | 1.0% of the mix; 1-3% of word searches |
| A gather skips the changed rows if none of its lanes has changed | 1.1% of the mix; 5.5% of text with facets |
| Row gathers prefetch into the level 2 cache | 1.4% of pages |
| **Removed:** the two prefetch passes before a batch is scored | 1.8% of prefixes and typos, and 50 lines |
| Each term's sources are selected once; criteria sort by one integer; live bits are gathered with vectors; tokens decode with constant shifts; codes are built from whole tokens | Not isolated. Each is 0.3-0.7 points of the profile |
| All of these | **6.1% of the mix** (0.932-0.945); 6-7% of word searches, 12% with facets, 2% of pages, and nothing for complete part numbers |
| Highlighting: a part number is tokenized only if it has the letters and nonzero digits of a code of the query, and an array or object without a match is copied in one pass | 16% of the storefront mix, and 19% of its keystrokes. Formatting was 42% of that mix, and part numbers 13% |
| With facets, the matches above `rankingScoreThreshold` go into a bitset instead of the heap of hits | One letter on 2 million listings: 1,390 to 94 ms in the mean, and 181 at most. What remains is scoring each match |
| Counting the groups under `distinct` skips a document whose code was seen, after a segment's first 2,048 matches. From the first match on, it cost ordinary `distinct` searches up to 30%; now 0-4%. The groups of a facet value are radix sorted | Facets without text on 2 million listings: 735 to 162 ms under the brand, and 283 to 225 ms under the price |
| A row table of 24 fields instead of 16 | Nothing on these schemas, which have fewer. A prototype gained 9-16% on a storefront with more |

## Tried and left out

| Idea | Ratio |
| --- | --- |
| Every prefetch into the level 2 cache | 1.000: pages gain what text loses |
| The program's code in huge pages | 0.987, for remapping the running executable |
| No prefetch of a hit's tokens; of the starts of lists | 1.019; 1.005 |
| Batches of 2,048 driver documents instead of 8,192, to fit the level 1 cache | 1.011 |
| Merging a term's sources of up to 64, or 2,048, documents instead of 256 | 1.008; 1.008 |
| Eleven other thresholds between probing and decoding, scoring and scanning, and gathering and caching | 0.985-1.006, all within the noise. The constants were tuned on another processor, and are at a flat optimum |
| Inline storage for the runs of a union | Not measured: `SmallVec` makes its lifetime invariant, which the scans cannot work with |
| A cache of each segment's best documents for a text, which would outlive updates | Not built: among 100,000 searches of one index, 13% of the texts repeat |

## Not solved

`distinct` with facets and no text still reads every document's group and facet values, at 80-110 ns for each. The target of 20 ms
needs stored counts of groups. A facet search on a unique attribute tests every value, because columns have no index of words.

A restarted node still begins with empty caches. On those listings, requests 1-200 take 1,405 µs, the next 800 take 1,151, the
next 3,000 take 846, and later ones 806 (one run each). That is half a core-second in all, so by extrapolation six at 24 million
listings. It is spread over thousands of texts and filters, which only past requests could name.

## Structural causes

A second look, on 20 million documents in 13 indexes and a busy Xeon, asked what the flat profile has in common. Parsing a request of 100 bytes
took 4.8% of a search, or about 15 µs, and a function of one instruction took 0.14%. So much of the time is instruction fetch, which
[the profile in every build](optimized-build.md#the-profile-in-every-release-build) reduces. The other cause was the
[instruction set](avx2-kernels.md).

| Hypothesis | Measurement | Verdict |
| --- | --- | --- |
| Running similar searches together keeps their code and metadata cached | Sorting each 64 requests by index gave 0.99, and by kind 0.94. Sorting each 1,000 by both gave 0.92. Four runs each, which differed by up to 25% | Not built: a node within its latency limit has no queue of 64 for each core |
| The files that a server writes miss huge pages | 97% of their mapped bytes have them on ext4. A tmpfs had none | Nothing to gain on a disk |
| Decoding a document waits for the addresses of its stores | In a model with 40 dictionaries, a token takes 15 ns, 5.6 with the existing prefetch, and 4.9 with eight loads before their stores | Not built: 0.6% of a search. The time is cache misses |
| A search makes needless system calls | Beyond its read and write, one poll of the file watcher, 0.4%. Waking the client takes 8% on loopback | Not changed |

## The other rows

The storefront mix on one index of 3 million listings takes 1,210 µs in the engine with AVX2 and without the profile (one run on the busy Xeon).

| Part | Share | What stands in the way |
| --- | --- | --- |
| Counting the facets of a broad text that is not cached | 15% | One row for each match, read from memory at the core's bandwidth. Only stored counts would avoid it |
| Other matches, rows and facet counts | 30% | The same gathers and vector scans, for each facet of each query |
| Highlighting every attribute | 19% | Flat over tokenizing, matching and the walk of nested arrays |
| Lookups and ranking | 20% | As in the reference mix |

In another run, requests 1,001-5,000 after the start took 1,930 µs. **A restarted node's caches are still cold**, and nothing was built for that
or for a facet search on a unique attribute. Adding a filterable or sortable attribute that no document has now keeps the column sections,
and rebuilds only the overlays. That was tested, but not timed.

## Switching within one process

On a loaded host, equal processes differ by 10-20%, which hid every gain of a few percent. So the variants below were compiled into one `time_searches`, and a
global switch selected the next one every 1, 50 or 200 searches. Six processes, each on a core of its own, started the rotation at another variant, so
every variant answered every request. Each process's times were divided by its total. Equal variants differed by 0.1-0.5%.

The catalog had 24 million documents in 7 indexes of 1.5-8.5 million, after 1,200 update tasks, with two fifths of the memory budget. That approximates the
index sizes and the cache of 60 million in 40. Each run had 40,000-50,000 untimed and 42,000-60,000 timed searches, on a Xeon with AVX-512.

| Kind | Share of the searches | Share of the time | Largest parts, as shares of all time |
| --- | --- | --- | --- |
| Pages without text | 20% | 34% | Gathering and testing rows 17, binding filters 3, counting facets 4 |
| Prefixes, typos and text with a vehicle | 48% | 44% | Matches to 1,000 10, lookups 9, top-k 8, the first 20 matches 5 (with the next two rows) |
| Text with facets | 7% | 16% | Counts that are not cached 7 |
| Part numbers | 25% | 6% | |

| Change | Time against the mix without it | Verdict |
| --- | --- | --- |
| [A cache of freed blocks for each thread](allocation.md#the-stacks-return) | 0.957 | Kept |
| The kept rows of each block become codes at once, in columns that are allocated once. Before, all kept rows were collected in a growing vector | 0.989; 0.97 for pages | Kept |
| Flags of changed rows: in a vector pass of their own; prefetched into the level 1 cache; not prefetched | 1.001; 0.997; 0.996 | Noise |
| Row prefetches: non-temporal; 40 rows ahead; 384 rows ahead | 1.016; 0.997; 0.994 | Noise or worse |
| Bitmap probes prefetch into the level 2 cache; also 256 documents ahead | 1.003; 1.005 | Noise |
| A filter's postings are intersected as sorted arrays, without a bitset; are prefetched | 0.998; 0.998 | Noise |
| Numbers are found by an 8-ary search with prefetches | 0.996 | Noise |
| A conjunction is not bound beyond a condition without matches | 0.998 | Noise |
| The last three rows' changes to postings and binding, with 384 rows ahead | 0.990 | Not worth their code |
| Cached facet counts rated 5 or 40 times as useful (separate processes) | No change against the other kinds | Their misses are first requests |
| Searches run in order of their kind: each 20; each 200 | 0.978; 0.950 | Not built: a node has at most two admitted searches for each core |

**What stands in the way.** These variants skip work and so give wrong answers, or break the memory budget. They bound what a redesign could gain.

| Removed | Time | Why it stays |
| --- | --- | --- |
| Segments of up to 4,096 documents; of up to 100,000 | 0.957; 0.923 | They hold the latest writes |
| Changed rows | 0.972 | They hold the latest prices |
| The test for deleted documents | 0.971 | A coarser bitset would help only while under 0.5% of a segment is deleted |
| The limit of the caches, doubled; multiplied by 7 (separate processes, against the kinds that use no cache) | About 0.94; 0.92 | The heap must stay within 3 GiB during a bulk task. Rows already take 97% of the cache |

The wrong guess was that larger indexes would show one dominant cost. With vector kernels the profile is flat at this size too: the largest function, the
gather of rows, has 9%, and runs at the core's memory bandwidth.

## A third look

18 million documents in 10 indexes of up to 5.6 million, after 740 update tasks, on a busy AMD EPYC (Zen 5) with the files in huge pages. The builds have no
profile-guided optimization. The engine took 223 µs with a third of the memory budget, and 29% of a saturated node's time was outside it.

| Kind | Share of the searches | Mean; median, µs |
| --- | --- | --- |
| Complete and unknown part numbers; partial ones | 18%; 7% | 55; 46, and 91; 75 |
| Prefixes; typos; text with a vehicle | 25%; 8%; 15% | 238; 196, and 286; 228, and 215; 184 |
| Text with facets | 7% | 457; 335 |
| Vehicle pages; category pages | 15%; 5% | 280; 237, and 347; 311 |

The medians are near the means, so the cost is fixed for each search and is no tail of long lists. Lookups and the query's analysis have 17%, the first 20 matches 6%, the
count to 1,000 10%, top-k 11%, rows and facets 21%, and hits 13%. Only 10-21% of the texts repeat among 900,000 searches, apart from category names with a vehicle.

| Change | Gain by itself |
| --- | --- |
| [Similar searches run together](search-affinity.md), and one worker keeps the HTTP batches | See there |
| A token is copied with one 16-byte store. The compiler had split it in three, to reuse the length byte | Decoding fell from 3.1-3.7% of the engine's samples to 2.3-2.7%, in four runs of each build |
| A page without text is ranked once, instead of being selected again from bitmaps. ASCII facet values skip the general UTF-8 check | 0.96 of the browsing mix (0.92-0.99 in six pairs that shared a core), with equal responses. The two were not separated. With the row above, 0.99 of the reference mix (0.96-1.02) |

| Tried and removed | Result |
| --- | --- |
| Dense bitmap probes prefetch 96 cache lines ahead, instead of 96 documents | 5.5% of the samples either way, and 6.1-6.8% against 5.6-6.4% with AVX2. The guess was that the stalls of the gather were latency; they are bandwidth |
| Vector probes also prefetch the next chunk of the list | 3.7% against 3.8% |
| Eight token loads before their stores, in a model with 40 dictionaries | 1.18 against 1.37 ns a token, or 0.3% of a search. Not built |

**What stands in the way.** No function has 4%. A token costs 3.7 ns with its prefetch, and 3.4 in the model when the dictionaries are in memory. The bitmap probes and the row
gathers also run at the core's bandwidth. The largest parts outside the engine are the kernel's send, 6-7%, and parsing the request, 2.5%. Two checks for modified files take 0.7%.
Answers must stay identical, which rules out the one large saving, an estimated total.
