# The repair of an overlay deadlocked the applier

**Found by.** A model reviewer of 0.4.0, and reproduced on real processes by an independent model tester.

**How it showed.** One bit of an overlay file changed on a follower while clients sent tasks of 32 KiB or more. That replica applied no
task until it was restarted, and reported no error.

**Cause.** The scrub waited for `update_lock` on a thread of the indexing pool, and the batch that held the lock waited for that pool.
`load_committed_state` and `install_checkpoint` also took the lock on that pool.

**Fix.** Only the holder of `update_lock` uses that pool, and debug builds assert the [lock order](../lock-order.md).

**Test.** `the_repair_of_an_overlay_finishes_beside_batches_that_use_the_only_indexing_thread`. It deadlocks with the old order. The case on real processes
depends on timing, and also passed three times without the fix on an overloaded machine.

**Cost.** Loading a state starts its own threads.
