# An undo that ran with an API key repeated tasks twice

**Found by.** An independent model tester of the backup tools.

**How it showed.** Its node crashed while it repeated tasks, and the retry timed out. The command
exited 0, and a part had lost its name and price.

**Cause.** Two fixes met. Idempotency keys were scoped by API key, and the command began to repeat
tasks itself. Its keys were then not those of the node's attempts.

**Fix.** A repeated task is always in the key space of the master key. Its route needs
`cluster.update`.

**Test.** `idempotency::a_task_that_an_undo_repeats_has_one_idempotency_key_for_all_api_keys`.

**Cost.** Revoking the key does not stop a repeated task whose body has already arrived.
