# A repeated dotted key failed below a newer array

**Found by** an independent tester of the fixes to versions.

**Symptom.** `fits.make` at version 1, repeated after `"fits": [{"make": "Ford"}]` at 5, failed with `invalid_document_update`.

**Cause.** The array had removed the key, and the path through the array was rejected before versions were compared.

**Fix.** The key is outdated if the newer array removes it. The check for case no longer rejects arrays.

**Tests.** `dotted_keys::a_repeated_dotted_key_below_a_newer_array_is_outdated`.

**Second fix.** The task still failed if the newest array lacked the path, and a key outlasted an array that arrived after a newer `null`. Replaced arrays now keep their paths in [the undo log](../dotted-key-undo-log.md): `a_repeated_dotted_key_below_a_newer_array_without_its_path_is_outdated` and `a_late_array_below_null_removes_an_older_dotted_key`.

**Cost.** One more lookup for each dotted key of an update. Not measured.
