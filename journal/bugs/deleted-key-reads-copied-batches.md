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

**Open.** A peer that runs 0.2.0 has no such service. Its batches are copied as before. Refusing every key after such a
copy was rejected: valid keys would get 503 in an ordinary rolling upgrade. The expected failure is
`deleted_key_reads_no_batch_copied_from_release_0_2`, whose simulated peer refuses the request as unknown.

## Recovery, and a damaged list

**Found by** an independent model tester of the snapshot fixes.

**Symptom.** The deleted key read the copied documents after `cluster recover` on that node, and after a restart with a
zeroed `tasks/peer-keys`.

**Cause.** Recovery kept the copied index and never read the list. A node only warned of an unreadable list, which had no
checksum.

**Fix.** Recovery removes the keys that a newer list lacks, and refuses an unreadable list. The list has a checksum. A node
that cannot read it answers every API key with 503 until its log has every batch of its index.

**Tests.** `deleted_key_reads_no_copied_checkpoint_after_a_recovery` and
`deleted_key_reads_no_copied_checkpoint_with_a_corrupt_key_list`.

**Cost.** With a damaged list and no leader, only the master key reads on that node.
