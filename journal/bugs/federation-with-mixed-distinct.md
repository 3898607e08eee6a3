# Federated queries with different `distinct` had wrong counts

**Found by.** An independent model tester of index answers.

**How it showed.** Two queries of one index, of which only the first had `distinct`, returned 8 hits, a total
of 4, and a facet count of 2 for 6 hits.

**Cause.** Totals and facets used the attribute of the first query. Reading the code also showed that a
document which one query's group omitted was dropped from the other query too.

**Fix.** The total of such a search is the number of merged hits. Its facets get 400: a document that matches
both queries is in two different groups, so no count is defined.

**Test.** `queries_with_different_distinct_attributes_have_an_exact_total_and_no_facets`.

**Cost.** Such a search ranks each query up to `maxTotalHits`.
