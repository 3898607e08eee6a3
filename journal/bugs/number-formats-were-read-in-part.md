# A workbook's number formats were read in part

**Found by** an independent model tester of suppliers' files.

**How it showed.** A 0 that the sheet showed as an empty cell or `on request` set a price to 0. A `:string` column stored `RS-12.5` as `12.5` and `15%` as `0.15`.
A date under the built-in format 31 or 57 was stored as 45717.

**Cause.** Four functions each chose a format's section in their own way, and none by a zero. Only masks of integers were rendered. The reader reports the
East Asian formats as dates with the code `General`, which our own check then took for a number's.

**Fix.** `format_sections.rs` selects the one section for a value, and renders any number under it without rounding. That section decides whether a cell is a date,
a word, hidden or a number. A sheet whose view hides zeros has hidden values too. The built-in formats without a code get one.

**A library** was tried first. `ssfmt` 0.1.2 gave another text than expected for 11 of 35 formats, among them the bug's own: it shows 0 under `0.00;-0.00;;@` and 5 under
`;;;`, drops the number of `"SKU-"General`, and makes `1234567/1` of a mask with `\/`. It also rounds, which an import must not.

**Tests.** `a_zero_that_the_sheet_does_not_show_is_no_price`, `a_string_column_has_the_shown_text_and_an_amount_its_number`,
`a_date_is_recognized_by_the_section_or_the_id_of_its_format`, and `no_format_changes_the_digits_of_a_number` on 100,000 generated formats.
`a_digit_mask_changes_no_type_or_sign_of_a_negative_number` expected `1` for a text cell that shows `100%`.

**Limit.** Conditional formatting and font colors are not read, so white text is a value.

## Three regressions of the first fix

An independent model tester found them. A zero that showed as `- Ft` made its column text, because only known currencies counted: the unit is now the text around the digits of the
format's positive section. A boolean under `;;;` was imported. A hidden zero in a covered cell hid the value of its merged range. The tests are
`a_zero_that_the_sheet_does_not_show_is_no_price` and `a_boolean_can_be_hidden_and_a_covered_cell_hides_nothing`.
