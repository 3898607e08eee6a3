# A workbook with only a header got an obscure error

**Found** by an independent model tester of supplier files. A workbook without rows got "The request
body is empty", whereas the same CSV file imported 0 documents.

**Cause.** The rows of a workbook or a mapped file are encoded again, and no rows gave no bytes.

**Fix.** A file without rows is sent with its header.

**Test.** `a_header_without_rows_imports_nothing_in_any_format`.

**Cost.** Not measured.
