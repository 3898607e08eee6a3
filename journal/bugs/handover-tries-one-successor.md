# A badly connected leader kept offering leadership to a voter that could not take it

**Found by.** Simulator seed 3026.

**How it showed.** Of five voters, two could not reach the leader and a third had a full disk. The three
healthy voters were connected, but nothing committed in 90 s.

**Cause.** The voter with the full disk still answered heartbeats, so the leader did not step down. It found
two better connected voters, but asked only the first, which was that voter and declined each time.

**Fix.** A handover takes the first successor that is ready to lead. This also holds for a handover to a
faster voter.

**Test.** `elections::handover_skips_a_successor_that_cannot_write` failed without the fix. Seed 3026 passes.

**Cost.** One more call for each successor that is not ready.
