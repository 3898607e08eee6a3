# One full disk refuses uploads with the error of a full majority

**Found by** an independent model tester of client histories.

**How it showed.** One of three voters with a full disk answered a 150 kB upload with 422 `no_space_left_on_device`, while the others accepted it.

**Cause.** `stage_upload` returns the local `NoSpace`, which maps to the same code as that of a majority.

**Fix.** Open, not attempted. The code must remain the answer when all disks are full.

**Test.** `one_full_disk_gives_no_error_of_a_full_majority`, expected to fail.

**Cost.** None.
