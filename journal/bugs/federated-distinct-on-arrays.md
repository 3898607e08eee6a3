# A federated `distinct` on an array omitted documents

**Found by.** An independent model tester of plain catalog use.

**How it showed.** `north` has A `[X]`, and `south` has B `[X, Y]` and C `[Y]`. One index with all three
returns A and C. The federation returned only A, and its `totalHits` was too low. Reading the code showed a
second form: A `[X, Y]` removes the first two hits of `south`, so a page of two ended after A.

**Cause.** Each query applied `distinct` first and stopped at the length of the page. B removed C before the
merge removed B. With one value per document, neither can happen.

**Fix.** The merge notes the first position at which it removes a hit with a value that no earlier hit has,
or passes the last hit of a truncated query. The hits before it are final. The queries are then ranked again
without `distinct`, among the matches that share no value with the final hits, in rounds that double in size.
The condition depends on the hits and not on the segment layout, so all replicas do the same work.

**Rejected.** Ranking without `distinct` whenever a column is multi-valued: that flag counts deleted
documents, so it differs between replicas, and one large group would be ranked completely.

**Test.** `federation::a_removed_hit_removes_no_other_document_of_its_query`,
`a_hit_that_removes_several_hits_shortens_no_page` and `federated_distinct_on_arrays_equals_that_of_one_query`.

**Cost.** None with one value per document. Otherwise each round evaluates the incomplete queries again and is
charged to the work budget, so such a request that was near the budget can now get 400. Not measured.

**Mixed `distinct`.** If the queries of one index differ in `distinct`, a document that another query has returned
records no values, so ranking again would make hits of its duplicates. Such a merge gets 400:
`a_removed_hit_with_several_values_is_refused_beside_a_query_with_another_distinct`.
