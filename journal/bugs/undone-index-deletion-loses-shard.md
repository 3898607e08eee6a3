# An undone deletion put the index in another shard

**Found.** An independent model tester of the backup commands undid the deletion of a catalog. It came back apart from
its price index, and searches with price lists failed.

**Cause.** The copy took its shards from the running cluster, which no longer listed the index.

**Fix.** The cluster decides only if it still has the same index, by `createdAt`. Otherwise the copy gets the placement
that the replayed batches give the index before its skipped deletion. That also covers an index that a later write has
created again elsewhere.

**Test.** `undone_deletion_returns_an_index_to_its_shard`.

**Cost.** One more request.
