# `1049 or 1.049` was stored as a price

**Found** by an independent model tester of supplier files. An uncorrected rejects file replaced `from
999` with that text.

**Cause.** Text with digits may replace such text.

**Fix.** An update refuses two spellings of the same digits.

**Test.** `an_undecided_number_of_a_rejects_file_does_not_replace_text`.

**Cost.** None.
