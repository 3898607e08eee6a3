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
weak evidence. Each change kept the response checksum.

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
fewer than 1,000 matches must read all of them: 120-560 µs. A word search of the mix reads 35,000 driver documents
and opens 49 lists at 12 million documents, and 11,000 and 41 at 1.5 million. That puts the limit for
matching and ranking at about 95 and 40 µs. They now take 250 and 110, where they took 413 and 113.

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
| Prune large groups of ties through all affordable levels (`pruning.rs`), and allow a second turn to a rare level | Nothing on the mean. The slowest of 12,000 searches fell from 15 to 6 ms, and `fuel filter sh` from 12 to 4 |
| Merge and search the ordinals of scalars in batches | 7% of partial part numbers under default settings |

## Tried or considered, and left out

| Idea | Outcome |
| --- | --- |
| An estimated `estimatedTotalHits` | Not built. The position of the 100th match in insertion order is independent of the layout, but a catalog in the order of its supplier files would then report 1,000 for 300 matches, and a facet's count would differ from the next total. Many of the costly counts end below 1,000 anyway |
| A cache of the intersections of frequent words | Not built. At 60 million documents the cached match sets were found 6-10% of the time |
| Other merge kernels: bit masks as output, or `vp2intersect` | 140 and 124 µs against 119 |
| Set one list's bits, and test the other with register permutes | 75 + 78 µs before decoding, against 94 for vector probes without decoding |
| Vector probes of sparse documents | 33-39 ns against 21-28 for scalar ones with prefetches, so lists 128 times as long as the batch use those |
| Pruning large windows by the first levels, with vectors of budgets (`2c6861e` has it) | Replaced by deferring. That left keystrokes such as `fuel pump li` scoring 40,000 ties in full, so pruning returned for all levels |
| Documents in the order of their titles | Not built. It would make a category a range and cut intersections tenfold, but ties, merges and the document store all rely on insertion order |

Wrong guesses: the kernels were to be the limit at 1.5 million documents too. There a search makes about
7 scans and 3 scoring batches over three segments, each of 2-15 µs and mostly cache misses, and no
function has 6% of the profile. And a bitmap was to be slower than a list of 2% of the documents: streaming
its 1.5 MB takes 50-70 µs, and decoding the list 100.

## Result

Mean µs in three alternating runs of 10,000 searches on one core of an idle host, with the indexes on its
disk. The figures include that day's changes to term lookups, hits and facets.

```sh
time_searches --documents 12000000 --updates 4000 --profile part-numbers --data-dir DIR \
    --kind prefix,typo,vehicle-filter,facets,partial-number --searches 10000
```

| Index | Search | ea02804 | Now | Ratio |
| --- | --- | --- | --- | --- |
| 12 million, `part-numbers` | Prefix | 958, 691, 654 | 212, 201, 207 | 0.22-0.32 |
| | Typo | 1,089, 796, 768 | 269, 258, 267 | 0.25-**0.35** |
| | With a vehicle | 894, 645, 604 | 197, 186, 196 | 0.22-0.32 |
| | With facets | 1,951, 1,467, 1,375 | 773, 726, 774 | 0.40-0.56 |
| | Partial part number | 702, 522, 503 | 74, 71, 73 | 0.11-0.15 |
| 12 million, `default` | Prefix | 846, 904, 788 | 317, 293, 300 | 0.32-**0.38** |
| | Typo | 1,059, 1,110, 966 | 406, 371, 382 | 0.33-**0.40** |
| | With a vehicle | 915, 965, 828 | 310, 286, 289 | 0.30-0.35 |
| | With facets | 2,026, 2,134, 1,882 | 1,170, 1,115, 1,089 | 0.52-0.58 |
| | Partial part number | 2,160, 2,231, 1,970 | 561, 527, 534 | 0.24-0.27 |
| 1.5 million, `part-numbers`, 1,500 updates | Prefix | 219, 221, 225 | 183, 135, 132 | 0.59-0.84 |
| | Typo | 228, 229, 228 | 204, 156, 152 | 0.67-0.89 |
| | With a vehicle | 143, 145, 144 | 145, 110, 107 | 0.74-1.01 |
| | With facets | 328, 332, 364 | 378, 274, 265 | 0.73-1.15 |
| | Partial part number | 126, 126, 126 | 62, 47, 45 | 0.36-0.49 |

The target of a third is met for prefixes with `partNumberAttributes`, and narrowly missed in the bold
cases. Eight times the documents cost 1.5-1.8 times as much for prefixes and typos, and **2.6-2.9** times with
facets, against the two faster runs at 1.5 million. The p99 of prefixes at 12 million fell from 6-8 ms to 1.0.

Some searches remain slow at 12 million documents (one run, mean ms):

| Search | ea02804 | Now | Why |
| --- | --- | --- | --- |
| A part's name with a price sort | 2.9 | 1.6 | Every document that ties before the sort has its price tested, at 7 ns with an overlay. `brake pad` has 900,000 |
| A name with a range filter; page 50 | 1.7; 2.7 | 1.2; 1.2 | Most names need the whole intersection |
| A whole description of 26 words | 2.6 | 5.8 | ea02804 read only 10 words, and required the first |
