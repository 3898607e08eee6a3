# A simulated run ends without a majority (open)

**Found by.** The simulator, with seed 6858 of 10,000.

**How it showed.** After wiped and rolled-back disks, no write was acknowledged for 90 s, and the nodes
asked for `cluster recover`.

**Cause.** Not traced. Three earlier failures of this kind came from the simulator, which had damaged
more disks than the fault model allows ([details](bug-flipped-bit-in-open-store.md)).

**Test.** `writes_resume_after_repeated_disk_losses`, expected to fail.
