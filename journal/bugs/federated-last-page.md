# Federated pages continued beyond `totalHits`

**Found by.** An independent model tester of imports and search answers.

**How it showed.** Two queries on one index matched 800 documents each. `totalPages` was 50, and page 51
had 20 hits.

**Cause.** `maxTotalHits` capped the total once for the index, but the hits once for each query.

**Fix.** Numbered pages have at most `maxTotalHits` hits of each index. Pages by `offset`, whose total is an
estimate, are unchanged.

**Failed attempt.** Ending the merged list at the total. An independent model tester of the search fixes
showed that the surplus of one index then displaced all hits of another.

**Test.** `federation::numbered_pages_end_at_the_total` and
`hits_beyond_the_limit_of_one_index_displace_none_of_another`.

**Cost.** None.
