# A demotion could not start, and would have blocked a replacement

**Found by** an independent tester of consensus and membership, on real processes.

**Symptom.** A founder that was restarted with `--non-voting`, as the manual says, never held a lease again.

**Cause.** There were two. The flag required `--join`, so the process exited with a usage error. And the
leader tried only the first pending change of the voters, in id order. With one of three disks lost, a
demotion can never get its majority, and the replacement that would provide it was never tried.

**Fix.** `--non-voting` needs `--peers` or `--join`. The leader tries promotions and replacements before
demotions.

**Tests.** `founder_becomes_a_read_replica_by_one_flag` on real processes, and
`demotion_that_lacks_its_majority_delays_no_replacement` in the simulator.

**Cost.** None.
