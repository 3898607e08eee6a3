# A formula without a saved result was an empty cell

**Found** by an independent tester of the clients and of supplier files. A workbook saved by
openpyxl lost 9 price changes, and `--delete-missing` deleted a listed part. Looking for the same
mistake showed that XlsxWriter saves 0 as every result, which became a price of 0.

**Cause.** The reader saw only values, not whether a cell has a formula.

**Fix.** A formula without a result is refused. So is a result of 0 or empty text in a workbook that
asks for recalculation on load.

**Test.** `a_formula_needs_a_saved_result`.

**Cost.** Each sheet is parsed a second time. Not measured. A real result of 0 in such a workbook is
refused too.
