# A list of years refused a file

**Found** by an independent model tester of supplier files. `2018,2019` in a string column made `1.250`
in a number column ambiguous.

**Cause.** Any fraction of two or more digits counted as a decimal comma, and the rejects file ignored a
later decimal point.

**Fix.** Integers of three or more digits around a comma are a list. A decimal point overrides string
columns in any row order.

**Test.** `a_list_of_numbers_is_no_decimal_comma`,
`a_decimal_point_overrides_an_earlier_comma_in_a_string_column`.

**Cost.** `1234,567` in a string column no longer shows a decimal comma.

**Follow-up.** Another independent model tester found that this cost stored the price `1.250` as 1.25
beside `1250,500`. Three decimals show a decimal comma again, so the list `1200,800` does too
(`three_decimals_in_a_string_column_show_a_decimal_comma`).
