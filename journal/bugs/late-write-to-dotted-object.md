# A late write to an object with a dotted key was skipped

**Found by** reading the code.

**Symptom.** After `"eu.price": {}` at version 1 and `eu.price.net` at 4, `eu.price.sale` at 3 succeeded and stored nothing.

**Cause.** Only objects whose keys have no dot recorded their dotted writes, so the whole field counted as newer.

**Fix and cost.** See [the undo log](../dotted-key-undo-log.md).

**Test.** `dotted_keys::late_writes_reach_an_object_whose_key_has_a_dot`.
