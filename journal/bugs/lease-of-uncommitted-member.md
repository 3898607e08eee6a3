# A joining node stayed fresh without an acknowledged key change

**Found by** the simulator, in seed 842 at 1eb5ccc.

**How it showed.** "I13: a fresh node lacks an acknowledged API key change".

**Cause.** The leader granted a lease to any node of its newest membership entry. The voters had lost the append of that
entry but still answered heartbeats, and the next leader discarded it. A key change waits for the members that its node
knows, so it did not wait for that lease. Tasks were not affected, because a new leader waits out all earlier leases.

**Fix.** Only a node of the leader's applied membership gets a lease. Its addition then precedes every later key change
in the log.

**Test.** `joining_node_gets_no_lease_before_its_membership_is_committed`.

**Cost.** A joining node's first lease can come one renewal interval later.
