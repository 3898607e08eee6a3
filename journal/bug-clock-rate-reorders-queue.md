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

**Open.** After this fix, 10 of seeds 0 to 9,999 still fail the same check: 633, 1680, 1853, 2164, 4931, 6898,
8138, 9392, 9503 and 9665. The five that were examined have a clock error. 3,000 seeds had no such failure
before writes could pass listed ones, so that change is the likely cause: it trusts arrival times that
assume equal clock rates below 1 s, and synchronized wall clocks. Forbidding the pass would bring back
refusals in a rolling restart. Next, try passing a listed write only on bounds that hold for any
tolerated clock. Test: `queued_writes_keep_their_order_under_clock_errors`, expected to fail.
