# A rejected row multiplied the other prices by 1,000

**Found** by an independent tester of the clients and of supplier files. An extra delimiter shifted
`2,5` into the price column, and `1.250` in the valid rows became 1250.

**Cause.** Decimal marks were recorded while rows were split, before any row was checked.

**Fix.** A row with another cell count proves nothing. With `--skip-invalid`, each row is converted
with and without the marks of the rejected rows, and is rejected unless both agree.

A rejected row of a workbook, such as a repeated header, likewise turned a column of numbers into
text. The types are now derived again without it.

**Tried.** Ignoring rejected rows altogether was not built: the only `8,25` of a comma-separated
file can be in a row without an id, and `1.049` would then get the default point.

**Test.** `a_rejected_row_does_not_decide_the_decimal_mark`,
`a_rejected_row_does_not_decide_the_type_of_a_column`.

**Cost.** A file with invalid rows is read again. Not measured.

**Follow-up.** An independent model tester of these fixes found two regressions from deriving the
types again. Of two conflicting rows, one failed on its new type, so the other was imported. A
rejected row of a workbook now stays rejected, with its first cause
(`conflicting_rows_with_different_cell_types_are_both_rejected`).

The rejects file got the new header, so the corrected row `0451` replaced part 451. Its header now
has no type for a column in which a rejected row has text with a digit
(`the_rejects_file_keeps_a_code_in_a_column_of_numbers`).
