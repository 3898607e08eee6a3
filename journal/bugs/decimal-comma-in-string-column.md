# A decimal comma in an untyped column was ignored

**Found** by an independent model tester of supplier files. Beside the untyped `2,50 €`, the price
`1.049 €` was stored as 1.049.

**Cause.** Only number columns showed decimal marks.

**Fix.** From cluster version 3, such an amount removes the default point of a comma-separated file.
It proves no mark, because `10,12` can be a list.

**Test.** `a_decimal_comma_in_a_string_column_removes_the_default_point`.

**Cost.** Until a cell shows a decimal point, string cells are searched for a comma. Not measured.
