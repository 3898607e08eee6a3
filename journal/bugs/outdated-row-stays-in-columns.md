# Filters matched the value of a row that was skipped as outdated

**Found by** the model of `tests/engine/equivalence.rs`, once, at seed 442.

**Symptom.** With `versionAttribute`, `price = 2` returned a document whose price was 3, and `price = 3` did not.

**Cause.** A prepared row had put its price into the column overlay. A newer write made the row outdated, so a rebase replaced its patch and moved the document to a new segment. Another write to the document caused a second rebase, which restored the old ordinal. The replaced patch no longer showed that the overlay had the price.

**Fix.** A rebase also moves the document of a row whose ordinal has a patch and is deleted in the prepared segment (`find_stale_overlay_entries`). A first attempt also moved documents without a row. A later rebase did not find those, and the model showed them twice.

**Test.** `floors::an_outdated_row_leaves_no_value_in_the_columns_after_two_rebases`.

**Cost.** A patched document whose prepared rewrite is reverted also moves to a new segment.
