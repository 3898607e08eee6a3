# A negated phrase with a hard separator removes too much

**Found by.** An independent model tester of plain catalog use.

**How it showed.** `screw -"No. 5"` removes "Screw No. 8" and "Screw 5 mm", which `screw "No. 5"` does not return.

**Cause.** A hard separator splits a phrase. The positive phrase requires all parts, but each part of a negated
one is a negation of its own.

**Fix.** The sources of the parts are intersected in each segment, and the work budget drops all parts together.

**Test.** `query_rules::a_negated_phrase_removes_exactly_the_matches_of_the_phrase`.
