# Federated pages continued beyond `totalHits`

**Found by.** An independent model tester of imports and search answers.

**How it showed.** Two queries on one index matched 800 documents each. `totalPages` was 50, and page 51
had 20 hits.

**Cause.** `maxTotalHits` capped the total once for the index, but the hits once for each query.

**Fix.** A numbered page ends at the total. Pages by `offset`, whose total is an estimate, are unchanged.

**Test.** `federation::numbered_pages_end_at_the_total`.

**Cost.** None.
