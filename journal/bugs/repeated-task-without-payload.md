# A repeated task without its payload stopped every index

**Found by.** An independent model tester of the backup tools.

**How it showed.** `/cluster/restore-task` accepted a write with `hasPayload: false`. No later task
was applied until `fail-task`.

**Cause.** The route trusted the field, and the applier retries a missing payload like an I/O error.

**Fix.** The field must agree with the operation.

**Test.** `idempotency::a_repeated_task_without_its_payload_is_refused`.

**Cost.** None.
