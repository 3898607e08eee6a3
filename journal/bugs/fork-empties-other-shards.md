# A fork of one task emptied every shard without voters

**Found by.** An independent model tester of recovery.

**How it showed.** `trust-disk` on an old image lost one task of shard 0. All members of shard 1 moved their
state aside, and waited forever for a snapshot.

**Cause.** A forked node restarted empty, which presumes that a voter has a copy of its index.

**Fix.** A forked node moves its log and payloads, and keeps its index, which the new log then confirms or
rejects as after any lost log. The forked directory gets hard links, so it can still be recovered, and the
file store reuses no file with another link.

That saves a shard only if one member's checkpoint predates the lost tasks. An index cannot go back, and no
retention covers an image of any age. So `trust-disk` first asks the members, and refuses if the checkpoints
of a shard all begin after the end of the running voters' logs (`snapshot/trust_check.rs`).

Two versions of that check failed. The first skipped a shard without a retention floor, but the image's task
state can predate the floor that its log holds. The second compared the committed checkpoints, and a member
checkpointed the lost task just after its reply. A member now reports the last batch that it could checkpoint.
So with running members, a fork that loses any finished task is refused, and the kept index serves the forks that
lose only other entries, or whose members were down.

**Not covered.** If the members are unreachable during `trust-disk`, or the history forks without it, and all
their checkpoints have lost tasks, the shard stays down until a restore. Its files are kept. The same holds
if the image ends between the start and the decision of the checkpoint's batch, and that involves the shard.
`shard_copies::shard_continues_although_all_its_checkpoints_have_a_lost_task` is expected to fail.

**Tests.** `forked_history::shard_keeps_its_index_through_a_fork_of_another_shard` on processes, three
scenarios of `shard_copies`, and `files::tests::reuse_of_a_file_changes_no_other_link_and_is_no_modification`.

**Cost.** With shards, `trust-disk` waits up to 2 s for silent members. Until a forked node reaches the leader,
its stale answers can still show lost tasks. One `stat` for each reused file.
