# A note made the prices of a rejects file text

**Found** by an independent model tester of supplier files. Below a price column, `Prices exclude 19% VAT` removed
`:number` from the header of the rejects file. Importing that file with `--sheet` was refused.

**Cause.** Any rejected text with a digit counted as a code that the type would convert.

**Fix.** Only text that reads as a number does. `--sheet` is ignored for CSV.

**Follow-up.** With a rejected code such as `0451` in the column, its rejected number cells still became
text, because a CSV column has one type. The column now keeps the type, and the code is written as
`'0451`, which the type refuses until the user decides. A column with values only in rejected rows
gets their type (`a_rejected_code_keeps_the_number_cells_of_its_column_in_the_rejects_file`,
`a_rejects_file_neither_converts_a_code_nor_loses_a_type`).

**Tried.** Keeping the type without the apostrophe converted the code to 451.

**Test.** `a_rejected_note_keeps_the_type_of_its_column_in_the_rejects_file`.

**Cost.** Not measured.
