# A queued duplicate got 500 although its original was registered

**Found by** an independent model tester of clients' histories, during a leadership transfer.

**Cause.** A request joins another with its `Idempotency-Key` only once that one is listed, so two concurrent ones can
both have an entry. The second could fail its inversion check, even against the first one's task. The leader looked
up the key again after refusing an unlisted write, but not after closing a queued one.

**Fix.** It looks up the key in both cases, and answers with the task.

**Test.** `queued_duplicate_gets_the_task_of_a_concurrent_request_with_its_key`.

**Cost.** One lookup for each closed write with a key.
