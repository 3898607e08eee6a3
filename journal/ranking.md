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

## Result: the 250 µs goal is missed from 1.5 million documents

| Documents | State | Mean µs, three runs | Median µs | p99 ms |
| --- | --- | --- | --- | --- |
| 150,000 | After 1,500 update tasks | 132, 137, 145 | 104-114 | 0.55-0.61 |
| 1.5 million | One segment | 315, 342, 343 | 208-224 | 2.0-2.3 |
| 1.5 million | After 1,500 update tasks | 372, 424, 426 | 259-294 | 2.0-2.4 |
| 15 million | After 1,500 update tasks | 1,359, 1,378, 1,639 | 865-1,023 | 8.7-10.6 |

Other benchmarks ran on other cores. The slowest search at 15 million took 102-162 ms. While half of
a segment is replaced and not yet merged, searches take about 1.6 times as long.

## Roofline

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

Untried, in order of expected gain: per-list sets of the following words' first letters; positions
as part of a clause; bitsets for lists denser than 1 in 32, which are 45% of decoded blocks.

## Changes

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
