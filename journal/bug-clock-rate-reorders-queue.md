# A new leader reordered writes that had waited for seconds

**Found by.** The simulator, with seeds 3030, 3035 and 3460 of 500.

**How it showed.** A write passed a conflicting one that had arrived 115-260 ms earlier. Both had
waited in the queue for 9-14 s.

**Cause.** Since [writes pass later ones in the queue](bug-rolling-restart-refuses-writes.md), a new
leader sorts them by the age that each submitter reports. The rates of their clocks may differ by
10%, which over ten seconds exceeds the distance between the writes. The cause was inferred from the
code, and not traced.

**Fix.** A write that is over 1 s old passes one from another node only if it is earlier by more
than that drift.

**Test.** The three seeds, in `failed-seeds.txt`.

**Cost.** Such a write is refused instead if it may revert the other. Seed 3024 failed the same
check once on an earlier build, and passes now without a known reason. The guess is that the Raft
library rejected one append and accepted the next before the session saw the failure.
