# The hit order shows the length of an excluded title

**Found by.** An independent model tester of plain catalog use.

**How it showed.** With `name_de` excluded, two documents with equal `name_en` were ordered by the word count
of `name_de`.

**Cause.** The first title of a document gives its length class to its other titles.

**Fix.** While a token may exclude a title, all titles have one length: see [text-rules.md](../text-rules.md).

**Test.** `query_rules::no_hit_depends_on_the_text_of_an_excluded_title`.
