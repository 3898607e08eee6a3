# `restore-index` was subject to the limits of an ordinary upload

**Found by** an independent model tester of the operator's tools.

**Symptom.** With `--max-payload-bytes 10000000`, the undo of a 17 MB index ended with 413. A document
that two updates had grown to 80,000 nested fields ended it with 400.

**Cause.** The command sent parts of 32 MiB to the public documents route. That route also limits a
document's field count and path expansion, which an update of top-level fields does not check again.

**Fix.** `/cluster/restore-documents` accepts 64 MiB, which holds a part and its last document. From
cluster version 3 it logs the format `StoredNdjson`, to which those two limits do not apply. An older
cluster still refuses such a document, because its nodes would fail the task.

**Rejected.** Refusing the update would not help documents that are already stored. Splitting a
document into updates would turn its dotted keys into paths.

**Test.** `undo_restores_documents_that_one_upload_would_be_refused`.

**Cost.** One internal route and one variant in the log.
