# Replaying nodes showed a deleted part for each other

**Found by** an independent model tester of recorded histories.

**How it showed.** After a power loss, searches showed a part whose deletion had succeeded, marked stale. A node that restarted alone waited for its replay.

**Cause.** A replaying node refused its own state, but forwarded to any peer that was not behind that state, also to a replaying one.

**Fix.** It forwards only to a peer that has all decided tasks of its own log. The finished tasks were tried first, and were one too few: a node
stores its commit index before the last batch finishes.

**Test.** `nodes_that_restart_together_answer_for_each_other_only_after_a_replay`.

**Cost.** Searches after a power loss wait for the first replay to end.
