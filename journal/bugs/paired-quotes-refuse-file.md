# `Type-"A"` made `import` refuse a valid file

**Found** by a comparison with 0.2.0 on generated catalogs. `import` refused 147 of 800 files with quotes
in unquoted cells, which uploads and 0.2.0 load.

**Cause.** Only a quote between a space and a word opened a pair. The last quote of `Type-"A"` or
`Kit " Pro "` was therefore unmatched, and reopened an earlier quoted cell.

**Fix.** Any inner quote that closes nothing and is no inch mark can open a pair. All 800 files load.

**Test.** `an_inch_mark_or_a_pair_of_quotes_does_not_reopen_a_cell_of_the_last_column`.

**Cost.** A misquoted cell of valid rows whose last line has the form of such a cell is read as rows.
