# `import --update` replaced arrays and objects with text

**Found** by an independent model tester of supplier files. The cell `a, c` replaced a stored array,
without a message.

**Cause.** Arrays and objects counted as values without a type, so the column stayed text.

**Fix.** The row is invalid unless the header or `--map` gives the column a type. Splitting the cell
was not tried, because its separator is unknown.

**Test.** `a_cell_replaces_an_array_or_an_object_only_with_a_type`.

**Cost.** An update also reads the stored values of the number columns of a workbook. Not measured.
