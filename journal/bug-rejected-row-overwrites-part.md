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
