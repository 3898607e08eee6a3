# Index size

## Problem

The target is 0.85 bytes of index for each byte of JSON, and the index had 1.0, or 1.2 under default
settings. At 60 million documents that decides whether the index fits in 32 GiB. **The target is still
missed.**

All figures are bytes per document for one segment of 1.5 million generated parts of 496 bytes, from
`examples/time_searches.rs`. Deletes, patches and small segments add 25 after 1,500 update tasks.

## Parts

| Part | With `partNumberAttributes`, before | With `searchableAttributes`, at 1368c95 |
| --- | --- | --- |
| Documents | 182 | 182 |
| Columns | 59 | 59 |
| Words: lists by field, with positions | 49 | 61 |
| Words: inline occurrences, with positions | 26 | 31 |
| Words: dictionaries, filters and descriptors | 13 | 16 |
| Words: unions of one term's lists | 16 | 15 |
| Words: prefix covers | 65 | 58 |
| Codes and partial codes | 55 | 24 |
| Pairs and titles | 9 | 29 |
| **All, with the smaller parts** | **477** | **482** |

| Settings | Before | Now | Now, per byte of JSON |
| --- | --- | --- | --- |
| `partNumberAttributes` | 477 | 467 | 0.94 |
| `searchableAttributes` | About 502 | 492 | 0.99 |
| Default | 584 | 555 | 1.12 |

## Changes

Consecutive one-word values of an array now share a position, since no phrase lies within them. That saves
16 bytes under default settings, where vehicle ids are searchable, at no cost in time.

Bitmaps of unions were chosen when probing an Elias-Fano list took five times as long. Vector probes made
that about twice. Each row ran words, typos, filters and facets beside the first on one core, with equal
responses. Copies of one index differ by about 3%.

| Bitmap for a union from | For titles | Whole union of a cover from | Bytes | Time |
| --- | --- | --- | --- | --- |
| 1/32 of the documents | 1/24 | 1/12 | 479 | 1 |
| The same, and twice as many covers | 1/24 | 1/12 | 493 | 0.98 |
| 1/32 | 1/24 | 1/5 | 470 | 1.01 |
| 1/16, and a term's whole union only from there | 1/24 | 1/6 | 464 | 1.04 |
| 1/16 | 1/12 | 1/3 | 457 | 1.00, 1.05 |
| The same, and twice as many covers | 1/12 | 1/3 | 469 | 1.02 |
| 1/12 | 1/12 | Never | 455 | 1.02 |
| 1/8, and a term's whole union only from there | 1/12 | 1/3 | 452 | 1.06 |
| No whole unions | Never | Never | 445 | 1.08 |

All rows but the first also copy a sparse cover's short lists into its list for their field, and not into a
union. By itself that saved 1 byte and no time.

Wrong guess: the row of 457 bytes was to be nearly free, and commit 1368c95 chose it. But intersections
are a larger part of a search in a larger index. On 4.8 million documents, in two runs:

| Bitmap for a union from | For titles | Whole union of a cover from | Bytes | Mean µs | p99 µs |
| --- | --- | --- | --- | --- | --- |
| 1/32 | 1/24 | 1/12 | 480 | 241, 195 | 1,178, 946 |
| **1/32** | **1/24** | **1/3** | **468** | **244, 199** | **1,224, 997** |
| 1/16 | 1/12 | 1/3 | 458 | 256, 208 | 1,456, 1,173 |

## Why 0.85 is missed

It needs 422 bytes. Without any whole union the index has 445, and the rest costs more time or changes
answers. These were estimated and not built:

| Option | Bytes | Objection |
| --- | --- | --- |
| No positions; phrases are verified in the documents | 20 | Every word that can be split is a phrase, and a frequent one would read 100,000 documents |
| A cover's union in place of the list of its last attribute | 15 before the change above | Wrong when a request or a scope excludes another attribute, and the fallback expands the whole prefix |
| Token codes of two lengths; their entropy is 12.5 of 14 bits | 11 | Decoding becomes serial, for about 1.5% of a search |
| Half as many covers | 12 | Those prefixes would sort thousands of occurrences for each search |
| Field numbers for each shard; no terminator after a code | 5 | A change of format for 1% |
