# A corrupt log silently lost its last commit

**Found by** a reviewer who noticed that the simulator allowed only one corrupt log at a time, although
a minority is promised.

**Symptom.** After one flipped bit, the log opened without an error and without its newest entries. That
is a rollback, and four of five voters tolerate only one. Two such logs and one unreachable voter could
lose an acknowledged task.

**Cause.** redb takes a last commit with a wrong checksum for an interrupted one, and opens the commit
before it. A flip in the header can select that commit too.

**Fix.** An empty commit follows each commit of the log, before any reply. Both of redb's commits then
hold every acknowledged entry, so a flip either changes nothing or is reported as corruption, and the
node takes a new id. The simulator again corrupts the logs of a whole minority.

**Rejected.** redb's two-phase commit costs the same two fsyncs, and still keeps the older state one
header bit away.

**Test.** `flipped_bit_never_drops_the_last_commit_of_the_log`.

**Cost.** Two fsyncs for each group of appends instead of one. Not measured for this change;
[log-store.md](../log-store.md) has 0.45 ms for one commit at the median.

## Still open

Two of five disks that are restored from images lose a task if the third voter that has it is unreachable
for 10 s. The four running voters then have the disks and messages of a cluster after a power loss from
which the fifth never returns, and that cluster is promised to resume. No rule can serve both.
`two_old_images_are_no_quorum_while_the_intact_voter_stays_down` is expected to fail.
