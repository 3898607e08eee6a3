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

**Limit, from reading the code.** If no run sees the fork before the task is both released and deleted from the task
history, nothing remains to compare.
