# Text index layout

This describes the index of the positional ranker, which was replaced after commit 2547ad3. See [relevance.md](relevance.md) and [index-size.md](index-size.md).

## Problem

Meilisearch's ranking needs the field and position of every matching word, for every completion of
a prefix and every typo. The text index may take about 165 bytes of a 400-byte document.

Unless stated otherwise, numbers are for 1.5 million generated documents on one core of a shared AMD
EPYC VM (3.2 GHz), from `examples/time_searches.rs`. [ranking.md](ranking.md) has the search results
and the method.

## Options

The prototype that preceded this code, per search of the mix:

| Engine | µs | Bytes per document, whole index |
| --- | --- | --- |
| tantivy 0.27 used normally; its top 20 differed on 65% of queries | 5,669 | 284 |
| A bitmap executor on tantivy's files | 491 | 519 |
| Own segments: FST, roaring postings, prefix bitmaps, forward index | 205 | 440 |

Its forward index took 88 bytes and its prefix bitmaps 80; word-pair bitmaps took 235. It had no
word position, exactness, or split and joined words. So its layout fit neither the size limit nor
the rules. These were estimated, and only the last was built:

| Layout | Estimated text bytes | Objection |
| --- | --- | --- |
| Document postings, forward index | 155 | About 150 ns for each scored document; short prefixes need more structures |
| One list per term, field and position; forward index | 165 | 20-40 lists for a description word; long texts need another format |
| Positional lists, one level of prefix lists | 105 | A one-letter prefix is 200-500 lists, and each scored document probes all |
| **Positional lists per field and dominant position, prefix covers where expansion is slow** | 135 | Scoring a document decodes a block of each list |

Lists were later reduced to one per field, in Elias-Fano encoding; see [ranking.md](ranking.md).

The dictionary is a burst trie and not an FST, because a node then maps to one range of postings: a
prefix needs no enumeration of terms. The two were not measured against each other.

## Size

Bytes per document in the first version, with suffix filters, at 750,000 documents:

| | Dictionary | Inline occurrences | Lists | Prefix covers |
| --- | --- | --- | --- | --- |
| Words | 19.6 | 27.5 | 33.7 | 56.3 |
| Part number keys | 23.9 | 21.5 | 0 | 13.9 |

Wrong guess: a term was to cost 6.5 bytes. It cost more, because buckets were small and each had a
17-byte record in its parent. Relative fields of 0-4 bytes saved 3 bytes per document. Part number
keys also got buckets of 192 terms, no filters, and no covers for the prefixes under 3 bytes that are
never searched; that saving was not measured by itself.

## Typo search

It was 34% of the first profile: 509 branches, 9,769 labels and 8,618 bucket entries per search.

| Change | Gain by itself |
| --- | --- |
| Exact lookups once no typo is spare, behind a Bloom filter in the parent | 17% of the mix; 1,817 entries |
| Breadth-first order with prefetching (with the same for posting blocks) | About 4% |
| A set of first bytes where the Bloom filter is full | None measurable |
| Transpositions as exact lookups | About 3%, near the noise |
| Buckets of 12 terms instead of 32; filters in plain lookups too | 3%, for 3 bytes per document |
| Per-segment cache of typo matches and phrases | At most 10%, measured together with faster totals |

Wrong guess: the cache was to remove most of the cost. It answers nearly every repeat, but joined
words and rare words seldom repeat, and typo search is still 15% of the mix. On the loaded machine,
one typo costs 19 µs per large segment, two typos 265 µs, and two typos in a 9-digit prefix 620 µs.

## Building

Term interning in a complete hash table was 20% of the CPU time of a bulk task. A direct-mapped cache
replaced it: a rare term gets several identifiers, and the sort unites them. Merges write eight
shards at a time. Neither gain was measured by itself.

## Bugs

- Facet count tables are keyed by term bitmap, and they outlive a reindexed text section. Keys that
  were unique only within a section could select the wrong table.
