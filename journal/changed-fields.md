# Indexing only what changed

## Problem

A price list was cheap on one path only: a `PUT` to attributes outside a listed `searchableAttributes`. Under the default, `["*"]`, a price is a searchable word, so each change tokenized its whole document. A `POST` of whole documents did the same even if nothing had changed.

## Whole documents

A write already loads the stored document for the digest. One pass over the new document's members now compares each with the stored bytes at the same position. If the keys and their order are the same and no changed field has text, the write is a patch. That needs replacements to keep their position, which the listing order required anyway.

## Searchable numbers

| Option | Why not |
| --- | --- |
| Numbers are not searchable under `*` | `civic 2015` and numeric part numbers stop matching |
| Mask the stale postings of a patched field, and add a small text section for the new values | Every expansion of a word, every cache and the text merge would need the mask. Any path that missed it would make answers depend on merges |
| Match numbers through their filter columns | Needs no storage, but covers only filterable attributes and has no prefixes |
| **A section of their own, with an overlay** | Built |

None of the first three was built. A value is in the scalar section or in the text section by its own spelling and the settings, never by its history, so answers cannot depend on layout.

- A term is an integer below 2^34 that keeps the digits of a decimal, so a term and an ordinal sort as one 64-bit integer.
- A search decodes only the ranges that it reads. A stock level of 2 can match 5% of an index.
- A prefix needs three digits and matches only integers. `1` would match a third of all prices.
- Integers of seven or more digits stay in the text section, which has covers for their prefixes.
- Nested numbers count only below names such as `price` and `stock`. The years of a fitment list never change, and an ordinal takes 4 bytes here.

## Results

Core-seconds of one server on 8 cores, upload and merges included, for 600,000 documents (298 MB). Each is the median of three alternating runs, which differ by up to 25%, and the first cell by 70%. "Before" is ea02804, so the table also includes the other changes of this release.

| Task | Listed attributes, before | After | `["*"]`, before | After |
| --- | --- | --- | --- | --- |
| Price list (`PUT`) | 10.0 | 4.3 | 22.0 | 4.4 |
| New prices as whole documents | 21.3 | 7.5 | 23.9 | 6.9 |
| Unchanged documents | 19.7 | 3.1 | 22.7 | 3.2 |
| New documents | 18.2 | 21.6 | 23.7 | 21.7 |
| Documents with new text | 19.1 | 23.3 | 20.3 | 24.2 |

The goal was 1.5 times the listed price list. A price list under `*` meets it. Whole documents take 1.6-1.7 times, because their upload is 12 times as large. In the engine alone (`examples/measure_feeds.rs`) they take 1.1-1.2 times.

Replacing text costs about 20% more than before. The share of each change in that was not measured. The target of 12 core-seconds for 300 MB of new documents is missed.

## The memory of a text build

A build held the sorted runs of 384 MB of JSON, whatever their size. 280 MB of hexadecimal words exceeded 4 GiB of heap.

| Change | Gain by itself |
| --- | --- |
| An occurrence in one 32-bit word instead of three, exact-size buffers, and an unstable sort of each run's terms | 300 MB of new documents: 26.2, 24.4 and 21.9 core-seconds before, and 19.9, 19.2 and 19.7 after (alternating) |
| Parts end by the memory of their runs | With the previous row, the 280 MB peak at 2.8 GiB on 32 threads |
| Chunks end by their occurrences, and large documents are weighed by their size | Not measured by itself. Chunks were sized by the mean document, so a few huge documents among small ones fell into one chunk |
| A merge reserves a term's list once instead of once for each part | `a1` repeated in large documents: 225 MB peaked at 3.4 GiB on a busy node before, and 294 MB at 2.7 GiB on an idle one after. Both took about a minute |
| Partial keys start in the first 4,096 tokens of a part number | Not measured by itself. With 15 MB values, each token had a key, and a reindex took 507 s and peaked at 4.2 GiB |

## What remains

This section describes the state before the work in [bulk-indexing.md](bulk-indexing.md).

A new document costs about 35 µs on these hosts. As rough shares of the preparation's profile, the text index is 45%, compression 12%, the kernel's clearing of fresh pages 9%, and columns 7%. Parsing, lookups and the digest are about 5%.

The roofline is far below that. A document has on the order of 100 occurrences, and at 20 ns each for tokenizing, interning and scattering them they would take 2 µs. The gap is spread over many functions, of which the largest has 12%, so no single change closes it.

A price row costs about 3 µs to prepare and 4-5 µs to fold. The digest hashes whole documents, so each row decompresses its document and hashes it twice, and a fold compresses it again. A digest over fields would avoid the first, but changes the stored sums of every index.
