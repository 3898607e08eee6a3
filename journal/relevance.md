# Relevance

## Problem

Meilisearch's positional rules scored 0.506 nDCG@10 on WANDS, where BM25 scores 0.737, and reading
positions made them slow at 12 million documents. One ranker had to fix both, and still give the same
answer on every replica. [docs/search.md](../docs/search.md) has the resulting rules. The positional
ranker is deleted; its last commit is 2547ad3 and [ranking.md](ranking.md) describes it.

## Design

Every criterion is a membership test in a posting list, and a document's cost is the sum of its
penalties. Word pairs of titles, whole titles and codes are terms. A title has one list for each class
of lengths, and each document's title length is stored. A search reads lists in order of cost and stops
when no unread document can enter the page. Only phrases read positions.

BM25 was rejected because its statistics either depend on the segment layout or must be maintained
through every deletion, for each tenant filter.

## Quality

nDCG@10 on WANDS, through the server. Only the development half of the queries was used for tuning.

| Settings | Development | Test |
| --- | --- | --- |
| Default | 0.741 | 0.743 |
| `searchableAttributes` configured | 0.738 | 0.744 |

The aim of 0.75 was missed. The variants below were compared in a throwaway Python model, on the
development half.

| Variant | nDCG@10 |
| --- | --- |
| Base: points for the title, then word pairs, then title length | 0.7286 |
| Without word order | 0.7251 |
| Without title length | 0.7201 |
| Without the last word's double weight | 0.7186 |
| A missing word outweighs any attribute | 0.7159 |
| Short attributes count as the title | 0.7258 |
| With the category as a late tie-break | 0.7334 |
| With the category as points | 0.7452 |
| **The same at half the weight, and an equal title exempt** | **0.7464** |

Counting word pairs as points, and telling title lengths apart up to 30 words instead of 8, gained nothing.

## Speed

These figures are of the first scans. [intersections.md](intersections.md) has their replacement.

`examples/time_searches.rs`, 12 million generated documents, `--profile searchable`. Both builds ran at
the same time on one core of a heavily loaded machine, so only ratios count. Mean µs of one run:

| Search | ea02804 | This ranker |
| --- | --- | --- |
| Words with a prefix | 945 | 539 |
| With a typo | 1,058 | 728 |
| Complete part number | 734 | 106 |
| Partial part number | 423 | 425 |
| Unknown part number | 758 | 295 |
| Text with a vehicle filter | 955 | 575 |
| Text with facets | 2,357 | 2,863 |

Prefetching bitmaps then gained another 8% on the first two rows. The target of a third of ea02804's
time was missed. A text search spends about a third of its time counting matches exactly up to
`maxTotalHits`, which is an exhaustive intersection if words of middling frequency rarely occur
together. An estimated total would be faster, but would differ between segment layouts. The rest of the
profile is flat.

**In smaller indexes, words are no faster than before.** With 4.5 million documents in three indexes after
450 update tasks, by the same method, ea02804 → this ranker:

| Search | `--profile searchable` | `--profile default` |
| --- | --- | --- |
| Words with a prefix | 333 → 317 | 318 → 306 |
| With a typo | 348 → 371 | 372 → 353 |
| Complete part number | 219 → 69 | 666 → 77 |
| Partial part number | 158 → 197 | 373 → 414 |
| Unknown part number | 218 → 113 | 706 → 260 |
| Text with a vehicle filter | 240 → 300 | 262 → 296 |
| Text with facets | 491 → 633 | 635 → 640 |
| Bytes per document | 414 → 501 | 517 → 583 |

Bitmaps for words in 1/56 of the documents instead of 1/32, with title bitmaps, cost 38 bytes per
document at 12 million, and the thresholds were raised again.

## Wrong guesses

- The first version was no faster than the positional ranker. Candidates of unknown title length were
  looked up in 8 to 12 lists, so title lengths are now stored. Relaxing one criterion at a time scanned
  the same documents again, so rare levels are now intersected.
- Splitting a two-letter word intersected the lists of two single letters, in about 900 µs. Such splits
  now match only in titles, through pair terms.
- Points for the title overrode a `sort` rule placed before `attributeRank`, and a linear score broke
  common thresholds. The Python SDK's suite found both.
- Part numbers were not found by a prefix that ends in a separator or in leading zeros. The benchmark's
  answer check found it.

## Three differences from the model

The first complete run of `searches_of_very_large_indexes_equal_the_model` failed in three of 104
histories. The engine was wrong each time, in how it reads a query, and not in its scans.

| Query | Cause |
| --- | --- |
| `arod for doabdo -"doabdo doabdo"`; `cada caa ab a -"doabdos doabdo"` | A synonym key ran on into the negation, so `brake -disc` found `rotor`. A key could also begin in a negation, and a run of part number groups could cross one. All three now end at it |
| `ab71270`, with `exactness` before `attributeRank` | Without `partNumberAttributes`, a code in `sku` was also a verbatim mention of itself in any spelling, so `AB0 71270` tied with `AB71270` |

The generator put negations only at the end of a query, and now puts a third of them first.

## A stop word matched a hard separator

A stop word and a hard separator both advanced the position by two, so `"cap for radiator"` matched
`cap. radiator`. A wider gap everywhere would cost position bits in every index, so it is 64 only in an index
with stop words. Its size cost there was not measured. A phrase with 63 consecutive stop words would still cross.
