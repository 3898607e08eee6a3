# The check for erased attributes missed empty and nested values

**Found** by an independent tester of the clients and of supplier files. A price list with the full
header, or with one field of an object, erased 3 of 4 values without a refusal.

**Cause.** The check counted absent top-level keys, in a sample of the rows.

**Fix.** It compares the paths of all non-empty values, in every row. Top-level attributes and
nested values are counted separately.

**Tried.** Counting only nested values was not built: an object with 100 prices would hide the loss
of the name and the brand.

**Test.** `empty_and_nested_values_count_as_erased`, `the_check_for_erased_values_reads_every_row`.

**Cost.** An import without `--update` or `--replace` reads every document that it replaces. Not
measured.
