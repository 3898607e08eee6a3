# Right-aligned amounts hid joined CSV rows

**Found** by an independent model tester of the file fixes. Beside `%8.2f` prices, a stray quote and a
later inch mark made one document of 502 rows, as in 0.2.0.

**Cause.** A cell counted as padded only with a trailing space, so these delimiters counted as prose.

**Fix.** From cluster version 3, padding is also a leading space in another cell of the row, or two spaces
before text that ends in a digit. Over 20 complete rows before an inch mark are equal evidence.

**Tests.** `right_aligned_amounts_do_not_hide_joined_rows`,
`a_long_list_with_the_cell_count_of_the_header_is_one_cell`.

**Measured** as joined files of 400 generated ones: 211 in 0.2.0 and before the fix, and 22 now. None of
3,320 well-formed files is refused.

**Open.** Those 22 have at most 7 rows, and most have only single leading spaces, as prose has
(`a_single_leading_space_does_not_hide_joined_rows` is expected to fail). Single spaces hide any number of
rows if the quote is in the first column, or if the last delimiter is between digits.

**No rule decides it.** Python's `csv` module writes `A,"Hose, Ate⏎B,Nut, Ate⏎C,Pipe 3/4",Ate` for one row, and a writer
that only joins its cells writes it for three; the two outputs were compared. The parts list
`K1,"Kit, front⏎2x,Nut, steel⏎1x,Pipe 3/4",Ate` has the same form. A rule that refuses the first refuses this
well-formed file, so RFC 4180 decides.

**Regression.** An independent model tester of this fix found that `Golf,  Polo 2004` counted as a right-aligned
amount, which refused a valid file. An amount now has no lowercase letter. Test:
`two_spaces_before_prose_are_no_padding`.

That rule was too wide: another tester joined 502 rows beside `Fr. 12.50`. Text now counts as prose only if it has
three lowercase letters in a row, and does not end in two decimals. Test:
`right_aligned_amounts_with_a_lowercase_currency_do_not_hide_joined_rows`.

**Cost.** A valid multi-line cell whose lines look like rows with right-aligned amounts is refused. Speed was not measured.
