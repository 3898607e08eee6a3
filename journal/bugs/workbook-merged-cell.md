# A merged cell applied only to its first row

**Found** by an independent tester of the clients and of supplier files. Two of three parts under
one merged price kept their old price.

**Cause.** Merged ranges were not read.

**Fix.** Each row of a range gets its value. A cell merged over several named columns makes its row
invalid, because it is usually a heading.

**Test.** `a_merged_cell_applies_to_each_of_its_rows`.

**Cost.** One more pass over the sheet. Not measured.
