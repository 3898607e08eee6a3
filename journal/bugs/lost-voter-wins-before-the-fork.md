# A fork test failed when the lost voter won the election

`copied_batches_are_discarded_without_a_new_task` failed once in CI, late enough to suggest its timeout of 120 s. Its message
was not kept, and 160 repetitions on a busy machine passed.

`cluster trust-disk` returns before an election. The variants without a new task then started the lost voter at once. That
voter has the longest log, so if it campaigns first it becomes the leader, no task is lost, and no node reports a fork.
That is the better outcome for a user, and the test waited for a fork.

Pausing the trusted voter for 4 s at that point failed the test in 4 of 4 runs. The one message that was read is the timeout
while waiting for `forkedHistory`. The test now waits until the trusted voter is fresh, and with the same pause passed in 3 of 3.
That this race was the failure in CI is an inference.
