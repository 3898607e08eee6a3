# The date 9999-12-31 was no timestamp

**Found by.** An independent model tester of the JSON API.

**How it showed.** `9999-12-31T23:59:59Z` got 400 in task filters and as a key's `expiresAt`. Two
documents with timestamps of that day sorted in the wrong order.

**Cause.** The range of `jiff::Timestamp` ends on 9999-12-30 at 22:00 UTC.

**Fix.** The HTTP layer computes with a civil time and its offset.

**Test.** `timestamp::tests::keeps_the_last_day_of_the_year_9999`.

**Cost.** None. A node of 0.2.0 shows such an expiry as the end of that range.

**In documents.** Columns store the normalized form, so the same change alone would make a filter miss
the values that 0.2.0 has stored. The bug was first left open for that reason. It can delete data:
`until < "9999-12-31T23:59:59Z"` matched `9999-12-31T23:59:59.000Z`, because `.` precedes `z`.

A condition with a timestamp of December 9999 now compares each stored timestamp of that month by its
instant, whichever form the column has. Tasks of cluster version 2 keep the comparison of texts. From
analyzer 3, columns store the normalized form, so sorting is right too.

**Tests.** `last_timestamps`, and `version_2_filters`.

**Cost.** Such a condition parses each distinct value of that month.

**In an upgraded index.** An index of analyzer 2 still sorted them as text, and facets and `distinct` took
two spellings of one instant for two values. These now read a copy of the column with the dictionary of
analyzer 3. It is made from the postings, without reading a document, and belongs to its section or overlay
layer. Filters read the stored column, so logged deletions keep their results.

**Tests.** `timestamps_of_the_year_9999_are_sorted_in_an_upgraded_index` and
`an_upgraded_index_sorts_and_counts_timestamps_like_a_new_one`.

**Cost.** A column with such a value is also held in memory. The first search that needs it after a start or a
merge builds it, and sorting by it uses no row table. Other columns of such an index cost one binary search.
With 300,000 documents of 0.2.0 and a development build, the first sort took 35 ms instead of 15, and the next 2 ms.
