# Number cells replaced booleans with text

**Found** by an independent model tester of supplier files. 1 and 0 were stored as strings if one stored
value was a word.

**Cause.** `check_cell` skipped cells that are not text.

**Fix.** It checks them like the cells of a CSV file.

**Test.** `a_number_cell_does_not_become_text_among_booleans_and_words`.

**Cost.** Such rows are refused.
