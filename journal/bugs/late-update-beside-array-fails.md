# A late update failed if a newer dotted key was stored beside an array

**Found by** an independent tester of the fixes to versions.

**Symptom.** After a `POST` of the array `images` and `images.count` at version 1 and `images.count` at 5, a `PUT` of either key at 3 failed with `invalid_document_update`.

**Cause.** The late update removed the newer key and repeated it as a new one, which leads through the array.

**Fix.** A key beside an array stays if the update sets no parent, or only arrays that lack its path. A late array that has the path still fails, as the newer write would in version order.

**Test.** `dotted_keys::a_late_update_keeps_a_newer_dotted_key_beside_an_array`.

**Cost.** A late array is read once per key beside it. Not measured.
