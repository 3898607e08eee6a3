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

**Open.** An HTTP upload accepts a quote in an unquoted cell, as released. A misquoted cell whose lines
all read as valid rows is therefore split there.
So is a cell of more than 20 lines whose first and last lines both end in a digit and a quote. Joining
at any distance would refuse long files for two unrelated inch marks.

**Follow-up.** Another independent model tester found that `"Pad, size 10",5` was joined with a later
complete row with `Type A"`, or with `3/4"` after a short row. Such rows stay separate, as released
(`a_quote_in_a_complete_row_does_not_reopen_a_closed_cell`). The cost is that a misquoted cell with the
same first and last lines is split. In the last column no cell follows the quote, and the rows are still
joined and rejected. Both have an expected failure. The generated tests now also bound rejections.
