# Webhooks and task streams skipped deleted and pruned tasks

**Found by** an independent model tester of the connectors. The pruned tasks and the stream were read from the code.

**How it showed.** A receiver that answered in 300 ms never got the tasks that a routine `DELETE /tasks` removed first. Nothing told it.

**Cause.** Both read the task history from a position, and took whatever was still there.

**Fix.** A deleted task that a webhook lacks moves to a replicated table until every webhook has it, from cluster version 5. That table
holds 65,536 tasks. Uids are consecutive, so a request counts the tasks that are gone in `Lockstep-Missed-Tasks`, and a stream ends at
the first gap. That replaces the stream's estimate from the history's length.

Refusing to delete undelivered tasks was rejected: positions are logged once a second, so a cleanup would always leave some.

**Tests.** `receiver_gets_the_tasks_that_a_client_has_deleted`, `receiver_is_told_how_many_tasks_were_pruned` and
`stream_ends_instead_of_skipping_a_pruned_task`. Its first form tried to fill the socket with large `details`, and passed without the fix.

**Cost.** A deletion decodes up to 65,536 tasks in the state machine if a receiver is that far behind. That was not timed.
