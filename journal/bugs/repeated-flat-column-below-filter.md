# A repeated column of a flat table failed below a filter that had deleted the part

**Found by** a developer's model that repeats random histories of objects, dotted keys and filters.

**How it showed.** A flat table has the columns `price` and `price.net`, and a filter on `price.net` deletes a part. A repeated update of only one of the two columns failed with `invalid_document_version`.

**Cause.** The floor has one hash of all members that overlap the filter's path. The hash of a row with some of them differs, although the row changes nothing.

**Fix.** If the hashes differ, the write is applied to a copy of the removed document. It counts as outdated if the filter then reads the same known state.

**Test.** `a_repeated_column_of_a_flat_table_succeeds_below_a_filter_that_deleted_it`. Of 3,000 random histories, 17 instead of 44 have a refused repeat.

**Cost.** One more evaluation of a write that failed before.
