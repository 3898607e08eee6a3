# Routing reads without a lease

## Problem

With a healthy majority, default searches returned a deleted part. A node without a lease answered
from its own state whenever one forward took 250 ms, whenever the leader's last reply named no holder
(a new leader's first reply never does), and before its first reply after a start. The logic was in
the HTTP crate, where the simulator could not run it.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| No named holder answers | Refuse at once: if the holders died with the majority, that refuses searches for up to 1 s, against P4 | Wait. Refuse only if the leader names holders again, and they fail again |
| A target is slow | Cancel after 250 ms: a valid 1 s listing then fails on every target | Move on after 250 ms, but accept the late answer. At most three attempts are open |
| Survivors are at different tasks | Copy log entries between followers: it needs a way into Raft's log and commit index without a leader | The applier copies started batches, which are committed facts. Its results wait for the local log like any others |
| Who asks whom | Everyone asks everyone: 50,000 messages a second among 100 replicas | The voters and the next three read replicas |
| A node is cold or overloaded | Fail its health check: under uniform overload every node fails it, and a check takes 200 ms to notice | Offer the search to one holder, which takes it only without a queue of its own. A decline suspends offers to that holder for 0.5 s |
| The balancer adds `Lockstep-Read: fresh` until its check fails, 200 ms after the leases end | A second proxy tier that retries without the header | The check asks for 600 ms of remaining lease |

## Handing searches to another replica

Three nodes on one 8-core host. One has a single core, which it shares with eight busy loops, and gets
2,000 searches a second, open loop. Three alternating runs of whole builds:

| Build | Refused | Answered elsewhere | p50 | p99 |
| --- | --- | --- | --- | --- |
| Before | 55%, 46%, 57% | 0% | 8, 9, 8 ms | 234, 203, 302 ms |
| After | 5%, 39%, 3% | 9%, 25%, 8% | 33, 16, 34 ms | 150, 306, 98 ms |

Most refusals become answers, but not fast ones: a node that gets no CPU time is also slow to forward.
With one busy loop and 1,000 searches a second, 0.1-0.2% moved and latency did not change. Failing the
health check instead was rejected by argument, and not measured. `balance leastconn` already sends such
a node fewer searches.

## Bugs that the checks found

- The history checker's new rule (no stale answer beside a fresh, connected node) failed at once, in
  five tests. Peers close their connections to a paused node, so after a pause every probe failed
  within a millisecond, and the node took that for a completed round without a fresh peer. The
  simulator has no connections and had passed. Probes and forwards now reconnect.
- The same rule failed for a node that had lost its log and kept its index. It knew no members, so
  its round completed at once. It now waits up to 4 s for its membership.
- In the simulator, a stopping leader answered stale because a round from before the cluster's first
  leases was still under 1 s old. A round now counts only if it began after the node's last grant.
- The rule failed once more for a resumed node on an overloaded machine, and the history was not kept.
  Reading the code showed two ways, each of which now has a simulator scenario. A probe's timeout could
  pass while the node itself was not running, which counted as a silent peer. And a peer that declined
  because it held its searches for a moment was not asked again. Which of them occurred is unknown.
- It failed again at a load average of 300, with the history. The leader had stalled, and all leases seem to
  have ended within 0.3 s of each other. The node that the checker took for continuously fresh had forwarded a
  search itself, between two fresh answers 374 ms apart. So a brief gap in every lease can look like this fault.
- A target that failed twice counted as two failed nodes, which turned a 503 into a 500.
- In one of 14 random schedules, a follower's outbound bytes were held for 3.4 s. A write whose client
  had given up was delivered on healing, and followed a later deletion of the same id. A retry had
  carried a new timestamp, so the delay now counts from the first attempt. A scripted partition of
  3.4 to 4 s did not reproduce the fault.
