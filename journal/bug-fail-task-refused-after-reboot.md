# After a power loss, fail-task refused a task that was stuck without crashing

**Found by** an independent tester of the consensus fixes. It is a regression of
[the check for served tasks](bug-fail-task-reverts-served-task.md).

**Symptom.** All nodes rebooted with an unfinished task whose payload was unreadable or deleted, or whose
batch never returned. `fail-task` was refused forever.

**Cause.** A rebooted member counted as one that may have served the task until it had crashed on it three
times. An I/O error or a hang is no crash.

**Fix.** It is also out of doubt once it has attempted the unfinished batch for 20 s without success.

**Test.** `unapplied_task_can_be_failed_once_it_has_timed_out_after_a_power_loss`.

**Cost.** The limit of that check is wider: an operator can fail a served, unfinished task if one of its two
replicas has rebooted and then needs more than 20 s for it. Only an fsync for each batch could tell the two
cases apart. `served_task_cannot_be_failed_after_a_rebooted_replica_has_timed_out_on_it` is expected to fail.
