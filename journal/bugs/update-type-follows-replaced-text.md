# Replaced text decided the type of a numeric attribute

**Found** by an independent model tester of supplier files. Among numeric prices, `#N/A` replaced `on request`,
`12.50` became text over `from 5`, and one word on the first page of the index made `12.5` text.

**Cause.** Other documents were read only if the replaced values were all words and a cell was a
number, and only up to the first page with any value.

**Fix.** Any replaced text starts the sample, which ends at 1,000 values other than words.

The same tester named three related faults. `4.00638E+12` replaced a stored EAN, and a workbook's
number replaced digits as text: both now need a type. A stored `[]` blocked an update, and now
counts as empty.

**Tried.** Rejecting only the row of such a number put it under `:number` in the rejects file, which
then stored it unchanged. The whole file is refused instead.

**Test.** `replaced_text_does_not_decide_the_type_of_a_numeric_attribute`,
`a_first_page_of_words_does_not_decide_the_type`,
`an_abbreviated_integer_does_not_replace_a_long_code`,
`a_number_cell_replaces_digit_text_only_with_a_type`, `a_cell_replaces_an_empty_array_or_object`.

**Cost.** A cell with a digit for an attribute of only words scans that attribute in the whole index.
Not measured.
