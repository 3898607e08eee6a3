# A removed node evicted the voter that had taken its name

**Found by** an independent tester of consensus and membership, on real processes.

**Symptom.** A removed node kept running, and a new host joined under its name. When that host
restarted, the removed node became a member, and the new host's id was retired for good.

**Cause.** The leader could not tell a removed id from a replaced one once the name was in use again. It
told the node to take a new id, with which it waited like any replacement for the member to fall silent.
A host that had been replaced while it was down did the same.

**Fix.** A member's record holds the log index at which its name was added. A former id that has applied
nothing later was removed, and is refused. A replaced id whose successor runs on another host records
that it is superseded, and never asks to join again.

**Tests.** `removed_node_does_not_rejoin_while_its_successor_is_down` and
`replaced_host_that_returns_never_evicts_its_successor`.

**Cost.** One optional field in a member's record. If the previous release added the name, a removed
node is kept out only once it has met its running successor.
