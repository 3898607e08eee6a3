# Rendering hits

## Problem

Reading and writing 20 documents was 13% of a text search. For a storefront, which highlights every
attribute of listings with long fitment arrays, it was a quarter of a request or more.
[term-lookups.md](term-lookups.md#method) has the method.

## Projection and highlighting

Each member of each hit was compared with every requested name, and a nested one built its path anew.
The prefilter knew two bytes of a word, and only one if the word could be split, so nearly every
description was tokenized.

| Change | Gain by itself, storefront mix on 500,000 listings |
| --- | --- |
| A table of paths with a rule for each, which predicts the next key; a Shift-And automaton over four bytes of every word | 18%, with the first row of [term-lookups.md](term-lookups.md#changes) |
| A token is compared only with the alternatives that share its first byte | 3.6%, with the decoder's changes below |
| The automaton has no branch for each byte | 2% |

Not built: remembering the highlighted form of repeated short values, for an estimated 1%.

## Decoding

The token table of an index has 256 KiB, and a page of hits reads about 1,350 tokens. With one index the
table stays in the cache. With ten, decoding took 7% of a search instead of 2%.

| Change | Gain by itself, text searches |
| --- | --- |
| Decode without unpacking the codes first; SIMD validation of UTF-8 | 3% in one index, with inline query terms |
| A token's length in its last byte, instead of a second table | 10% in ten indexes, with the shard offsets of [term-lookups.md](term-lookups.md#changes) |
| Tokens ordered by frequency | 0.8-1.2% in ten indexes, three runs |

| Tried and removed | Result |
| --- | --- |
| No prefetch of the tokens | 3.7% slower |
| Loading the tokens instead of prefetching them | 2-9% slower |
| Prefetching the tokens of the next hit only, or again | No gain beyond the noise, in 40 small indexes |

Wrong guess: the 16 KiB of lengths were to stay in the cache, so the first decoder stopped prefetching them.
That held for one index. In ten, 40% of the decoder's stalls were on the lengths.

## Roofline

By estimate a page touches 800 cold lines of tokens and 150 of records, offsets and patches, which is 8 µs
at 8 ns for an overlapped miss. Reading takes 11 µs in ten indexes, and projection and highlighting 6. A
stride of 8 bytes would save a fifth of the lines, but a second table for long tokens would add as many.
