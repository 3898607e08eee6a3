# A recovered shard rejected its only index

**Found by.** An independent model tester of recovery.

**How it showed.** In a third to half of the recoveries from a voter that had decided but not finished the
last batch, the survivor of another shard withdrew its index, and the shard stayed down until a restart.

**Cause.** A checkpoint beyond the leader's finished batches counted as forked, and that verdict was final.
The new leader finished the batch two seconds later.

**Fix.** The verdict is its own state, `Restore::AheadOfLog`. The node loads the checkpoint again as soon as
the log confirms its digest. Comparing with the decided batches instead would have missed a batch that
the new history decides again with the same result.

**Test.** `shard_copies::checkpoint_of_a_decided_batch_is_used_once_the_leader_has_finished_it`.

**Cost.** One more load of the index in such a recovery.
