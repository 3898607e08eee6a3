# An interrupted `restore` or `cluster recover` left a mixed data directory

**Found.** An independent tester, from reading the code. A test showed that a node starts on the
files of a failed restore.

**Cause.** Both commands replaced the task store and then the log. A restore also left an index
without tasks, and refused to run again.

**Fix.** The two stores are written beside the old ones. The new log commits them, and the next
start completes the renames. A restore keeps a marker file, on which no node starts and which lets
the next restore delete the partial files.

**Tried.** Restoring into a staging directory was rejected: a node would then start as an empty
cluster after an interruption.

**Test.** `incomplete_restore_serves_nothing_and_can_be_repeated`, and
`recovery_that_stops_between_its_files_leaves_the_old_or_the_new_cluster`, which arranges the files
of each step instead of killing the command.

**Cost.** A few more fsyncs for each command. Not measured.
