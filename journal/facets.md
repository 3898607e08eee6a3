# Exact facet counts

Facets with a lane in the row table now use [histograms](storefront-facets.md); the tables below serve the others.

Facets count every document that matches the first query word: 127,000 on average in the prototype at 1.5 million documents, where a column scan took 576 µs a search. Counts must be exact, so sampling is out. The method of measurement is in [columns.md](columns.md).

## Options

| Option | Verdict |
| --- | --- |
| Scan the forward array | Kept for small sets. Linear |
| Intersect the candidates with every value's posting | Not built. Reads the whole column |
| Store counts for each frequent word at build time | Not built. Needs disk space for every pair of word and facet, and a rebuild of both sections when either changes |
| **Compute those counts on first use and correct them by the difference** | Chosen |

An anchor is an immutable posting: a frequent word, a filter value or the whole segment. Its count table is exact for every version, because a search adds the candidates outside the anchor and subtracts the anchor's documents that are deleted, filtered out or updated. It stores no search result, but it is in-memory state: the first search for a word pays a full scan. The figures follow a warmup with other queries of the same distribution.

| Mean µs, three alternating runs | Documents | Scan | Anchors |
| --- | --- | --- | --- |
| Text with two facets | 1.5M | 938-1,054 | 519-559 |
| | 15M | 6,667-10,676 | 2,834-3,430 |
| Text with a multi-valued facet | 1.5M | 2,709-3,548 | 632-871 |
| One category with two facets | 1.5M | 224-257 | 74-91 |
| No query, two facets | 1.5M | 7,752-8,074 | 60-79 |

Subtracting deleted documents would be linear too, so a table excludes those that were deleted when it was built. It is rebuilt once later corrections have cost as much as a rebuild. This was not measured by itself.

## Bugs

- Tables live with the columns, and anchor keys were numbered by each text section. A change of `searchableAttributes` rebuilds the text and keeps the columns, so a word could get another word's counts. The property tests missed it because they changed no settings; it was found by reading the reindexing code. Keys now include the section's identity, and a regression test fails without it.
- The first fix gave each decoded bitmap a new key, so evicting a bitmap also orphaned its tables. Keys now name the terms.

## Implicit candidates

An unfiltered search built its candidates from the word's bitmap and then compared them with the same bitmap: four linear passes. The most frequent term now stays implicit, and one pass finds its deleted documents. Two builds shared one core.

| Change | Facet searches, 1.5M | 6M, another seed |
| --- | --- | --- |
| Implicit term | 520 to 500 µs | Not measured |
| Intersect with the sparse deleted set instead of subtracting the live set | 386 to 376 µs | 1,052 to 969 µs |

## A log of deletes

Each search still intersected its word with the deleted set and compared the result with the table's snapshot: with the other bitmap passes, 14% of a facet search at 1.5 million documents and 27% at 15 million. A live set now has an id and links to the deletes since its ancestors. A table and a word's live count name the set that they are exact for, and a later version subtracts only the logged documents. This replaced the snapshots and their rebuild rule. A log restarts after 2,048 entries, and tables are then counted anew.

| Change | Request | Before | After |
| --- | --- | --- | --- |
| Delete log | Text with two facets, 1.5M with 3% deleted | 345-366 µs | 303-322 µs |
| | 15M | 1,466-1,536 µs | 1,218-1,307 µs |
| The nearest quantiles as the anchor of a range filter (over HTTP, with the later kernel changes) | Price range, two facets | 4.6-6.0 ms | 0.9-1.1 ms |

The log first made facets without a query 5-20% slower, because the whole segment went through the general decomposition. Candidates that equal the live set now use its table directly.

## What is left

The first search for a word after a merge reads all its documents: 10% of a short run of the mix at 15 million documents. A facet with 100,000 distinct values, such as price, gains little from tables of that length.
