# `="00123"` is stored with its formula (open)

**Found** by an independent model tester of supplier files. Exports write it so that a spreadsheet
shows `00123`.

**Cause.** The cell is valid CSV text.

**Tried, and reverted.** From cluster version 3, a string cell that was one such literal gave its text.
Another model tester found that a feed which had run on 0.2.0 then added `00123` beside `="00123"`, and
left the old price without a message. `="Hose 1/2"""` and headers also kept their formula. Unwrapping a
header renames its attribute, which leaves old values in the same way.

A guard would have to look up the old spelling of each id and attribute while the task is applied, and
would stop a feed that works. Verbatim text is visible, stable, and loses nothing.

**Tests.** `a_feed_with_text_formulas_updates_its_documents_of_version_2`.
`a_text_formula_gives_the_text_that_a_spreadsheet_shows` is expected to fail.

**Closed** in release 0.4.0: see [csv-readings.md](../csv-readings.md).
