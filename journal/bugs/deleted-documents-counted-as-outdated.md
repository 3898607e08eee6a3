# A versioned filter counted every deleted document as outdated

**Found by** an independent tester of document writes.

**How it showed.** A deletion by filter at version 2 removed 10 documents of version 1, and reported `outdatedDocuments: 10`. A filtered full feed did the same.

**Cause.** `apply_write` took a write that sets no field as outdated, and a deletion never sets one.

**Fix.** From cluster version 5, a deletion is outdated only if some field outlasts it. Shards compare their counts, so earlier tasks keep theirs.

**Test.** `feed_rows::a_filter_counts_only_the_documents_that_outlast_it_as_outdated`.

**Cost.** None.
