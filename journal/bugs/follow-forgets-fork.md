# `backup --follow` accepted a fork once its pin had expired

**Found by** an independent model tester of the fixes to the operator's tools.

**How it showed.** The follower exited after a fork. Restarted after `--pin-timeout-ms`, it reported a gap and appended
the new history. `restore-index --until-task` with a uid of the new history then restored a price of 15 instead of 105.

**Cause.** Below the retention floor a page has no `previous_digest`, and an unknown value contradicted nothing. The
appended batches then hid the archive's last task from the check of the next generation.

**Fix.** Before it writes across a gap, the follower compares the directory's last tasks with the cluster's task
history. That history can be deleted too, so `owner` records a detected fork. From then on, a cluster must show the
directory's last task with its timestamp. That clears the record, so returning to the original disks is not refused.

**Tests.** `follower_detects_a_fork_after_its_pin_has_expired`,
`detected_fork_is_refused_after_pin_expiry_and_task_deletion`.

**Cost.** One optional field, and a download of the task state for each gap and each start without a digest.

**Second fix.** If no run saw the fork before the task was both released and deleted from the task history, nothing
remained to compare. From cluster version 3, the task state keeps the uid and the timestamp of the first task of each of
the last 256 terms with a task. A fork begins with a new term, whose first task reuses a uid with a later timestamp than
the directory's last task. Within one history the two increase together. Test:
`follower_detects_a_fork_whose_tasks_are_deleted`. It costs up to about 4 KiB in the header of the task state.

**Rejected.** Comparing the cluster's `covered_until` with the directory. A backup that ends before it reports its
progress would look like a fork.
