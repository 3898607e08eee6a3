# A repeated import denies its applied task

**Found by** an independent model tester of imports and SDKs.

**How it showed.** After a lost 202 and a write of another client, the advised repeat with `--idempotency-key` says "nothing was imported" or gets 422, although the task succeeded. An import without the key then reverts later prices.

**Cause.** The checks and the body depend on the stored documents, and come before the cluster sees the key.

**Fix.** A failed import with `--idempotency-key` asks for the key's task, through `GET /tasks?idempotencyKey=`. If that task is of the same file and options, the command reports it. Otherwise the error names the task and its status.
A hash of the file and the options begins each generated key. Under the user's own key it is the task's `customMetadata`. An API key with exclusions cannot read that, and so gets the error that names the task.

**Test.** `a_repetition_reports_its_task_whatever_the_index_holds_by_then`.

**Cost.** One BLAKE3 hash of the file.

**Rejected.** Reporting any task of the key would call a different file imported. Appending the hash to the key would import a changed file a second time.
