# Ranking

This describes the positional ranker, which was replaced after commit 2547ad3. See [relevance.md](relevance.md).

## Problem

Return Meilisearch's top 20 in well under 250 µs, whatever the segment layout (I14). Its source shows
that each rule takes its own best occurrence of a word: proximity may come from the description,
`attributeRank` from the name and `wordPosition` from the category.

## Options

| Option | Outcome |
| --- | --- |
| Bucket sort over bitmaps | The prototype took 205 µs without word position, exactness, or split and joined words. Those need bitmaps by position and word pair, which exceed the size limit ([text-index.md](text-index.md)) |
| Best-first search over assignments of positions | Not built: with independent minima, one assignment is not a lower bound |
| **Top-k scan, pruned by bounds from posting list summaries** | Built. One monotone function gives both scores and bounds, so pruning has no code per rule, and any rule order works |

## Method

`examples/time_searches.rs`: request bytes to response bytes on one core of a shared AMD EPYC VM, no
HTTP and no result cache. Under other load, equal runs differed by up to 60%. Early gains are
therefore ratios to the sort queries of the same run, which use no text, and are good to about 5%.
Parameters were switched every 50 searches inside one process (about 2%). Two binaries that share
one core at the same time agreed within 0.2%, which is the method to keep.

## Result of the second version

Mean / p99 in µs of the median of three release runs, with 20,000 searches each. The machine's other
cores were fully loaded. The figures include the lookup, facet and allocator changes of the same day.

| Kind | 150,000, updated | 1.5 million, one segment | 1.5 million, updated | 15 million, updated |
| --- | --- | --- | --- | --- |
| Part number | 73 / 216 | 100 / 376 | 130 / 424 | 538 / 2,213 |
| Prefix | 113 / 441 | 171 / 1,055 | 207 / 1,137 | 551 / 4,229 |
| Vehicle filter | 67 / 184 | 106 / 320 | 140 / 377 | 523 / 1,653 |
| Typo | 120 / 332 | 168 / 652 | 219 / 761 | 584 / 2,969 |
| Facets | 152 / 384 | 225 / 889 | 329 / 1,079 | 1,402 / 7,853 |
| Sort | 121 / 359 | 131 / 304 | 371 / 886 | 645 / 2,692 |
| **All** | **99 / 346** | **144 / 746** | **196 / 860** | **637 / 3,692** |
| Means of the three runs | 98, 99, 105 | 133, 144, 216 | 192, 196, 205 | 633, 637, 742 |
| Slowest search, ms | 1.2 | 7.7 | 5.2 | 28 |

"Updated" means after 1,500 update tasks. The 220 µs goal is met at 1.5 million documents and missed at
15 million: ten times the documents still cost 3.2 times as much.

The first version and this one on one core at the same time, in the `profiling` profile, with equal
response checksums. The 15 million were on tmpfs, without huge pages:

| Documents | First version, mean µs | This version |
| --- | --- | --- |
| 150,000, updated | 141, 190, 180 | 112, 143, 148 |
| 1.5 million | 426, 323, 370 | 232, 196, 185 |
| 1.5 million, updated | 378, 427, 435 | 236, 261, 252 |
| 15 million, updated | 1,802, 1,610, 1,890 | 1,146, 994, 1,050 |

## First version: blocks of 128 postings

| Documents | State | Mean µs, three runs | Median µs | p99 ms |
| --- | --- | --- | --- | --- |
| 150,000 | After 1,500 update tasks | 132, 137, 145 | 104-114 | 0.55-0.61 |
| 1.5 million | One segment | 315, 342, 343 | 208-224 | 2.0-2.3 |
| 1.5 million | After 1,500 update tasks | 372, 424, 426 | 259-294 | 2.0-2.4 |
| 15 million | After 1,500 update tasks | 1,359, 1,378, 1,639 | 865-1,023 | 8.7-10.6 |

Other benchmarks ran on other cores. The slowest search at 15 million took 102-162 ms. While half of
a segment is replaced and not yet merged, searches take about 1.6 times as long.

### Roofline

On this VM a dependent cache miss costs 460 ns with 4 KiB pages and 265 ns with 2 MiB pages; an
overlapped one costs 16 ns. A mean search decodes about 900 blocks of 128 postings, makes 28,000
candidate-list probes and 700 trie lookups, and scores 250 documents. At 45 ns a block, 1.3 ns a
probe, 30 ns a lookup and 100 ns a score, that is about 120 µs before filters, facets and hits. The
profile is flat: scans 42%, typos 18%, split words 6%, hits 7%, and no function above 10%. A large
gain needs less work, not faster loops.

Wrong guess: most scans were to end early, for a mean near 150 µs. But a few documents have a common
word in a part number or beside another in a description. They keep the lower bound out of reach, so
the scan covers the whole intersection, and ten times the documents cost 3-3.5 times as much.
The slowest queries are a common phrase plus one letter, such as `brake pad b`, where the summaries
allow an adjacency that no document has.

### Changes

| Change | Gain by itself |
| --- | --- |
| A pass with typos requires a source with a typo; skip clauses that most documents satisfy | 6% |
| AVX-512 block decoding and search; radix sort of candidates | 10% |
| Order clauses by observed selectivity; learn clauses from rejected candidates | 4%; the slowest search 25 to 18 ms |
| Prefetch listed blocks (distance 12 against 0; then 24) | 4%; 2% |
| Join a selective filter with the first word once | 12% of filtered searches |
| First batch of 2 pages instead of 4 | 2% |
| Flat live set, applied before the clauses, with half of a segment deleted | 3% if alternate documents, 12% if a range |

Tried without a gain beyond the noise, and removed: scoring short lists first to prune before long
ones; dropping typo sources above the cost limit; `vp2intersect`; non-temporal prefetches; no splits of
joined words; other planning thresholds, pass rates and batch limits. Fat LTO with one codegen unit
gained 1-2%, and `x86-64-v3` another 2-3%.

## Second version: probes without decoding

At 1.5 million documents, ranking was about 270 of 420 µs, and the slowest 5% of searches took a
quarter of the time. Three measurements chose the design:

- Of 935 decoded blocks, 465 served one or two candidates and 742 at most 14. Running each search twice
  showed that two thirds of the cost remained with warm CPU caches.
- Wrong guess: finer lists were to end scans early. With a list for each position that has 1/40 of a
  field, ranking took 15% longer. With one list per field it took 17% less. (Both are ratios to the typo
  search of the same run.) Candidates probe every list of a word, and the union of the driver is sorted.
- Most slow searches have fewer than 20 documents at the best cost, so the intersection is needed.

| Change | Gain by itself, 1.5 million unless stated |
| --- | --- |
| Elias-Fano lists, one per field, probed in place (`beb8753`; its parent has the blocks) | 355 to 247 µs, p99 2.1 to 1.3 ms; 282 to 276 bytes per document |
| A range of positions for each source of a clause | None on generated documents; 28% on the LEGO names repeated 40 times |
| Proximity clauses: masks of two terms' positions, before scoring | 1%, p99 11% |
| One pass for each smaller set of terms | Not measurable; with the previous row, 0.5% |
| Sorted batches and a vector search, instead of a bitmap of candidates (`beb8753` has the bitmap) | 7% |
| Phrases field by field; then all their words as clauses | 7% and 3% of part number searches; the second 7% at 15 million |
| Bitonic merge of the driver's lists; prefetch before decoding | 2% together |
| Sampled estimates for positions; field ends in clauses | 1%; 10% on the repeated LEGO names |
| Vector selection of slots; a cost cache of 2,048 entries | None; 15% on the repeated LEGO names |
| An AVX2 search, with AVX-512 disabled | 10% |

Other data, before and after the changes up to the bitonic merge, with equal responses. Queries of the real catalogs
are one to four words of a name, some cut off or misspelled:

| Catalog | Mean µs | p99 µs |
| --- | --- | --- |
| PC parts | 29 to 28 | 102 to 103 |
| LEGO parts | 61 to 52 | 327 to 245 |
| LEGO parts repeated 40 times | 320 to 212 | 5,180 to 2,907 |
| Seed 2, loaded in order of category and brand | 257 to 205 | 1,505 to 954 |

Costs: writing lists rose from 3.2% to 5.3% of the CPU time of a load that includes generating the
documents. Sorted data no longer compresses better; that index has 275 bytes per document in both formats.
With AVX-512 disabled the mix gained only 11% before the AVX2 search, against 37% with it enabled; both
include the allocator and facet changes.

Tried without a gain:

- Wrong guess: a vector intersection was to cost 0.15 ns per value. The first kernel, which wrote compressed
  index pairs, cost 12 ns per step and was 1% slower than the bitmap. Storing at fixed offsets, with the
  longer array on the 32-lane side, gave the 7%. `vp2intersect` took 7-9 ns per step against 8-10, and
  gathers from a bitmap were slower than scalar loads (1.2 against 0.95 ns).
- Merging instead of sorting the lists of a facet search's document set: 0-2% of those searches.
- Other probe costs, batch lengths, growth factors and planning thresholds: within 1%, or worse.
- Not built: reusing intersections between passes, since all passes after the first set of terms take 5%.

What remains. A search makes 1,200 probes at 12-20 ns and decodes 30,000 postings at about 1 ns. The slowest are
still a common phrase plus one letter (`brake pad b`, 10-30 ms at 15 million), and phrases such as
`2 x 2 with` that many documents have at positions whose penalties only add up. Sets of each list's
neighboring letters would fix the former. They were not built, because inline occurrences have no such
sets, so a merge would have to invert the whole segment again.

Checks: the property test ran 9,120 more queries with all planning thresholds at their minimum, and 480 on
20,000 and 100,000 documents. The default test fails for each of three deliberate errors in the
proximity and position clauses.

## Third version: the flat profile

The target of 3,000 searches a second through a bulk task needs a mean near 120 µs on the updated
1.5 million documents. **It is missed.** These changes gained 8-11%; the machine was fully loaded,
and equal runs differed by up to 50%.

Method: two builds on one core at the same time, 40,000 searches, with equal response checksums.
Two traps cost a round of measurements. Processes that share index files and run the same queries warm
the CPU cache for each other, which hides a part of any difference. And a copied index was 4% slower
than the original, probably for lack of huge pages. With two copies, equal builds agreed within 0.4%
in one run, and repeats of one comparison within about 2%, so the small rows below are weak evidence.

| Change | Gain by itself, 1.5 million updated unless stated |
| --- | --- |
| Cached bitsets of dense clauses, intersected word by word (`ranking/dense.rs`) | 2-6%; 6-12% of filtered searches; 5% on the LEGO names |
| Phrases with a rare word by probes, without a scan or a cache entry; field weights cached | 0.5-2.6%; 7-10% of part numbers |
| Typo cache keys inline; root filter tests in a batch | None measurable |
| Typos segment by segment while counting | 0.9%; 11% of part numbers at 15 million |
| Position penalties from a table; a small cost cache at first; liveness from the descriptor | 0.8-2.4% |
| Fewer builds once the bitset cache is full; proximity clauses with denser alternatives | 2.6% in one run, p99 6% |
| Prefetch both lines of an unaligned 8-byte read | 0.7-2.3% |
| BMI2 for large buckets | None; 2% on the LEGO names |
| Join batches until the page can fill | 0.4-0.9% |
| No software prefetch for dense probes | None; 3-4% on the LEGO names |
| Expand a rare first term first, and drop other documents from the later terms | 0.4-2.5%; 3% of part numbers |

All of them, on the commit before them (release builds, three pairs):

| Index | Before, mean µs | After | p99 |
| --- | --- | --- | --- |
| 1.5 million, updated | 256, 264, 266 | 235, 242, 237 | -3 to -9% |
| The same after a 300 MB task, before its merge | 308, 288, 277 | 270, 263, 255 | -5 to -9% |
| 15 million, updated | 728, 734, 739 | 665, 666, 666 | -3 to -9% |
| LEGO names repeated to 1 million (`--names`) | 238, 231, 207 | 201, 199, 174 | -13 to -16% |

With that day's changes to facets, filters and hits (a working commit that was rebased into `d070d3d`, against
`6e202b0`), in alternate runs
on a core of their own. The first four rows use seed 7, which nothing was tuned to:

| Index | Before, mean µs | After | p99 after, ms | Slowest after, ms |
| --- | --- | --- | --- | --- |
| 150,000, updated | 94, 80, 88 | 75, 68, 85 | 0.25-0.31 | 6.1 |
| 1.5 million, fresh | 206, 184, 135 | 162, 133, 126 | 0.64-0.79 | 8.5 |
| 1.5 million, updated | 172, 203, 175 | 146, 157, 141 | 0.68-0.72 | 8.0 |
| The same after a 300 MB task (`--bulk-megabytes 300`) | 235, 294, 283 | 241, 189, 221 | 0.84-1.07 | 8.4 |
| 15 million, updated | 726, 769, 833 | 690, 681, 749 | 4.3-4.8 | 26 |
| LEGO names repeated to 1 million | 204, 151, 166 | 155, 121, 128 | 1.5-1.9 | 14 |

The worst cases gained little: 153 µs for one letter, 436 µs for a whole description, 453 µs for page 50.

### Wrong guesses

- Bitsets were to save 10%: clauses denser than 1/64 took 34 of 202 µs of ranking. But a bitset of
  187 KB comes from memory where the compact lists came from the cache, and scoring now takes the
  misses that the probes used to take for it. A cache 8 times larger gained at most 2% more. With the
  cache memory of a full node (224 MiB for 15 million documents) they gain nothing: facets lose
  what scans win. So they request 32 bytes per document instead of 48.
- Typo search was to be bound by latency or by bucket scans. Batched filter tests and an AVX2 build
  gained nothing, and buckets are 0.9% of the mix. Its one large stall, 1.5%, was the second cache
  line of an unaligned filter block.
- Speculative store bypass was suspected of serializing branchless loops. A microbenchmark cleared it.
- The state after a bulk task was to have a defect of its own. It has one more large segment, and
  every term is expanded there too: of 241 µs of ranking, the new segment took 29 for scans, 18 for
  typos, 8 for splits and 5 for words.

### Tried or considered, and left out

| Idea | Outcome |
| --- | --- |
| Other planning, learning, probe and growth constants; earlier proximity clauses | Within 1% |
| Probing optional clauses up to a pass rate of 0.8 | 1% faster; 5% slower on the LEGO names |
| No bitsets for ranges of slots | 1% faster; 5% slower on the LEGO names. They are built 4 times less often instead |
| Prefix covers from a quarter of the expansion cost | 1.2% faster for 7 more bytes per document (278 to 285) |
| Covers that copy all lists, or all but two | 1.0% for 21 bytes; 0.7% for 11 bytes |
| Both: a quarter of the cost, and all but two lists | 1.5%, and 5% of prefix searches, for 21 bytes |
| A cache of the documents in which two lists are adjacent | Not built: by their traces it would help a third of the searches above 700 µs, and an entry could take an estimated 10 ms to build |
| Looking up typos only in segments where the other terms intersect | Not built: an estimated 1% |

### Final profile and roofline

Shares of the mix at 1.5 million updated documents:

| Part | Share | Work per search, counted before these changes |
| --- | --- | --- |
| Intersections | 17% | 12 joins; 29,000 postings decoded and 1,200 probes, scoring included |
| Reading occurrences, scoring and planning | 20% | 110 documents from 31 lists, in 2.2 passes over the large segment |
| Typos | 17% | 4.8 lookups, of which 3 miss the cache; about 400 filter tests |
| Splits | 6% | 10 trie walks and 2 phrases |
| Exact and prefix terms | 8% | 12 lookups |
| Hits, filters, facets, parsing and the rest | 32% | |

A dependent cache miss costs 160-260 ns here, an overlapped one 3-6 ns. Estimated from the counts, a
search waits for about 150 dependent misses (three for each lookup, two for each join), which is 30 µs.
Decoding at 0.9 ns, probes at 10 ns, filter tests at 10 ns and scores at 100 ns add about 50 µs.
That is 80 µs for the text, against about 100 µs measured. No function has more than 9%, and the
work follows from the answers: half of the searches lack a full page without typos, so they need
every misspelling in every segment. The two small segments cost 27 of 202 µs of ranking.

Ten times the documents cost 4-5 times as much in these short runs, whose caches are still filling.
The 15 million are four segments, so expansion costs 4 times as much, and a scan that cannot end early
is linear. The slowest searches are still a common phrase with a short prefix, or a repeated common word
(`brake brake p`, 36 ms). Fewer segments would help most, and then an index of word pairs.

Checks: the default tests fail for each of seven deliberate errors in the bitsets, the rare phrases,
the joined batches and the first term's filter. The property test passed 2,400 more queries on 8,000
documents. Its run on 200,000 was stopped after 17 minutes, unfinished and without a failure.

## Agreement with Meilisearch 1.60.1

The first comparison gave the same top 20, up to ties, for 99.6% of 5,000 queries on the PC parts and
96.9% on 100,000 generated documents. On the LEGO parts, text queries agreed 98-99.6%; the total was
92.2% because numeric strings sort and filter as numbers here. Text differences by cause:

| Cause | Decision |
| --- | --- |
| Meilisearch keeps 150 words with one typo and 50 with two, alphabetically | Not copied: it hides matches |
| It ignores swapped proximity for prefixes with 100 completions | Approximated by prefix length, since the count is a corpus statistic |
| `exactness` skips words that a whole bucket matched through typos | Not copied: it depends on other hits and breaks the lower bound |
| It keeps invisible direction marks inside words | Not copied |

## Bugs

- A shortcut bounded the total by list lengths, while another change deferred unselective filter
  conditions to the scan. Together they ignored the filter in `estimatedTotalHits`.
- `exactness` compared every field with every other: 12.7 s for 50,000 distinct fields.
- The property test first expected facets under `distinct` to count the best-ranked document of each
  value. Beyond the requested page the engine takes the oldest, as Meilisearch does, so the test now
  facets on the distinct attribute itself.
- For one word, the part number node skipped the plain words of its fields, because the word's own node
  matches them at a lower cost. But each rule takes its best occurrence, so a key and a last word
  together beat either. Only the longer property runs found it.
