# The restore of a shard kept every replaced version on disk

**Found.** An independent model tester of the backup commands sent 30 small partial updates of large documents. The
restore needed over twice the disk of the member.

**Cause.** A shard keeps replaced versions for searches. The restore freed them after 32 MiB of payloads, and a
payload's size does not bound the bytes that its task rewrites.

**Fix.** The restore completes the merges and frees the replaced versions after every batch.

**Test.** `restore_of_a_shard_keeps_no_replaced_version`.

**Cost.** Merges no longer overlap the replay of the next batch.
