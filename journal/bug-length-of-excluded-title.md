# The hit order shows the length of an excluded title

**Found by.** An independent model tester of plain catalog use.

**How it showed.** With `name_de` excluded, two documents with equal `name_en` were ordered by the word count
of `name_de`.

**Cause.** The first title of a document gives its length class to its other titles.

**Fix.** None, and none was attempted. A segment stores one length class per document, and scoring and pruning
select a document's title postings by it. A class per attribute would change the section format and the
bounds of the ranking, where a mistake loses hits in every search.

**Test.** `relevance_cases::the_length_of_an_excluded_title_orders_no_hits`, an expected failure.

**Cost.** None.
