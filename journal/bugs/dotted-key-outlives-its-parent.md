# A dotted key outlived the replacement of its parent

**Found by** an independent model tester of the API.

**Symptom.** `price.sale`, set while `price` was absent or `null`, still matched after a `PUT` of `"price": {"net": 20}`. With `versionAttribute`, it stayed or vanished by arrival order. A late `price.net` also came back after `"price": null` had replaced the object that it belonged to.

**Cause.** Such a key is stored flat. Only an object that had the same path removed it, and only at the top level. Nothing recorded that a field had been an object.

**Fix.** From cluster version 3, at every level:

- An object removes all dotted keys below it.
- An array removes those whose paths it has, unless its row also has a dotted key below it.
- A row's dotted key with an object applies before the keys below it.

A late write is ordered by [the undo log](../dotted-key-undo-log.md).

**Rejected.** `null` does not remove a flat `price.sale`, although the tester's first case asks for that. An empty `price` cell is also `null`, and would erase the column `price.currency`. Creating the absent parent has the same effect, and would split `Art.Nr.`.

**First attempt.** A record of the last replaced top-level object missed nested objects and equal versions: `dotted_keys::a_late_dotted_key_is_removed_with_its_nested_object` and `a_late_object_removes_a_dotted_key_that_ties_with_null`.

**Tests.** `dotted_keys.rs`. `a_late_value_between_an_object_and_a_dotted_key_loses_nothing` allows the measured refusals and no more: 26 of 288 tasks, or 21 if the field is filterable. One row of `writes::a_dotted_key_updates_the_nested_value` expected the stale key. The update in `an_update_that_would_remove_a_nested_primary_key_fails` now keeps its primary key, so the test uses one that removes it.

**Cost.** Four versions for each field whose object was replaced. During cluster version 2, a `PUT` with dotted keys, or with objects or arrays for an index that has dotted keys, is resolved while it is applied. Not measured.
