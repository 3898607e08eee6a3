# Federated facets ignored element conditions

**Found by.** An independent model tester of search answers.

**How it showed.** Two queries with `fits.{make = Honda}` on one index also counted the models of
other makes.

**Cause.** The matches were united first, and the filters dropped.

**Fix.** A nested facet is counted over each query with its own filter, and each document once.

**Test.** `federation::federated_facets_follow_the_element_conditions_of_each_query`.

**Cost.** Such a facet reads every match, as under `distinct`. Not measured.
