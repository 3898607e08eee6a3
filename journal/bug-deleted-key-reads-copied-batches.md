# A deleted key reads newer documents on a node without a leader

**Found by.** An independent model tester of the authorization fixes.

**How it showed.** With two of five nodes running, the one that had missed a key's deletion showed that key a
document that was written later. The answer was marked stale. A follower that restarts while its peers are
paused does so briefly.

**Cause.** Without a leader, a node copies batches and checkpoints from its peers, but not their keys.

**Open.** No fix was built. A peer could name its keys with each batch and checkpoint.

**Test.** `deleted_key_reads_no_newer_document_without_a_majority`, expected to fail.
