# After `restore`, deleted tasks returned or lost their idempotency keys

**Found.** An independent tester of the operator's tools deleted tasks after a generation. One was
listed again, and the retry of another reverted a later price.

**Cause.** A task deletion acts at registration and had nothing to replay. A key was restored only
from the task's record in the history.

**Fix.** The replay record of a deletion holds the deleted uids. The archive holds the summary of a
deleted task, and for older archives it is derived from the operation.

**Tried.** Replaying the deletion's filter was rejected, because restored tasks are unfinished and
have new batch uids.

**Test.** `restore_repeats_task_deletions_and_keeps_the_keys_of_deleted_tasks`.

**Cost.** A compressed bitmap for each retained deletion. Not measured.
