# The document store

## Problem

60 million documents of 400 bytes must fit a 24 GB disk together with text, columns, payloads and merge output, so the whole index has about 320 bytes a document. Every search reads 20 documents, and every price change reads one for the digest. The prototype offered a poor choice (365-byte documents): FSST at 185 bytes and 3.7 µs for 20, or zstd with a dictionary at 131 bytes and 16.3 µs.

## Compressors

`experiments/document-codecs`, on 750,000 generated parts of 397 bytes, one core, one run. "Random" includes the cache misses of an 80 MB array.

| Compressor | Bytes | Training | Encode, MB/s | Decode in order / random, ns |
| --- | --- | --- | --- | --- |
| FSST | 211 | 3 ms | 187 | 213 / 891 |
| zstd 1, 64 KiB dictionary | 162 | 587 ms | 125 | 950 / 1,678 |
| zstd 3, 112 KiB dictionary | 151 | 612 ms | 100 | 918 / 1,660 |
| OnPair, 12-bit codes, 8,000 samples | 126 | 104 ms | 243 | 100 / 778 |
| OnPair, 14 bits, 8,000 samples | 114 | 85 ms | 268 | 104 / 688 |
| **OnPair, 14 bits, 32,000 samples** | **111** | 391 ms | 356 | 69 / 506 |
| OnPair, 16 bits, 32,000 samples | 110 | 346 ms | 198 | 101 / 612 |
| OnPair, 16 bits, 100,000 samples | 108 | 2 s | 220 | 103 / 527 |

The OnPair times leave out bit unpacking. On a real catalog of 6,461 hard drives the order was the same (FSST 48 bytes, zstd 37, OnPair 19-24), although that sample was the whole file.

The plan had been zstd, trading speed for size. OnPair, which the research had not tried, was both the smallest and the fastest, so there was no trade. 16-bit codes gain 1-3 bytes and quadruple a dictionary that each of 40 indexes keeps in cache, so codes have at most 14 bits. Raising the sample cap from 3 to 12 MB took the index of 750,000 documents from 0.889 to 0.880 of the JSON. Segments under 1 MiB are not compressed: training would take longer than the rest of a small task.

## Reading a page of hits

Hits were 7% of the search mix. Gains are shares of the mix, from builds that shared one core.

| Change | Gain by itself |
| --- | --- |
| Prefetch offsets and patch buckets of all hits, then the documents | 0.2%, within the noise |
| Tokens at a fixed stride of 16 bytes, so that their address needs no load | 1.1% |
| Sum the token lengths and prefetch the tokens first, and copy them in a second loop | 0.8% |
| Find the members of a document with 64-byte bit masks, as simdjson does | None. Removed |

Wrong guess: projection was to be bound by mispredicted string ends. Visiting each comma and colon cost as much.

A second attempt, on an index with patches ([columns.md](columns.md) has the method):

| Change | Gain by itself |
| --- | --- |
| Bit masks that also exclude nested values, so that only top-level commas and brackets are visited; members copied in one piece | 0.4% |
| Prefetch the tokens and patches of the whole page, and decompress in one loop | 1.4% |
| Match patch keys at the offset of their closing quote, without parsing the other keys | 1.1% with every price patched |

[hit-rendering.md](hit-rendering.md) has later changes.

## Size against speed

One fresh segment of 1.5 million documents of 397 bytes, built with one mechanism changed. The four indexes ran the mix at the same time on one core, on three cores, with equal responses.

| Index | Bytes per document | Mean µs | p99 µs |
| --- | --- | --- | --- |
| **As built** | 278 | 157-166 | 759-790 |
| Documents not compressed | 562 | 152-159 | 752-798 |
| No prefix covers | 226 | 775-863 | 14,819-15,948 |
| Prefix covers from a quarter of the expansion cost | 285 | 154-163 | 761-778 |

Compression halves the index for 3-4% of search time. Prefix covers are the part of the postings that buys speed with space: 52 bytes for a factor of five, while 7 bytes more gain 2%. The list encoding has no trade-off: Elias-Fano was both smaller and faster than packed blocks (276 against 282 bytes, 247 against 355 µs; [ranking.md](ranking.md)). Unencoded lists were not built.

## Ids

An FST of ids would store every id a second time. Every caller of a lookup reads the document anyway, so the table holds only a 32-bit word per document (ordinal plus at least 10 bits of hash) and the document confirms the match: 4.5 bytes, and one needless read in about 130 lookups on the largest segments. Offsets and sequences take 2 and 1 bytes as distances from a base per 64 documents.

## Parsing

Numbers must keep their digits, which rules out parsers that build a tree of `f64`. One pass validates and canonicalizes a document, and borrows the input if it is canonical already. Upload validation runs at 500-570 MB/s on one core. Property tests compare it with `serde_json`, and a fuzz target covers it together with indexing.

Trying files as users save them showed two silent misreads in CSV, both fixed: a space after each comma stayed in the values, and `PRICE:NUMBER` became a string column with that name. The `csv` parser joins an unclosed quote with all following rows without an error, so cells are checked for that separately. A title row is refused and not skipped: it cannot be told from a one-column file with an unquoted comma.

## Merges that copy documents

Recompression was 4.4 of the 18.4 core-seconds of a merge after 300 MB, because each segment trained its own dictionary.

| Option | Verdict |
| --- | --- |
| Several dictionaries in one segment, with an index in each document | Not built: their number grows with every merge, and each takes 270 KB of cache |
| The output keeps the dictionary of its largest input | Not built: a replica that skipped a merge would keep another dictionary for good, and never share a file again |
| **One dictionary for each index, replaced by a rule on replicated sizes** | Chosen. The task that makes it due pins the documents, and the first user trains it, so no batch waits |

The OnPair crate cannot encode with a stored dictionary, so the engine has its own matcher. Both rows were measured on the reference documents, on a machine with other load:

| Matcher | MB/s |
| --- | --- |
| A double-array trie, one document at a time | 115 |
| **A binary search over the 16 token lengths in a perfect hash table, eight documents at a time** | 170 |

Wrong guess: that the second would reach 600 MB/s. It has no unpredictable branch, but runs about 137 instructions for each token.

Each code depends only on the next 16 bytes. A patched document therefore keeps the codes before its change, and those after the first token boundary that both parses share. The result equals a full recompression, which a test checks, so files still do not depend on merge history.

The table of ids now keeps 32 bits of each hash in 5-byte entries, so a merge sorts integers and reads no id. That costs about 1 byte for each document. The checksum and the length of the versions cost 5 more.

A checksum covers the stored record and its ordinal, and not the JSON, so a merge verifies a document without decompressing it. The dictionary and the set of patched ordinals are on the heap: damage to either would change an answer without failing a record's checksum.
