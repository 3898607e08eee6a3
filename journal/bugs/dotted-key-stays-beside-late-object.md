# A dotted key stayed beside a late object

**Found by** the model `the_late_rows_of_one_payload_give_the_result_of_version_order`, in seed 25367.

**How it showed.** `p.a` was an array, then a scalar that arrived late and was not logged, and then `p.a.b` followed. An object `p` older than all of them absorbed `p.a`, but `p.a.b` stayed at the top level.

**Cause.** During a replay, a key below an array stays flat if an unlogged write may have replaced that array. The rule ignored that the array had moved into an object.

**Fix.** The rule applies only while that parent is at the top level. Otherwise the task fails with `invalid_document_version`, like any write that makes a newer key lead through an array.

**Test.** `a_late_object_leaves_no_dotted_key_beside_it_after_an_unlogged_scalar`.

**Cost.** That late object is refused.

**Other results of 30 times the default seed count.** Two models stop at a failed task that they do not expect, with and without these fixes. `an_outdated_write_changes_no_newer_value_of_a_history_that_begins_in_version_2` repeats a row in seed 20101 whose key then leads through an array. `no_late_task_fails_while_no_document_changes_its_supplier` meets the documented refusal of a feed below a filter that has removed a later `PUT`.
