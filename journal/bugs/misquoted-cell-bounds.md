# Lines of a quoted cell became rows

**Found** by an independent model tester of supplier files. With `--skip-invalid`, inner lines of a cell
were stored as documents: in valid files, in truncated files, and in files without doubled quotes.

**Cause.** A row that the check for joined rows refused was skipped by one line, so reading resumed
inside its cell. Four earlier fixes had each added a weighing of evidence to `quote_errors.rs`.

**Fix.** A refused row with closed quotes keeps its RFC 4180 extent. `quote_scan.rs` reads quotes as
nested, with one ambiguity: a quote after a digit may be an inch mark. The records from one that may
leave a cell open to the last that may close it are one invalid row.

**Measured** with the tester's generator, as wrongly stored files of 600: valid 8 to 0, truncated 10 to
0, always quoted without doubling 76 to 0, quoted only where needed 74 to 0. The first attempt left 3
of the last kind, in which `1/2""` and a later `1/2"` form one valid record. Such a record is invalid
if the file violates RFC 4180 elsewhere.

**Test.** `quoted_cells.rs` generates all three kinds of file from seeds.

**Cost.** More lines are rejected: an inch mark no longer ends the doubt, and up to 20 final rows after
`"1/2""` may be a truncated cell. Each record is scanned twice; not measured.

## Cells whose lines are all valid rows

Model testers of these fixes found that an upload split such a cell, and that `import` split one with
over 20 lines or with a first line such as `K1,"Disc 15",front`.

**Cause.** Only `import` looked for an unmatched quote. Its limit counted lines that are no rows, and it
had an exception for `"Pad, size 10",5` before `Type A"`.

**Fix.** From cluster version 3, uploads and `import` share one check (`unmatched_quotes.rs`): an unquoted
cell that ends in an unmatched quote, which is no inch mark, is refused within 20 rows below a quoted
cell of its column that may end in an inch mark. In `import`, the limit counts only complete rows, and
two short rows that complete each other are joined within 32,767 bytes.

**Tests.** `an_upload_refuses_a_misquoted_cell_whose_lines_are_all_valid_rows`,
`no_line_of_a_misquoted_cell_between_two_complete_rows_becomes_a_row`,
`no_line_of_a_long_cell_between_two_inch_marks_becomes_a_row`,
`an_inch_mark_or_a_pair_of_quotes_does_not_reopen_a_cell_of_the_last_column`.

**Cost.** `A,5,"Pad, size 10"⏎B,5,Nut⏎C,5,Type A"` is refused, although 0.2.0 loads it. A writer that does
not double quotes produces these same bytes for three rows and for one row with a three-line cell, so
any rule that loads the first splits the second. Uploads read each quoted cell once more; not measured.

**No rule decides the rest.** If the last line ends in a digit, as in `C,5,Pipe 3/4"`, the same bytes are
an ordinary file with an inch mark, and load as rows. So do valid rows whose unmatched quote is more
than 20 rows away. That limit is a choice between the two readings.

**Tried.** A limit of 32,767 bytes for every case. One mistyped quote or one short row then refuses a
whole catalog, also with `--skip-invalid`
(`a_quoted_cell_that_ends_in_a_digit_does_not_join_valid_rows`).

**Open.** `a_misquoted_cell_of_over_20_valid_rows_is_refused` is expected to fail. So is
`a_pair_of_quotes_after_a_digit_does_not_reopen_a_cell`: the first quote of `Kit M8"Pro"` reads as an
inch mark, so its last is unmatched. 0.2.0 loads that file.

**No rule decides these two.** A writer that quotes cells without doubling their quotes gave equal bytes for both
readings of each case. `A,"Pad, size 10"⏎B,Kit M8"Pro"` is two rows, or one whose cell ends in `Kit M8"Pro`. Catalogs have
that form in `Hose 1/2"BSP`, so loading the file can store a line of a cell as a part. Likewise, `K1,"Disc, 15",front`,
20 valid rows and `Golf,Polo",Ate` are 22 rows or one.

**Closed** in release 0.4.0: see [csv-readings.md](../csv-readings.md).
