# Two late writes are refused that the manual accepts (open)

**Found by** the replay model of `tests/engine/equivalence.rs`, at seeds 38 and 40. An independent reviewer had shown that it accepted more refusals than the table "Writes that are too late" lists, and did not count them.

**Symptom.** With `versionAttribute`, a task fails with `invalid_document_version` and changes nothing.

| The late write | Cause | Expected-failure test in `floors.rs` |
| --- | --- | --- |
| Makes a newer filter match, and a write with the filter's version does not change that match | The index does not keep which of the two arrived first, and so whether the fields of that write remain | `a_late_write_applies_below_a_tie_that_does_not_decide_the_match` |
| Is a `POST` that changes the value by which a newer filter deleted the document, and another field, set after the filter's version, became filterable later | The gap in the history of that field counts as a possible write between the `POST` and the filter | `a_late_replacement_applies_below_a_filter_after_another_field_became_filterable` |

**Fix.** None, and none was tried. **Cost.** None.

## What the model accepts

`refusals.rs` has one condition for each row of the table that the generator reaches, and one for each case above. A condition must hold for the document and the cause in the error, and the filter must match a value that the document has had, or one that was not recorded. The error of a task's own filter names no document, so any stored document that the task does not name may justify it.

The conditions permit a refusal and do not require it. Each default seed therefore has an upper bound, which is its present count: 18 in total, of 6,000 tasks.
