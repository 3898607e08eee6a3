# One faulty quote rejected 500 valid rows

**Found** by an independent model tester of supplier files. With `"Hose, size 10"` in line 2 and
`"Monitor 27", black"` in line 503, `--skip-invalid` imported 1 of 502 rows and succeeded.

**Cause.** An unmatched quote closed an earlier doubtful cell at any distance, even if its own line
explained it. Nothing limited the rows that a misquoted cell could enclose.

**Fix.** A quote that can close a cell of its own line does, and a long run of valid rows is no cell.
If invalid records enclose more than 10 lines that read as rows, the file is refused with both lines.

**Tried.** Two earlier fixes only weighed the evidence, and each left a file that it misjudged.

**Test.** `a_faulty_quote_does_not_reject_many_valid_rows`.

**Cost.** Such a file must be corrected before any row is imported. Rows with line breaks are parsed
once more. Not measured.

**Follow-up.** Another model tester found that `P1,"Pro" kit,1` counted as open, so a later inch mark
refused the file. A record that is a complete row is no longer closed by one whose quote has an
explanation in its own line (`complete_rows_with_faulty_quotes_are_not_joined`).
[One rule](misquoted-cell-bounds.md) has since replaced these cases.
