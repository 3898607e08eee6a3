# A late filter ignored the documents that a newer filter had deleted

**Found by** the seeded models of `versionAttribute`, which excused it as a known issue.

**Symptom.** A filter at version 4 deletes a part, and then one at version 2 arrives that matches it too. In version order, a `PUT` at version 3 creates a document that the newer filter does not match. The index left the id deleted, whether the `PUT` arrived first or last, and every task succeeded.

**Cause.** A filter read only stored documents, and a floor kept only a hash of the values that had matched.

**Fix.** The floor keeps the filterable and sortable fields of the removed document with their history (`versioning/removed_document.rs`). A late filter, feed or write runs on that copy through the code for stored documents (`update/version_order/below_floor.rs`).

| In the copy | Result |
| --- | --- |
| The newer filter reads the same values | The floor stays |
| Nothing is left for the newer filter | The floor falls to the older deletion, and a later `PUT` between the two applies |
| An update is left | The task fails, because the content of that update is gone |
| The late filter reads a value that is not kept | The floor records a possible deletion. Only an update above it fails a task |

**Not built.** Restoring the update needs the whole content of deleted documents, without expiry. With only the matched values, a feed of `supplier = south` would fail because `discontinued = true` had deleted a part of another supplier.

**A mistake.** The first implementation recognized a deletion in the copy by its new floor, and missed one with the version of the last `POST`. The model with equal versions found it.

**Tests.** `floors::a_late_filter_restores_the_update_that_a_newer_filter_removed`, `floors::a_late_update_applies_between_two_filters_that_arrived_in_reverse_order` and `late_deletions.rs`. Both models now require equal documents. `no_late_task_fails_while_no_document_changes_its_supplier` accepts the new refusal only where the reference shows that the task restores a document that it does not name.

**Cost.** Each floor of a versioned filter grows by those values, on disk and in the memory of its task. A feed or filter that is not newer than every such floor scans the floor table while it is applied. Neither was measured. The encodings of stamps and floors change within cluster version 3.

## The error of a selection depended on the segments

**Found by** reading the code. A feed or filter that failed on several stored documents named the first in segment order, which can differ between replicas. It now reports the lowest message, after reading all selected documents. The test is `late_deletions::the_error_of_a_selection_does_not_depend_on_the_order_of_its_documents`.
