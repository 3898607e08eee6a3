# The workbook id `03.00` was refused

**Found** by an independent model tester of supplier files.

**Cause.** The id 3 under `00.00` went through the check for numbers that a CSV export has reformatted.

**Fix.** `import` skips that check for an id that a mask has padded, and sends such rows as NDJSON. In a
CSV file the id is still refused, because the file does not tell a mask from a number format.

**Test.** `an_integer_id_has_only_the_decimals_of_a_mask`.

**Cost.** A rejects file is CSV, so such a row must be corrected in the workbook.
