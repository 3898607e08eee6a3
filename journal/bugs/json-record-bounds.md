# Faulty JSON records had wrong bounds

**Found** by an independent model tester of supplier files. With `--skip-invalid`, two inch marks
made 8,996 lines one invalid row. After an extra brace, the first half of a line replaced its
document.

**Cause.** Matching braces outside strings gave the bounds, even for an invalid record.

**Fix.** An invalid NDJSON record ends where a string runs into the next line's object, and includes
text after its closing brace. Such a string in an array refuses the file.

**Test.** `an_unpaired_json_quote_does_not_join_records`,
`no_part_of_an_invalid_ndjson_record_becomes_a_row`,
`an_unpaired_quote_does_not_skip_the_valid_elements_of_an_array`.

**Cost.** The import scans records with nested objects once more. Not measured.

**Several objects in a line.** Of `{"id":1},{"id":"y"}],"price":3}`, the first object was still stored. A
record with unbalanced bounds now includes the earlier objects of its line
(`no_object_before_trailing_text_in_an_ndjson_line_becomes_a_row`).
