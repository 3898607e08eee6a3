# A damaged dump was imported

**Found** by an independent tester of the clients and of supplier files. One flipped bit changed
prices, and the import exited with 0.

**Cause.** The tar reader stops at the end marker of the archive, before the gzip checksum.

**Fix.** The stream is read to its end before anything is imported. Workbooks had the same fault,
and each of their parts is now read to its end too.

**Test.** `a_dump_with_a_wrong_checksum_is_refused`, `a_workbook_with_a_wrong_checksum_is_refused`.

**Cost.** A workbook is decompressed once more. Not measured.
