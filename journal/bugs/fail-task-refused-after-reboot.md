# After a power loss, fail-task refused a task that was stuck without crashing

**Found by** an independent tester of the consensus fixes. It is a regression of
[the check for served tasks](fail-task-reverts-served-task.md).

**Symptom.** All nodes rebooted with an unfinished task whose payload was unreadable or deleted, or whose
batch never returned. `fail-task` was refused forever.

**Cause.** A rebooted member counted as one that may have served the task until it had crashed on it three
times. An I/O error or a hang is no crash.

**Fix.** It is also out of doubt once it has attempted the unfinished batch for 20 s without success.

**Test.** `unapplied_task_can_be_failed_once_it_has_timed_out_after_a_power_loss`.

**Cost.** By itself, this let an operator fail a served task that a rebooted replica needed over 20 s for.
[A record on a majority](fail-task-reverts-served-task.md#after-a-removal-or-a-reboot) prevents that.
