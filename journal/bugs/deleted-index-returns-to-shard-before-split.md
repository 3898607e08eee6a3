# A deleted index returned to the shard that it had before a split

**Found.** An independent model tester of the backup commands took a backup, moved a catalog and its price index by a
split, deleted the catalog and restored it with `--until-task`. Searches with price lists then failed.

**Cause.** The placement of a deleted index came from the replayed tasks, which end before the split.

**Fix.** `restore-index` applies every later split in the cluster's task history to that placement.

**Test.** `deleted_index_returns_to_the_shard_of_a_split_after_the_backup`.

**Cost.** One more request for a deleted index. A split that was deleted from the task history is still missed:
`deleted_index_follows_a_split_that_was_deleted_from_the_task_history` is expected to fail.
