# An undo dropped later tasks that had succeeded

**Found.** An independent tester of the operator's tools skipped a wrong deletion and a wrong
settings change. 750 prices reverted, 50 deleted parts returned, and the command exited 0.

**Cause.** A later task could fail without the skipped one, or succeed although it had failed. No
outcome was read, neither in the scratch engine nor in the cluster.

**Fix.** A task that had failed is left out. If one that had succeeded fails, the command refuses
before the swap and names it. The replay record now holds `has_failed`. A live task of an earlier
cluster version is refused too, because its repetition would run under other rules.

**Tried.** The task history alone is not enough: `DELETE /tasks` and pruning remove outcomes. For
records of earlier releases it is the only source, and a task without a record counts as succeeded.

**Test.** `undo_keeps_the_outcome_of_every_later_task_or_refuses`.
`undo_with_versions_equals_an_index_that_never_got_the_task` looked for a suspected fault with
`versionAttribute`, and found none.

**Cost.** One flag in the replay record of a failed task. Time was not measured.
