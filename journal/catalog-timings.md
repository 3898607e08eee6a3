# Timings of the catalog features

## Method

Commit 82bffc5, release build, one node with its data in memory (tmpfs), on 12 cores of an AMD EPYC. The machine
was shared, with a load average of 25 to 220 on 32 cores, so a factor below two means little. The index came from
`lockstep-bench load --schema fitment --profile part-numbers --documents N`. Its parts have 2.9 elements on
average, not the 20 of a real catalog. It has no sizes, so 1% more documents were added: tires, bolts and hoses.

A Python client sent one request at a time over one HTTP connection, and its time is included. Vehicles, categories
and part numbers were drawn from 10,000 of the documents, so popular ones repeat.

## Searches

The range of the medians of three interleaved runs of 200 searches (40 for the makes), in ms. Every hit of the first
two element filters had a satisfying element, and every complete part number found its part. At 150,000 documents
about two thirds of the random tire sizes do not exist.

| Search | 150,000 | 12 million | Its p95 |
| --- | --- | --- | --- |
| No query, `limit: 0` | 0.19-0.25 | 0.24-0.32 | 0.7 |
| A category's words | 0.35-0.43 | 0.81-1.41 | 2.5 |
| Element filter for a vehicle | 0.33-1.06 | 1.85-2.48 | 5.1 |
| The same with words | 0.32-0.74 | 2.43-3.38 | 7.1 |
| The same with facets on brand and category, without words | 0.45-1.06 | 2.70-7.60 | 15 |
| Models of a make and year | 0.52-0.62 | 11-18 | 28 |
| **Makes of a year** | 3.7-4.9 | **100-157** | 291 |
| `225 45 17` | 0.23-0.25 | 0.24-0.65 | 1.7 |
| `2254517` | 0.21-0.24 | 0.20-0.55 | 0.8 |
| `m8 bolt` | 0.24-0.26 | 0.26-0.71 | 1.4 |
| `1/2 in` | 0.22-0.25 | 0.35-2.04 | 6.9 |
| Plural, by default | 0.33-0.47 | 0.70-0.96 | 2.8 |
| Plural, with `localizedAttributes` | 0.29-0.45 | 0.78-0.96 | 1.3 |
| Complete part number | 0.22-0.32 | 0.26-0.38 | 0.5 |
| The same without separators | 0.21-0.36 | 0.25-0.40 | 0.6 |
| Its first six characters | 0.29-0.38 | 0.45-0.73 | 1.9 |
| Words, with a key that excludes `price` | 0.37-0.49 | 0.60-0.89 | 1.8 |
| Words, with a key that excludes `description` | 0.38-0.49 | 0.65-0.89 | 2.0 |

## Writes

From the start of the upload until the task has succeeded. The range of three runs, unless the row says otherwise.
Each feed omits another 1% of the documents that it covers.

| Write | 150,000 | 12 million |
| --- | --- | --- |
| One price, median of 50 | 4.7 ms | 4.6 ms |
| The same with a version | 4.6 ms | 3.8 ms |
| 10,000 prices | 114-310 ms | 325-588 ms |
| The same with versions | 104-123 ms | 74-93 ms |
| The same, all outdated | 111-172 ms | 46-58 ms |
| 10,000 new CSV rows, UTF-8 | 154-183 ms | 136-160 ms |
| The same in Windows-1252 | 167-185 ms | 140-146 ms |
| The same in UTF-16 | 172-191 ms | 136-162 ms |
| `deleteMissing` feed of one brand: 5% of the documents, whole and unchanged | 64-75 ms | 4.7-6.7 s |
| The same with a version | 96-171 ms | 2.6-3.8 s |
| `deleteMissing` feed of every id, price and stock, with a version | 279-454 ms | 13.1 s, one run |
| Setting `versionAttribute` on the loaded index, one run | 1.0 s | 89 s |
| Setting `localizedAttributes` on the loaded index, one run | 2.1 s | 73 s |

Versions do not make writes faster: at 12 million, the rows without them ran at a higher load. A first run of
the CSV rows at that load showed UTF-16 at twice the time of UTF-8, which the alternating runs above did not confirm.

The 12 million whole documents are 7.6 GB, above the default `--max-payload-bytes` of 1 GiB. Such a feed has to be
split by `filter`, and is then atomic only for each part.

## The worst gap: selector facets

The makes of a year read the postings of every satisfying element in each search. The counts over all matches of a
condition depend only on an immutable column, so they are now cached by condition and field. A search subtracts the
matches that it excludes: deleted or updated documents, and those that fail another condition. If those are so many
that reading their elements costs more than the postings, it reads the postings as before.

Both builds served copies of one index, after the feeds above had deleted 2% of it, and got the same searches
alternately. All 1,420 pairs of answers were equal. The new build had no link-time optimization. Median ms of each run:

| Search | Searches in a run | Before | With the cache |
| --- | --- | --- | --- |
| Makes of a year | 40 | 101, 90, 98, 81 | 112, 10.7, 11.9, 10.1 |
| Models of a make and year | 300 | 8.6, 9.9, 8.6, 9.4 | 8.6, 8.4, 5.3, 6.0 |
| Makes of a year, `AND stock > 0` | 15 | 97, 87, 96, 101 | 121, 87, 105, 92 |

The first search for a condition in a segment gains nothing, as the first run shows. Neither does a selector whose
other conditions exclude more documents than 1/24 of the postings, as in the last row, nor a segment with as many
deletions. Caching the counts for the whole filter would cover the former, and was not tried.
