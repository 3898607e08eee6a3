# A corrected row of the rejects file got other values

**Found** by an independent tester of the clients and of supplier files. `Ölpumpe` at 1049 came back
as `Ã–lpumpe` at 1.049.

**Cause.** The file was UTF-8 without a byte order mark whatever `--encoding` was, invalid bytes
were replaced, and the rows that proved the decimal mark were not in it.

**Fix.** A decoded file gets a byte order mark, and an undecoded one keeps its bytes. Ambiguous
numbers are written with one possible value. If such a number is in a row without the right cell
count, and would be misread, the import is refused.

**Test.** `a_corrected_row_has_the_values_of_the_original_file`.

**Cost.** A decimal such as `1,049` gains a trailing zero.

**Follow-up.** An independent model tester of these fixes found that only CSV got the byte order
mark, and that the rejects of a JSON array were no array. Both are fixed
(`a_corrected_json_rejects_file_is_imported_with_the_same_options`).
