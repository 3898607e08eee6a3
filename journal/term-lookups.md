# Term lookups

## Problem

Before ranking starts, a search analyzes its text, looks up about 35 terms in each segment and opens
their postings. With `partNumberAttributes`, that was 29% of a text search on 1.5 million updated
documents, and half of a search for a complete part number, which was slower than tantivy's.

## Method

`examples/time_searches.rs`, with two builds on one core at the same time and equal response checksums.
Two copies of one index differed by up to 6% under the same binary, probably by their physical pages. So
later comparisons share the files through hard links, start a second apart, and run in both orders.
"Ten indexes" is `--documents 6000000 --indexes 10 --updates 4000 --profile part-numbers`, without pages
and facets. It shows costs that one index hides, because little stays in the CPU caches between searches.

## Where the time went

| Part of a text search, at the start | Share | Cause |
| --- | --- | --- |
| Lookups | 12% | Each word may be the start of a part number, so it was looked up five times among the codes. A lookup ended in a scan of up to 96 terms |
| Opening postings | 8% | About 700 inline occurrences in 9 calls, each with arrays for 48 zones |
| Typos | 3% | |
| Splits | 2% | |
| Listing the alternatives | 3% | A `String` for each |

## Changes

| Change | Gain by itself |
| --- | --- |
| A Bloom filter of the first four bytes of codes; hashes computed once for all segments; buckets of 40 codes instead of 96; inline occurrences decoded straight to sort keys | 8-12% of word searches and 4-7% of number searches, together with the path table of [hit-rendering.md](hit-rendering.md). It costs 2 bytes per document |
| Query terms of up to 24 bytes inline | 3% together with the decoder's changes |
| A shard's offsets in one cache line, prefetched for all lookups first | With the token lengths of [hit-rendering.md](hit-rendering.md): 10% in ten indexes, and 15% of complete numbers |
| Phrases read positions only of documents that have all words in a field | Within the noise (0.97 and 1.07) on words |

| Tried and removed | Result in both orders, ten indexes |
| --- | --- |
| One vector pass for each zone, instead of a counting sort by zone | 1% and 7% slower |
| Prefetching half as many lines of each trie node | Equal, and 5% slower |

## Small segments

Beside a segment of 1.5 million documents, two of 39,600 and 1,100 made word searches 18-24% slower and
complete numbers 8%, deletes, patches and ranking included. That bounds what a dictionary shared by an
index's segments could gain, and lookups are under half of it. It was not built: every write would have to
update it, or leave the smallest segments out, which cost as much to look up as the large one.

## Roofline and what remains

In ten indexes, a search of 122 µs now spends 11 on lookups, 9 on opening postings, 4 on typos, 2 on splits
and 4 on analysis. By estimate its 100 lookups touch 600 cache lines, most of them cold, in 7 dependent
rounds. At 8 ns for an overlapped miss and 250 ns for a round, that is 7 µs. Most samples of the lookup
loop are on its prefetch instructions, which wait for page walks.

A complete part number takes 10 µs in one segment of 1.5 million documents, of which 4 are lookups.

| Considered | Objection |
| --- | --- |
| A hash table for exact terms | Splits and prefixes walk the trie anyway, along the same path |
| Storing the longest run of letters in any code, to skip the codes' filters | Skipping them made word searches 3% faster in 40 small indexes, but one alphabetic part number undoes it |
| Expanding small segments only after the large one has decided the rule | Category points need every segment, and the rest is about 1% |

Wrong guess: the 6 µs of opening inline occurrences were to come from a few long prefixes. The mean call
has 80 occurrences, and over half of them are in the two small segments, where nearly every term is inline.
