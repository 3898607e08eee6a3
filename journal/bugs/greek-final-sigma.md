# A pattern that ends in a Greek sigma missed its text

**Found by.** An independent model tester of index answers.

**How it showed.** `name STARTS WITH "ΛΑΣ"` and `CONTAINS "ΑΣ"` missed `ΛΑΣΤΙΧΟ`.

**Cause.** Lowercasing makes `Σ` a `ς` at the end of a word and a `σ` elsewhere, and a pattern ends where the
word does not.

**Fix.** From cluster version 3, a sigma that is the first or last letter of a pattern matches both forms.

**Rejected.** One form in the columns, which would need a rebuild of every index.

**Test.** `a_sigma_at_the_end_of_a_pattern_matches_in_any_position_of_a_word`, and `version_2_filters`.

**Cost.** Up to four patterns instead of one.
