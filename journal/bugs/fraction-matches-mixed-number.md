# `1/2` matched the sizes `2-1/2` and `1½`

**Found by.** An independent model tester of plain catalog use.

**How it showed.** `1/2 pipe` returned these sizes, also with `matchingStrategy: all`.

**Cause.** Both parts of every mixed number were indexed as variants, although only `2 1/2` may be two numbers.

**Fix.** Analyzer 3 indexes the parts only if white space separates them.

**Test.** `part_numbers::a_fraction_matches_no_mixed_number`. One case of
`formatting::every_kind_of_match_is_highlighted` expected the wrong match. Three cases replace it: the
spelling with a space, the whole mixed number, and a text with both sizes.

**Cost.** While `2-1/2` is typed, `2-` does not find it.

**Open.** Analyzer 2 keeps its terms: `a_fraction_matches_no_mixed_number_in_an_upgraded_index`.
