# Ranking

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

## Result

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
