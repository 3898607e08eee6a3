# One part's number removed the other matches of a query

**Found by** the storefront benchmark's answer check, and an independent model tester of catalog searches.

**How it showed.** With a part numbered `000000020`, `20` no longer found `2013`. With `25407` and `2055516`, `25 40 7` lost the seal `25x40x7` and
`205 55 16` the tire. A cross-reference `NGK 4629` hid NGK's own part `4629`. The benchmark's check had been removed for such keystrokes.

**Cause.** The reading as a complete part number replaced the ordinary one, and kept only verbatim mentions.

**Fix.** The documents with all words of the query follow the number's matches. [part-numbers.md](../part-numbers.md#a-complete-number-keeps-the-other-matches)
has the options and the cost. The benchmark again expects the source of every keystroke, and its audit a full page for queries with digits.

**Tests.** `documents_with_the_words_of_a_complete_number_follow_its_parts`, `a_part_with_the_query_as_its_number_removes_no_hit_with_all_words`,
and the ranking model in `text_model`.
