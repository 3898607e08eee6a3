# Grouped prices and rows of totals were misread

**Found** by an independent tester of the clients and of supplier files. `1.049` among whole prices
in a file with semicolons was stored as 1.049, and `Gesamtergebnis` became a document. `price
:number` created the attribute `price ` with a space.

**Cause.** A decimal point was the default for every delimiter, the labels of totals were 13 exact
words, and names were trimmed only around their suffix.

**Fix.** From cluster version 3, the point is the default only between commas, or if another column
shows it. Labels cover more languages and the totals of groups, and names are trimmed.

**Test.** `only_commas_between_cells_imply_a_decimal_point`,
`only_the_id_marks_a_row_of_totals_or_a_note`, `a_space_before_the_type_is_no_part_of_the_name`.

**Cost.** A file with another delimiter, in which every decimal has three digits and a non-zero
integer part of up to three, is refused until one cell shows the mark.

**Follow-up.** An independent model tester of these fixes found that `Total 2 items` and `TOTAL EUR`
became documents, because digits and capitals marked a product. A label may now have a currency, or
a count and a word such as `items`. `TOTAL 9000` is still an id
(`only_the_id_marks_a_row_of_totals_or_a_note`).

`Summe 2 Stück` was still stored, because its unit was not listed. A label that is no brand now marks
a total as the first or last word, whatever the others are. `Total` takes more units, and a count
such as `2 Stück` in another cell is an amount (same test).
