# A `PUT` that created a document failed or reordered its columns

**Found by** an independent tester of the fixes to versions.

**Symptom.** Without `versionAttribute`, a row with the array `images` and `images.count` failed for a new id. A row with `price` and `price.currency` moved all dotted keys to the end.

**Cause.** The fix of `bugs/new-document-keeps-two-values.md` merged each row with a key and its parent into `{}`.

**Fix.** Without versions, only a dotted key whose path an object of the row also has is merged, and the other keys keep their positions. With versions, a parent that is neither an object nor an array causes no merge.

**Tests.** `dotted_keys::a_new_document_without_versions_merges_only_duplicate_paths`, `a_new_document_with_versions_keeps_the_order_of_flat_columns`.

**Cost.** With versions, a dotted key beside an array of its own row still fails for a new id, as it would after an older write.
