# Workbook formats changed prices and ids

**Found** by an independent model tester of supplier files. Under `0\.000`, 1250990 became 1250.99. Ids
under `00.0000` lost their zeros if no id was text.

**Cause.** The value of a cell decided whether its mask was ambiguous, and padded decimals did not count
as formats of a primary key.

**Fix.** Only the format decides, and a padded decimal in the primary key is the shown text.

**Test.** `a_mask_that_groups_thousands_keeps_numbers_of_any_length`,
`a_column_of_decimal_ids_keeps_its_format`.

**Cost.** None known.

**Follow-up.** Another independent model tester found that `00\.000` stored 12990 as 12.99, because a
mask of over four zeros counted as a code. With one separator it is now ambiguous at any width, so such
codes outside the primary key need `--map` (`a_padded_mask_that_may_group_thousands_needs_a_type`).
The id 14 under `0.0000` also lost its zeros beside `13.0460`. It keeps them if its column has a fraction
under that format; integers alone stay integers, as released
(`an_integer_id_has_decimals_only_among_decimal_ids`).
