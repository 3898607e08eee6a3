# Ctrl-C on `restore-index` swapped in an empty index

**Found.** An independent tester of the operator's tools interrupted the command while its swap
waited for an upload. The live index lost 1,000 of 1,000 parts and its settings.

**Cause.** The command deleted its copy, and the node continued the abandoned request. Repeating the
upload created the copy anew, and the node swapped that in. Any other task on the copy, or a
canceled repetition, went unnoticed in the same way.

**Fix.** Before the swap the node waits for every repeated task, and checks that each has succeeded
and that no other task names the copy. A deletion after that check fails the swap. The command
checks its own upload likewise. A missing index is now restored by a rename, so no empty index is
created first.

**Tried.** Dropping the request when its client disconnects was rejected: a proxy can keep the
connection open, and it would not cover other clients' tasks.

**Test.** `interrupted_undo_leaves_the_damaged_or_the_restored_index`,
`copy_that_another_task_has_changed_is_not_swapped_in`. On 60ca6d0 the second fails already at its
new request field.

**Cost.** Writes to the index also wait while the last repeated tasks are applied, still for at most
10 s at a time. Not measured. The command of this release needs nodes of this release.
