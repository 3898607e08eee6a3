# Writes through a slow node delayed conflicting writes on every node

Found by the operator of a recording on separate hosts.

Beside a follower with 300-500 ms of delay and 5% loss, acknowledgements on the other nodes took 3.6 s at
p99. Commit 81b8e17 wrote that into the promises.

## Cause

A write held its position for as long as the leader waited for its confirmation or its payload, and each
write of the slow node did so again.

## Fix

The leader counts the time that writes wait for a node whose answer is over 200 ms late. After 1 s of that,
such a write is refused as soon as another waits for it, until the node has delayed nobody for a minute
(`session/slow_submitters.rs`). A payload gets another second for each 2 MB. Writes that nobody waits for
are accepted as before. Letting the others pass without a refusal would revert them.

With a follower that ran for 5 of every 605 ms, in bursts, acknowledgements on the other nodes took 1,132 ms at
p99 before and 445 ms after, in one run each on a loaded machine. The lossy link itself was not repeated,
because the test machine's kernel refused the queueing discipline.

## Test

`writes_of_a_slow_node_delay_conflicting_writes_only_once` in the simulator.

## Cost

In that run the slow node refused 70 writes for this reason, and 159 that would have reverted later ones.
A conflicting write can still wait 200 ms for a slow node's write.
