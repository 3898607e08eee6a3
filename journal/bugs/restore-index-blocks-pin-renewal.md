# `restore-index` renewed no pin and ignored signals while it rebuilt the index

**Found.** An independent model tester of the backup commands listed it as a lead. A backup file that blocks its reader
shows it.

**Cause.** The rebuild blocked the task that also renews the pin and waits for signals. A rebuild of over two hours, as
over a slow link, would lose its pin and fail on every attempt. No data was at risk.

**Fix.** The rebuild runs on a thread of its own, for which the exit does not wait.

**Test.** `signal_ends_an_undo_that_is_reading_the_backup`. The renewal is a branch of the same `select!`.

**Cost.** None.
