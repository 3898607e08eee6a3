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
With that fix reverted, its case fails: `0.00_ ;[Red]\-0.00\ ` gives `-13` instead of `-13.00`.

**Masks without decimals.** Under `00000`, -13 was `-13` beside `00013`, because a mask accepted only digits. A negative
integer now gets its zeros as a padded decimal does, and stays a number cell. The tests
`a_negative_number_keeps_the_zeros_of_a_digit_mask` and `a_digit_mask_changes_no_type_or_sign_of_a_negative_number`
failed without the fix.

**Rejected.** Applying every mask to negative numbers: `00;[Red]00` shows the sign only as a color, and `-SKU-13` is no
code. Padding a negative id: it would be `-13` among other negative ids, whose column has numbers, and `-00013` beside a
positive one, so two feeds would store one part twice (`a_digit_mask_changes_no_negative_id`).
