# A backup mixed two histories

**Found by** an independent model tester of the operator's tools.

**How it showed.** After a fork, `backup --follow` archived nothing, reported an age of 1 s and took a generation.
`restore` applied the lost tasks on top of it, which turned a price of 999 into 29.

**Cause.** The follower compared digests only once the cluster had reached the archive's last batch. A generation
was not compared with the archive, and the two were joined by task uid alone.

**Fix.** `backup/fork_check.rs`. An archive page says how far the cluster's history reaches, and a new generation
must hold the directory's last tasks with their timestamps. `restore-index` checks the same before it continues
with the cluster's tasks. For directories that 0.2.0 has mixed, a restore compares each archived batch with the
generation, and its error gives the `--until-task` that leaves the other history out.

**Tests.** `backup_commands_refuse_a_directory_of_the_lost_history`, `restore_applies_no_archive_of_another_history`.

**Cost.** Three optional fields, and one read of the newest generation's record for each page.
