# An inner group of a part number did not match if it had a zero

**Found by.** An independent model tester of plain catalog use.

**How it showed.** With `partNumberAttributes`, `026` missed `F 026 400 374`, and `R0A` missed `17220-R0A-A11`.

**Cause.** Without its zeros the query's key was too short for a prefix. Padded keys cover only the last group.

**Fix.** Such a query is a prefix of the [literal keys](zeros-match-other-digits.md) of analyzer 3.

**Test.** `part_numbers::an_inner_group_matches_with_its_zeros`.

**Cost.** That of the literal keys.

**Open.** Analyzer 2 lacks them: `an_inner_group_matches_with_its_zeros_in_an_upgraded_index`.
