# A `PUT` that created a document gave one path two values

**Found by** an independent model tester of the API.

**Symptom.** Without `versionAttribute`, the row `{"id": 1, "price": {"net": 10}, "price.net": 20}` was stored as it is if the id was new. Over a stored document it gave the one value 20, which the manual promises for both.

**Cause.** Only an index with histories merged such a row into an empty document.

**Fix.** Every index does so from cluster version 3.

**Test.** `floors::a_dotted_key_changes_the_object_of_a_new_document_without_versions`.

**Cost.** A `PUT` reads the keys of each new document once more, and during cluster version 2 it does so while it is applied. The time was not measured. The first fix merged too many rows: see [bugs/new-document-merges-flat-columns.md](new-document-merges-flat-columns.md).
