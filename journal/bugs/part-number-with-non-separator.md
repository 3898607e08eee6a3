# A non-separator hides the letter/digit boundaries of a part number

**Found by.** An independent model tester of plain catalog use.

**How it showed.** With `nonSeparatorTokens: ["-"]`, `F6130-A` and `F6130` miss the part number `284F6130-A`.
The whole number matches, and so does an end that starts at a hyphen.

**Cause.** A run with a non-separator is one token. `visit_code_keys` starts a partial key only at a token, or
after `.`, `/` or `-` inside one.

**Fix.** Open, not attempted. It needs further keys in the index, and so applies only to analyzer 3.

**Test.** `the_end_of_a_part_number_matches_with_a_non_separator`, expected to fail.
