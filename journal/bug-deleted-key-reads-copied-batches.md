# A deleted key reads newer documents on a node without a leader

**Found by.** An independent model tester of the authorization fixes.

**How it showed.** With two of five nodes running, the one that had missed a key's deletion showed that key a
document that was written later. The answer was marked stale. A follower that restarts while its peers are
paused does so briefly.

**Cause.** Without a leader, a node copies batches and checkpoints from its peers, but not their keys.

**Fix.** Before a node applies a copied batch, or installs a checkpoint that is ahead of its log, it asks that peer for
the uid and creation time of each key. While that list is newer than the local keys, a key that it lacks gets 503, like
any key that the node cannot confirm. The list is stored in `tasks/peer-keys`, because a copied checkpoint survives a
restart. It is deleted once the local log has every batch of the index, so after a fork it goes with the copy.

**Related fix.** A backup that a key had opened held one of the node's 8 slots for 10 minutes after the key's deletion,
even if its request had ended with 403. A node now closes the backups of deleted keys before it counts the open ones.

**Tests.** `deleted_key_reads_no_newer_document_without_a_majority`,
`deleted_key_reads_no_copied_checkpoint_after_a_restart`, `open_backups_of_a_deleted_key_refuse_no_other_backup`.

**Cost.** One more round trip for each copied batch, and one synced write when the peer's keys are newer.

**Limit.** A peer that runs 0.2.0 has no such service. Its batches are copied as before.
