# A workbook id depends on the other rows (open)

**Found by.** An independent model tester of the last fixes.

**How it shows.** The id 14 under `0.0000` is `14.0000` in a full file, and `14` in an update that has no id with a
fraction. The update creates a second document, and the old price stays. Release 0.2.0 refuses the first file.

**Cause.** `sheet_cells.rs` keeps the shown decimals of an integer only if its column has a fraction. No fix was tried.

**Test.** `the_text_of_an_id_does_not_depend_on_other_rows`, expected to fail.
