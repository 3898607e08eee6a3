# Two late writes were refused that the manual accepts

**Found by** the replay model of `tests/engine/equivalence.rs`, at seeds 38 and 40. An independent reviewer had shown that it accepted more refusals than the table "Writes that are too late" lists, and did not count them.

**Symptom.** With `versionAttribute`, a task fails with `invalid_document_version` and changes nothing.

| The late write | Cause | Test in `floors.rs` |
| --- | --- | --- |
| Makes a newer filter match, and a write with the filter's version does not change that match | The index does not keep which of the two arrived first, and so whether the fields of that write remain | `a_late_write_applies_below_a_tie_that_does_not_decide_the_match` |
| Is a `POST` that changes the value by which a newer filter deleted the document, and another field, set after the filter's version, became filterable later | The gap in the history of that field counts as a possible write between the `POST` and the filter | `a_late_replacement_applies_below_a_filter_after_another_field_became_filterable` |

**Fix of the tie.** Tasks with a filter are numbered in arrival order. An update that arrives after a filter with its own version records that number, and the rows of a filtered feed have the number of their feed (`update/version_order/ties.rs`). A filter that arrived first deletes just below its version. One that arrived between two writes still fails the late task if it may match, now also if it matches only the state between them, which gave a wrong result. So does a filter whose time was ahead of the clock, because a write without a version can take that time and records nothing.

The first implementation could repeat the deletion just below a version forever. The default seeds passed, and 1,500 showed it.

**Fix of the gap.** A write in the gap has been overwritten, so the filter removed nothing of it. It no longer blocks the `POST`, and the gap extends down to the new floor.

**Tests.** The two above, the tie tests in `late_deletions.rs`, and `version_order::delayed_writes_with_equal_versions_give_the_result_of_version_order`.

**Cost.** Two numbers for each recorded filter version, and up to eight ties in a stamp. A prepared `PUT` without a filter is prepared again if a filter with its version is applied first. The time was not measured.

## What the model accepts

`refusals.rs` has one condition for each row of the table that the generator reaches. A condition must hold for the document and the cause in the error, and the filter must match a value that the document has had, or one that was not recorded. The error of a task's own filter names no document, so any stored document that the task does not name may justify it.

The conditions permit a refusal and do not require it. Each default seed therefore has an upper bound, 18 in total, of 6,000 tasks.
