# A damaged file failed a restore without advice, although the backup had every task

**Found.** An independent model tester of the backup commands changed one byte of an archived payload, and one of a file
of the newest generation.

**Cause.** Only errors in records got the advice, and a restore never tried another generation.

**Fix.** A restore starts from the newest generation that has no damaged file. It must reach the last task of those that
it skips, or it fails with the `--until-task` that it does reach. A damaged payload names the task before it, or with
shards the batch. Only a wrong hash, a missing file or EIO counts as damage, so an outage never suggests giving up
tasks.

**Test.** `restore_replaces_a_damaged_generation_and_names_the_task_before_a_damaged_payload`, and
`older_generation_replaces_a_damaged_one_only_if_no_task_is_lost`.

**Cost.** None without damage.
