# A simulated run ended without a majority

**Found by.** The simulator, with seed 6858 of 10,000.

**How it showed.** After wiped and rolled-back disks, no write was acknowledged for 90 s, and the nodes
asked for `cluster recover`.

**Cause.** The simulator had left the fault model, and the nodes were right.

| Time | Event |
| --- | --- |
| 10.510 s | A bit flips in the task store of `n2`, which is running |
| 10.555 s | The simulator counts `n2` as recovered, although the file is still corrupt |
| 10.910 s | `n2` restarts and quarantines the store, and with it the purged log |
| 12.235 s | `n4` starts with a corrupt log |
| 13.755 s | `n0` is wiped. No leader has run since 10.8 s, so three of five voters are lost at once |

It tracked such latent damage [only for the log](flipped-bit-in-open-store.md).

**Fix.** A flipped bit in either store of a running process counts as damage until its next start.

**Test.** `corrupt_task_store_of_a_running_node_counts_as_a_damaged_disk` replaces the seed.

**Cost.** None. Only the simulator has changed.
