# Intersections and top-k

## Problem

The ranking of [relevance.md](relevance.md) was meant to take a third of the first release's time at 12
million documents, and took 0.6-0.7. Timers around each phase showed where it went. Mean µs of
`examples/time_searches.rs` on indexes after 4,000 and 1,500 update tasks:

| Search | Terms and typos | First 20 matches | Count to 1,000, or all matches | Filter | Top-k | Hits | Facet counts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Words, 12 million | 107 | 53 | 204 | | 156 | 54 | |
| With a vehicle | 89 | 42 | 188 | 224 | 42 | 36 | |
| With facets | 112 | 83 | 751 | 106 | 279 | 39 | 530 |
| Words, 1.5 million | 72 | 20 | 39 | | 54 | 38 | |

Intersections cost 2-5 ns for each entry of *every* list, and 4% of the searches took half of the top-k
time, because a step scored all matches of the terms whenever its bound was out of reach.

Unless a table says otherwise, figures are from one run on a machine that others loaded, where equal runs
differed by up to 50%. Phases that a change does not touch served as the yardstick, so gains below 15% are
weak evidence. Every build gave the same response checksum.

## Roofline

One core of a virtual AMD EPYC with AVX-512, in ns. A dependent cache miss costs 250-400 here, and an
overlapped one about 6.

| Operation, on lists of 12 million documents | In the cache | From memory |
| --- | --- | --- |
| Decode an Elias-Fano entry | 0.35 | |
| Merge, for each entry of both arrays | 0.3-0.45 | |
| Set a bit; gather a bit | 1.0; 0.5 | |
| Keep the marked ordinals, scalar | 0.8 | |
| Scalar probe of 20,000; 2,000; 64; 4 documents | 8-12 | 8; 11; 27; 139 |
| Vector probe of the same | 1.5-2 | 2; 12; 26; 138 |
| Bitmap probe of 60,000; 256; 4 documents | 0.5 | 1; 6; 111 |

So an intersection costs at least 2 ns for each document of its rarest term, and a few documents cost
0.5 µs for each list. The rarest word of a part's name has 60,000 to 280,000 documents, and a name with
fewer than 1,000 matches must read all of them: 120-560 µs. Over the words of the mix, which read about
40,000 driver documents and 60 lists, the limit is about 110 µs at 12 million documents for matching and
ranking. They now take about 250, where they took 413.

## Changes

| Change | Gain by itself |
| --- | --- |
| Probe 16 documents at a time (`vector_probe.rs`), and filter batches with vectors | 60,000 against 275,000 documents: 267 to 94 µs in the cache; 12,000 against 120,000: 68 to 24 |
| With it, read only the rarest union, and intersect a level with all levels that the last hit makes necessary | Words at 12 million: counting 204 to 111 µs, top-k 149 to 119. **None at 1.5 million** |
| Turn to a rare level when a step cannot fill the page | 993 to 520 scored documents for each search |
| Prefetch the lists of all criteria together, and ahead of bitmap gathers | About 15% of scoring. A dense bitmap probe from memory: 4.0 to 1.0 ns |
| Defer documents that miss a first level; one search for each missing term (together) | At 1.5 million, 116 to 21 documents scored in full, and about a quarter of the scoring time |
| Read the posting of an equality filter in place, and test deletes on the matches | Text with a vehicle: 13% at 1.5 million. At 12 million, its filter and count fell from 412 to 154 µs with the rows above |
| Give ranking the match list that facets have made | With the second row, top-k under facets fell from 270 to 101 µs |
| Under a sort, skip levels of the rules after it, and score larger windows | 17% of sorted searches of frequent words |
| Merge and search the ordinals of scalars in batches | 7% of partial part numbers under default settings |

## Tried or considered, and left out

| Idea | Outcome |
| --- | --- |
| An estimated `estimatedTotalHits` | Not built. The position of the 100th match in insertion order is independent of the layout, but a catalog in the order of its supplier files would then report 1,000 for 300 matches, and a facet's count would differ from the next total. Many of the costly counts end below 1,000 anyway |
| A cache of the intersections of frequent words | Not built. At 60 million documents the cached match sets were found 6-10% of the time |
| Other merge kernels: bit masks as output, or `vp2intersect` | 140 and 124 µs against 119 |
| Set one list's bits, and test the other with register permutes | 75 + 78 µs before decoding, against 94 for vector probes without decoding |
| Vector probes of sparse documents | 33-39 ns against 21-28 for scalar ones with prefetches, so lists 128 times as long as the batch use those |
| Pruning large windows by the first levels, with vectors of budgets (`2c6861e` has it) | Replaced by deferring, which needs no good limit beforehand |
| Documents in the order of their titles | Not built. It would make a category a range and cut intersections tenfold, but ties, merges and the document store all rely on insertion order |

Wrong guesses: the kernels were to be the limit at 1.5 million documents too. There a search makes about
12 scans and 3 scoring batches over three segments, each of 2-15 µs and mostly cache misses, and no
function has 6% of the profile. And a bitmap was to be slower than a list of 2% of the documents: streaming
its 1.5 MB takes 50-70 µs, and decoding the list 100.

## Result

RESULT
