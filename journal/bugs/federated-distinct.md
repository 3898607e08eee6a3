# Federated searches repeated groups and miscounted them

**Found by.** An independent model tester of search answers.

**How it showed.** Two queries on one index returned a group of its `distinctAttribute` twice. Under
`federation.distinct`, `totalHits` depended on the page, and merged facets counted a group once for
each index.

**Cause.** The merge knew only `federation.distinct`. Totals and facets were sums over the indexes.

**Fix.** The merge applies the distinct attribute of each query. With numbered pages, the total is
the length of the whole merged list. Merged facets number the groups of all indexes together.

**Test.** `federation::queries_of_one_index_share_its_distinct_groups` and
`a_federated_group_counts_once_in_all_indexes`.

**Cost.** With `page` and shared groups, each query is ranked up to `maxTotalHits`. Not measured.

**Second round.** An independent model tester showed that 25 queries with one hit each were charged
for `maxTotalHits` each, and refused at a million. Each query's matches are now counted first:
`an_exact_total_of_groups_is_charged_by_the_matches`.
