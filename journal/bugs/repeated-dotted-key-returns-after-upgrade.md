# A repeated dotted key returns after 0.2.0 removed it with its object (partly open)

**Found by** the seeded model of histories that begin in cluster version 2.

**Symptom.** Cluster version 2 stores the object `price` at version 1, `price.net` at 2 and `"price": null` at 3. A repeat of the second write stores `price.net` beside the `null`. The same held beside an array without that path, where 0.2.0 fails the task. An independent model tester then showed that a newer filter which matches the restored key deleted the document.

**Cause.** The stored state is that of a flat table whose `price` was never an object, and whose late column must apply. The test asserts that both histories leave equal documents and versions.

**Fix.** `list_ambiguous_keys` finds the dotted keys of a write that were absent at its version, have a newer parent, and precede a write of cluster version 2. The task fails with `invalid_document_version` if a newer filter that reads one would delete the document, or if a `PUT` would store one beside an array of cluster version 2.

**Tests.** `a_repeated_update_deletes_no_document_of_version_2`, `a_repeated_dotted_key_is_not_stored_beside_an_array_of_version_2`, and the model `a_repeat_deletes_no_field_of_a_history_that_begins_in_version_2`. Two tests had demanded success where the result is unknown:

- The first now asserts that both histories leave equal states, and that the task fails and changes nothing.
- `an_outdated_write_changes_no_newer_value_of_a_history_that_begins_in_version_2` accepted the key beside the array. It now forbids that key, and allows a failure only for such a write.

**Cost.** A late column of a flat table also fails in those two cases. No format changes.

**Open.** Beside `null` or another scalar the key still returns, as in 0.2.0, and a filter that arrives afterward reads it. Skipping or failing the write would lose or refuse the late columns of flat tables, which 0.2.0 stores (`a_late_column_of_a_flat_table_applies_below_a_parent_of_version_2`). `null` is no evidence of an object, because an empty cell is also `null`. Another field with the row's version is no evidence of a repeat, because an export can gain a column without new versions. Expected to fail: `a_repeated_dotted_key_stays_removed_with_its_object_of_version_2`.
