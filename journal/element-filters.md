# Element filters and the column section

`fits.make = Honda AND fits.yearFrom <= 2015` can take the make from one element and the year from another, so
shops had to precompute vehicle ids. The goal for `fits.{...}` is at most twice the time of a search on such ids.

## Options

Standalone prototypes, 12 million parts with 20 elements each, on a shared machine.

| Design | Filter, µs | Page time against vehicle ids | Bytes per document |
| --- | --- | --- | --- |
| Precomputed vehicle ids | 43-69 | 1 | 106 |
| Child rows with a parent map (block join) | 8,900-11,000 | 10-11 | 302 |
| Dictionary of distinct elements | 1,100-1,250 | 2.3-2.4 | 135 |
| Postings for a key chosen from the data, other fields aligned with them | 470-600 | 1.5 | 89 |

The engine has the **dictionary of distinct elements**. The last design is faster, but its rule for choosing the
key was tried on one schema, and it needs its own format, merge and overlay. A distinct element is just a value of
an ordinary column and a row of a nested table of ordinary columns, so postings, overlays, merges and the
evaluator apply unchanged, at any depth. The condition is evaluated on the small table, and its result is a set of
codes. The documents of a repeated condition are cached like those of a vehicle id ([row-table.md](row-table.md)).

An element's key is a hash of its content, prefixed so that elements with equal leading values have adjacent codes.
The dotted columns stay, because plain conditions need them, so the elements add to the size of an index. Only the
first two levels repeat the values of deeper ones: without that limit, nesting multiplied the size by its depth.

At 3 million documents, in three alternating runs (mean µs of thread CPU time, two segments against one):

| | Element filter | Vehicle ids | Ratio within a pair |
| --- | --- | --- | --- |
| Vehicle page | 149-219 | 107-138 | 1.1-1.9 |
| Text with a vehicle | 249-346 | 190-232 | 1.1-1.8 |
| Its p99 | 1,420-2,025 | 612-768 | 1.8-3.3 |
| Bytes per document | 562 | 526 | |

## Merges

A merge used to parse the documents again and hold all columns on the heap, which an object keyed by part number
(millions of columns) or an array of distinct numbers made unbounded. Columns now merge one at a time from their
dictionaries, and a build writes sorted chunks to scratch files and merges them in the same way. The directory of
columns is on disk, and a record is decoded when it is used. A column costs about 70 bytes however small it is.

## Failures

- Sorting by `fits.yearFrom` with text used every element of a document, while sorting without text used the
  satisfying ones. The brute-force model found it; both paths now get their fields from the filter.

## Remaining costs

Counts of element values for a selector (the makes of a year) read the postings of all satisfying elements: 9.6 ms
on average at 3 million documents. [They are now cached](catalog-timings.md). Facets under `distinct` read every match.
