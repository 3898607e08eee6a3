# A rebooted leader reordered writes from before its boot

**Found by.** The simulator, in 1 of 1,500 seeds, and more often once it checked the arrival order of every write.

**How it showed.** On correct clocks, a write was registered after a conflicting one that had arrived 0.1-1.4 s
later, and reverted it.

**Cause.** A leader converts arrivals to its boot time, which is unsigned. Every arrival before its boot became 0,
so those writes counted as simultaneous, and no earlier task was checked for an inversion. In the traced run, a
retry joined such a write and got a delay that was 1.7 s too short. The next leader took the write's arrival from
that retry, and let a later write pass.

**Fix.** A node adds 30 days to its boot time. The origin was always arbitrary, so no message changes.

**Rejected.** A signed `ArrivalTime` is not enough, because submitters compute bounds on the leader's clock too.

**Test.** `write_from_before_the_boot_of_its_leader_reverts_no_later_write`.

**Cost.** One more indirect call for each reading of a clock. Not measured.
