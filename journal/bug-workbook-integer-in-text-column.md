# An integer in a text column of a workbook lost its shown decimals

**Found by.** An independent model tester of supplier files.

**How it showed.** Under the format `0.0000`, a `:string` column stored 14 as `14` and 13.046 as `13.0460`.

**Cause.** Only the primary key used the padded text of an integer.

**Fix.** Every other column gets that text too. A number column still reads the number from it, and the rules
for ids are unchanged.

**Test.** `an_integer_in_a_string_column_keeps_the_decimals_of_its_format` and
`an_integer_beside_text_keeps_the_decimals_of_its_format_unless_it_is_an_id`. Both failed without the fix.

**Cost.** A sheet whose ids or `:string` columns have such a format is converted a second time.

**Negative numbers.** Another model tester found `-1400` beside `14.00`. They are now padded too, and the first test
has them. They first got the zeros of the positive section of the format, which a third tester noticed.
A fourth found that a space in the negative section then disabled the padding.

**Open.** A digit mask without decimals is not applied to a negative number. No fix has been tried, and
`a_negative_number_keeps_the_zeros_of_a_digit_mask` is expected to fail.
