# Workbook formats changed prices and ids

**Found** by an independent model tester of supplier files. Under `0\.000`, 1250990 became 1250.99. Ids
under `00.0000` lost their zeros if no id was text.

**Cause.** The value of a cell decided whether its mask was ambiguous, and padded decimals did not count
as formats of a primary key.

**Fix.** Only the format decides, and a padded decimal in the primary key is the shown text.

**Test.** `a_mask_that_groups_thousands_keeps_numbers_of_any_length`,
`a_column_of_decimal_ids_keeps_its_format`.

**Cost.** None known.
