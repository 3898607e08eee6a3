# One part's number removed the other matches of a query

**Found by** the storefront benchmark's answer check, and an independent model tester of catalog searches.

**How it showed.** With a part numbered `000000020`, `20` no longer found `2013`. With `25407` and `2055516`, `25 40 7` lost the seal `25x40x7` and
`205 55 16` the tire. A cross-reference `NGK 4629` hid NGK's own part `4629`. The benchmark's check had been removed for such keystrokes.

**Cause.** The reading as a complete part number replaced the ordinary one, and kept only verbatim mentions.

**Fix.** The documents with all words of the query follow the number's matches. [part-numbers.md](../part-numbers.md#a-complete-number-keeps-the-other-matches)
has the options and the cost. The benchmark again expects the source of every keystroke, and its audit a full page for queries with digits.

**Tests.** `documents_with_the_words_of_a_complete_number_follow_its_parts`, `a_part_with_the_query_as_its_number_removes_no_hit_with_all_words`,
and the ranking model in `text_model`.

## Regressions

An independent model tester of the fix found two, both from letting a pair of joined pieces prove the second.

- `B450-PLUS` also returned `B450-PLUG`, and `H610MHCE` returned `H610MHC`. The key of a pair lacks a last `s` or `e`, and was looked up as a prefix.
  If the key lacks any of the piece, a phrase now proves it instead. The test is `a_joined_piece_of_a_complete_number_matches_no_stem`.
- `X12-AB` marked only `X12` in `Kit X12 ABS`. The pair starts at a token that the previous match had consumed, and the piece's own words had been removed.
  The query now keeps them for highlighting. The test is `a_joined_piece_of_a_complete_number_is_highlighted`.
