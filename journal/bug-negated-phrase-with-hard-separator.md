# A negated phrase with a hard separator removes too much

**Found by.** An independent model tester of plain catalog use.

**How it showed.** `screw -"No. 5"` removes "Screw No. 8" and "Screw 5 mm", which `screw "No. 5"` does not return.

**Cause.** A hard separator splits a phrase. The positive phrase requires all parts, but each part of a negated
one is a negation of its own.

**Fix.** Open. The sources of the parts must be intersected in each segment, and the work budget must drop all
parts together.

**Test.** `a_negated_phrase_with_a_hard_separator_removes_only_its_matches`, expected to fail.
