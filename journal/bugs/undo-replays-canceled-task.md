# `restore-index` replayed a task that was canceled after the backup

**Found.** An independent tester, from reading the code; a test then reproduced it. A deletion that
an operator had failed emptied the restored index.

**Cause.** A generation holds unfinished tasks, and without an archive nothing corrected them.

**Fix.** The command asks the cluster for the outcome of each such task, and refuses if the cluster
has forgotten it.

**Test.** `task_that_an_operator_failed_after_the_backup_stays_out`.

**Cost.** One request for each unfinished task. Not measured.
