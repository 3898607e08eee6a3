# `="00123"` was stored with its formula

**Found** by an independent model tester of supplier files. Exports write it so that a spreadsheet
shows `00123`.

**Cause.** The cell is valid CSV text.

**Fix.** From cluster version 3, a string cell that is exactly one such literal gives its text.

**Test.** `a_text_formula_gives_the_text_that_a_spreadsheet_shows`,
`a_batch_of_version_2_keeps_its_csv_rules`.

**Cost.** Ids that 0.2.0 stored from such cells change.
