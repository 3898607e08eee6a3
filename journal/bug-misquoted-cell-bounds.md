# Lines of a quoted cell became rows

**Found** by an independent model tester of supplier files. With `--skip-invalid`, inner lines of a cell
were stored as documents: in valid files, in truncated files, and in files without doubled quotes.

**Cause.** A row that the check for joined rows refused was skipped by one line, so reading resumed
inside its cell. Four earlier fixes had each added a weighing of evidence to `quote_errors.rs`.

**Fix.** A refused row with closed quotes keeps its RFC 4180 extent. `quote_scan.rs` reads quotes as
nested, with one ambiguity: a quote after a digit may be an inch mark. The records from one that may
leave a cell open to the last that may close it are one invalid row.

**Test.** `quoted_cells.rs` generates all three kinds of file from seeds.

**Cost.** More lines are rejected: an inch mark no longer ends the doubt, and up to 20 final rows after
`"1/2""` may be a truncated cell. Each record is scanned twice; not measured.

**Open.** An HTTP upload accepts a quote in an unquoted cell, as released. A misquoted cell whose lines
all read as valid rows is therefore split there.
