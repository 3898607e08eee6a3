# A federated estimate was below the number of hits

**Found by.** An independent model tester of the search fixes, as a lead.

**How it showed.** Two queries of an index with `maxTotalHits` 10 returned 16 hits and `estimatedTotalHits`
10.

**Cause.** With `offset` and `limit`, the limit applies to the hits of each query, but to the total of the
index.

**Fix.** The estimate is at least the number of hits up to the end of the page.

**Test.** `numbered_pages_end_at_the_total`.

**Cost.** None.
