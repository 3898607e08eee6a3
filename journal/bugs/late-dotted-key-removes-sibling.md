# A late dotted key removed a key that a `POST` had stored beside its object

**Found by** an independent tester of the fixes to versions.

**Symptom.** After `POST {"price": {"net": 90}, "price.sale": 80}` at version 4 and `"price": null` at 6, `price.net` at 5 removed `price.sale`. A late `price.net` also moved a newer `price.sale` into the object.

**Cause.** A late write removed every dotted key below the end of the replaced object, and repeated every newer dotted key as if it were new.

**Fix.** An update that sets no object removes only the keys that it adds. One that sets no parent leaves a key beside an object where it is.

**Tests.** `dotted_keys::a_late_dotted_key_keeps_the_keys_that_a_replacement_stored_beside_its_object`.

**Second fix.** If that `POST` itself arrived after the `null`, `price.net` outlasted the `null`: `a_late_replacement_with_a_key_beside_its_object_removes_a_newer_dotted_key`. Both cases now follow from [the undo log](../dotted-key-undo-log.md).

**Cost.** A late update reads the stored keys once more. Not measured.
