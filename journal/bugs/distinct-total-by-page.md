# With `distinct` on arrays, `totalHits` depended on the page

**Found by.** An independent model tester of the API.

**How it showed.** A sorted search had `totalHits` 12 on page 1 and 20 on page 5.

**Cause.** The documents after the page were counted in insertion order. If a document has several
values, the order decides how many others it hides.

**Fix.** A search with numbered pages counts in ranking order the matches that have several values, and
those that share a value with them. If they are many, it ranks up to `maxTotalHits` hits instead.

**Failed attempt.** Always ranking `maxTotalHits` hits. An independent model tester of the search fixes
showed that one array among a million documents, with as high a limit, made page 1 take 0.8 s instead of
0.2 s, and 20 such queries exceed the work budget.

**Test.** `facet_cases::the_total_of_distinct_arrays_is_the_same_on_every_page` and
`a_few_distinct_arrays_give_an_exact_total_without_ranking_all_matches`.

**Cost.** If the arrays have more values than a fifth of the matches up to `maxTotalHits`, each page costs
as much as the last.
