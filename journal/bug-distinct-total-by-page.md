# With `distinct` on arrays, `totalHits` depended on the page

**Found by.** An independent model tester of the API.

**How it showed.** A sorted search had `totalHits` 12 on page 1 and 20 on page 5.

**Cause.** The documents after the page were counted in insertion order. If a document has several
values, the order decides how many others it hides.

**Fix.** If a match has several values, a search with numbered pages ranks up to `maxTotalHits` hits.

**Test.** `facet_cases::the_total_of_distinct_arrays_is_the_same_on_every_page`.

**Cost.** Each page of such a search costs as much as its last page. Not measured.
