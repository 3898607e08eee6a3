# A decimal comma made a well-formed multi-line cell invalid

**Found** by an independent model tester of the file fixes. `A1,"VW, GOLF IV (1J1)⏎Height: 52,9",12.50`
got 400, although 0.2.0 loads it. 0.2.0 also refuses `A1,"Pad⏎Height: 52,9"`.

**Cause.** The check for joined rows read the last line as the id `Height: 52` and the size `9"`.

**Fix.** From cluster version 3, a cell is text if each of its commas precedes a space, or is between
digits after the first word of its line. This excludes the first column, and cells after one such as
`OC 90`, which shows that a cell of this file can end in that way.

**Tests.** `decimal_commas_in_a_multi_line_cell_are_no_delimiters`,
`a_delimiter_between_digits_does_not_hide_joined_rows`.

**Measured** as refused files of 920 that Python's `csv` module wrote with such cells: 71 in 0.2.0, 96
before the fix, and 0 now. None of 1,600 files with a stray quote is newly joined.

**Cost.** `A1,"Hose⏎OC 91,15"` is one row, as RFC 4180 says, and 0.2.0 refuses it. As a fault, it takes a
stray quote, ids of two forms, and a digit at the start of each enclosed name.

**Open.** `A1,"Wheel bolt⏎Golf,Polo 2020"` has the form of two rows and is refused, as in 0.2.0
(`a_comma_inside_a_word_of_a_multi_line_cell_is_no_delimiter` is expected to fail).

**No rule decides it.** Python's `csv` module writes these bytes for one row. A writer that only joins its cells
writes them for the part `A1`, named `"Wheel bolt`, and the part `Golf`, named `Polo 2020"`; the two outputs were
compared. `A1,"Wheel bolt⏎Rim,Alloy 17"` has the same form, and there the second reading is the likely one. Loading it
would lose a part without a message, while the refusal names its line.

**Regression.** An independent model tester of this fix found that `1200,14.50` counted as a decimal comma, which
joined two rows. A comma before a number with a decimal point no longer counts. Test:
`a_delimiter_between_digits_does_not_hide_joined_rows`.

**Closed** in release 0.4.0: see [csv-readings.md](../csv-readings.md).
