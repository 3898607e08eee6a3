# A batch, its preparation and a merge waited for each other

**Found by.** A model reviewer of 0.4.0.

**How it showed.** Only in the test below. A batch waited for its preparation while it held `update_lock`. The preparation waited for a
finished or an oversized merge, which needed that lock. A timeout ended the cycle, after 15 s for a feed of 300 MB, in which the replica applied
nothing. No merge was installed during any other wait for a preparation either.

**Cause.** `take_preparation` ran under the lock, in sharded and unsharded batches.

**Fix.** A batch takes all of its preparations first. An oversized merge also admits bulk preparations once it is built, because it may then wait
for the pin of another preparation of the same batch.

**Test.** `a_merge_is_installed_while_a_batch_waits_for_a_preparation`.
