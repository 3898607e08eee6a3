# A line inside a quoted cell overwrote another part

**Found** by an independent tester of the clients and of supplier files. With `--skip-invalid`, the
list of contents in the description of a kit replaced the name and brand of a part.

**Cause.** After a quoting error the reader skipped one line, and resumed inside the cell. NDJSON
had the same fault for objects that span lines.

**Fix.** An invalid row that may leave a cell open extends to the next unmatched closing quote. An
invalid NDJSON record includes its indented and closing lines.

**Tried.** The first version missed a closing quote alone on its line, which the parser reads as an
opening one.

**Test.** `no_line_inside_a_misquoted_cell_becomes_a_row`,
`no_object_inside_an_invalid_ndjson_record_becomes_a_row`.

**Cost.** Valid rows between a stray quote and a later inch mark go to the rejects file.

**Follow-up.** An independent model tester of these fixes found two faults. A cell that ends in an
inch mark, `3/4""`, was not seen to close, because only an odd run of quotes counted. Any run now
does.

The other was a regression: any quoted cell that ends in a digit, such as `"Bolt, M8"`, stayed
possibly open, so a stray quote 1,000 lines later made every row between invalid. The two lines must
now form a row with the header's cell count, and one of them must be faulty or continue like prose.
Weak evidence reaches 20 rows (`a_quoted_cell_that_ends_in_a_digit_does_not_join_valid_rows`).

**Truncated cell.** A cell without a closing quote equals a stray quote before valid rows, and was
read as one. It now extends to the end of the file, so its lines go to the rejects file, or the file is
refused if more than 10 of them read as rows (`no_line_inside_a_truncated_cell_becomes_a_row`, which
cuts a cell at every byte). A later quoted cell, more rows than a spreadsheet cell can hold, or a
complete row such as `A0,"Premium" pads,Ate` shows that it is no truncation
(`a_faulty_quote_that_is_no_truncation_rejects_only_its_row`). Cost: a stray quote in the last 32 KB
of a file without other quotes must be corrected, even with `--skip-invalid`.
