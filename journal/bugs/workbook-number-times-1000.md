# A number cell of a workbook was multiplied by 1,000

**Found** by an independent tester of the clients and of supplier files. The number cell 2.125
beside the text `12,50` was stored as 2125.

**Cause.** The sheet was converted to CSV text, in which `2.125` followed the decimal comma of the
text cell. Conversely, number cells proved a decimal point for the text `1.049`.

**Fix.** The converter tells the row reader which cells are numbers. They keep their value and prove
no decimal mark. Ambiguous text in a workbook has no default mark.

**Tried.** Writing number cells as `2125E-3` would need no flags, but documents keep the digits of
their numbers. It was not built.

**Test.** `number_cells_and_text_cells_do_not_share_a_decimal_mark`, and the seeded
`every_format_and_mode_gives_the_same_documents`.

**Cost.** One flag for each cell. Not measured.
