# Term expansion

This describes the index of the positional ranker, which was replaced after commit 2547ad3. See [relevance.md](relevance.md) and [term-lookups.md](term-lookups.md).

## Problem

3,000 searches a second on one core leave about 220 µs for the engine, and the mix took 400 µs.
Finding a query's terms in every segment was a quarter of that.

The method is that of [ranking.md](ranking.md): 1.5 million documents in three segments after 1,500
update tasks, with two to four builds on one core at the same time. One build took from 360 to 590 µs
as other load changed, so only ratios within a run count. Each ratio is one run of 20,000 searches.
Builds of nearly equal code differed by 0.3%. Every build gave the same response checksum.

| µs per search, at the start | 1.5 million documents | 21,700 | 261 |
| --- | --- | --- | --- |
| Two typos | 22 | 6 | 1 |
| One typo | 12 | 7 | 3 |

Over all segments, split words took 26 µs, of which 18 were for numbers, and exact and prefix lookups
19 µs. A segment of 1.4% of the documents costs 38% as much as the large one, because the top of the
trie is full either way.

## Roofline

A typo search needs one load for each candidate spelling that the trie's labels allow, and those loads
are independent: 16 ns each. A trie lookup instead took several dependent loads, and nearly all failed.

## Changes

| Change | Gain by itself |
| --- | --- |
| A Bloom filter of each word's first 8 bytes, probed in a batch before any lookup. It costs 2 bytes per document | 3.6%; typo search fell from 12.3% of the mix to 8.6% |
| Advance the exact lookups of all words and segments in turns | 0.7% |
| Stop when every allowed document is a hit, and skip typos in segments without one (together) | About 4% of filtered text searches, after subtracting ranking changes in the same build |
| Four times the cache for typo matches and phrases, over 120,000 searches | 1.7% |

Tried and removed:

| Change | Result |
| --- | --- |
| Choose the filter's cache line from bytes 5 to 8, so that edits of the first bytes share it | 1.5% slower |
| Look up the second halves of all splits in turns | No gain |

Considered and not built:

| Idea | Objection |
| --- | --- |
| A filter of word endings, to skip typos in the first half | The query word is usually indexed, so its ending always passes |
| A second trie of reversed words | It cannot serve prefixes, and it doubles the dictionary |
| Read typos from the few documents that match the other words | The first word needs all its typos for the total anyway. The rest is about 2% of the mix |
| A filter of adjacent word pairs, for splits | About 25 pairs per document exceed the size limit |

Wrong guess: huge pages were to give a large gain. The kernel already mapped 96% of the index files and
94% of the example's heap with them, so nothing was changed.

After the ranking changes, typos are 15% of the mix and splits 7%. Both are mostly first uses of a
word, which no cache answers. [ranking.md](ranking.md#third-version-the-flat-profile) has later changes.

## Result on another seed

Mean µs of the mix in three runs, each with the three builds on one core. The second build also has most
changes of [allocation.md](allocation.md), [facets.md](facets.md) and
[document-store.md](document-store.md), and lacks the last two changes above.

| Build | µs |
| --- | --- |
| Before | 442, 439, 418 |
| With the word filter and overlapped lookups | 394, 404, 378 |
| With all changes, those of the posting scans included | 250, 247, 240 |

The last build took 168 µs on one core and 246 µs on another at the same time.

## Real catalogs

A server from before these changes and those of the posting scans ran beside one from after, on one
core. Each got 9,000 searches of seven kinds per catalog, with deletes and partial updates applied, and
all answers were equal. CPU time per search, HTTP included, in three rounds:

| Catalog | Before, µs | After, µs |
| --- | --- | --- |
| 25,993 LEGO parts | 314, 268, 244 | 281, 237, 216 |
| 16,508 PC parts | 209, 199, 220 | 197, 187, 206 |

## Cache memory

At 60 million documents the heap grew by 2 GiB in 35 minutes. Text caches reserved their limits in order
of creation, so a new segment could get little, and facet tables had no limit for the process.

| Option | Outcome |
| --- | --- |
| One cache for the process | Not built: dropping a segment would scan all entries, several times a second |
| Fixed reservations | Replaced: one rate per document is too small for a small node or too large for a full one |
| **A cache per section, scaled to its share of one limit** | Built. All five kinds count toward 896 MiB |

The limit is covered by a unit test. Entry overheads are estimates, and were not compared with the heap
at full scale.
