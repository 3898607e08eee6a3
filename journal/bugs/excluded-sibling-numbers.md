# Excluding a nested attribute hides the numbers beside it

**Found by.** An independent model tester of search answers.

**How it showed.** A key that excludes `offers.cost` finds no number in `offers.sku`, under the
default `searchableAttributes`.

**Cause.** All numbers below a price or stock attribute share one field, which is left out if any
part of it is excluded.

**Fix.** From analyzer 3, the shared field also stores its terms by path, in the section and in each
overlay layer. A search that may not read all paths unites the lists of those that it may, so no count,
charge or `degraded` flag depends on an excluded value. Other searches read the shared field as before.
Keys that look like data share a path, as they share a field in the text section.

**Rejected on paper.** Reading the stored documents, as `attributesToSearchOn` did: its limit of 5,000
documents would show how frequent an excluded price is. Replacing the shared field: every search with
a number would look it up once for each shop or warehouse.

**Test.** `text_cases::an_excluded_attribute_hides_no_number_beside_it`, and `nested_numbers`, which
compares whole responses with those of an index without the excluded attributes.

**Cost.** A nested number is stored twice, at least 4 more bytes each. The table has 150,000
documents with 8 prices each. It compares a release build before with a development build after, on a
shared machine, so it overstates the cost.

| Keys of the prices | Indexing, core-seconds | Search that excludes some of them |
| --- | --- | --- |
| 999 shops | 1.2-1.9 before, 2.1-2.2 after | 0.7 ms before, 2-3 ms after |
| 1.2 million distinct words without digits | 2.3-2.6 before, 9.8-9.9 after | 0.7 ms before, 120 ms after |

A first version checked the exclusions for every path, not only those with the number, and took 2.6 s in
the last cell.

**In an upgraded index.** This bug and [bugs/nested-part-number.md](nested-part-number.md) first remained
in an index of analyzer 2. Its overlay, which exists only in memory, now has paths. Those of a section are
derived from its unpatched documents when a search needs them: for one word if at most one in 64 documents
has it, and otherwise for all words. The stored bytes stay the same, and no charge depends on the cache.

Moving the index to analyzer 3 was rejected on paper. It needs a task that no client has sent, or turns the
next small settings change into a reindex that outlasts its client's timeout.

**Tests.** `nested_numbers::*_in_an_upgraded_index*`.

**Cost.** After a start or a merge, the first such search reads those documents on up to 8 threads and cannot
be canceled. Its duration depends on how many documents have the number, in excluded attributes too. The
paths then stay in memory, about 4 bytes for each nested number. With 300,000 documents of 0.2.0 and a development
build on a shared machine, the first search took 5 ms for a rare number and 453 ms for a frequent one, and the
next 2 ms.
