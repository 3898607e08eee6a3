# A backup accepts a history that forked in cluster version 2

**Found by** an independent model tester of the snapshot fixes.

**Symptom.** A history forks on 0.2.0 or under `--max-cluster-version 2`, and loses tasks of a backup directory. The tasks
that reuse their uids are released and deleted from the task history before `backup` next runs. It then adds a generation
of the new history to that directory, even after an upgrade.

**Cause.** [The first task of each term](follow-forgets-fork.md) is recorded only from cluster version 3, because
every member must compute the same task state.

**Open.** No fix was built. These were considered:

- Recording the earlier terms at the upgrade. Task records have no term, and 0.2.0 may already have deleted them.
- Refusing a directory whose last task is unknown and precedes the first recorded term. That also refuses the intact
  directory of an upgraded cluster whose task history has moved on.

**Test.** `backup_detects_a_fork_of_cluster_version_2_whose_tasks_are_deleted`, expected to fail.

**Later.** [restore-checks.md](../restore-checks.md) settles the open part.
