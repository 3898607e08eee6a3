# A change of `versionAttribute` through a lagging node passed a feed

**Found** by an independent model tester of write order. A swap removed the attribute, and a briefly paused follower
received the request that set it again. That request passed an earlier feed, whose row with a lower version was dropped.

**Cause.** The node compared the request with its published settings, and took it for a repetition of the current
value. A fresh lease does not mean that a node has applied, or even received, every registered task.

**Fix.** The request names the first task that its node has not applied. The leader orders it as a change if a task
from there on, or a pending write, may replace the index or change the attribute.

**Test.** `repeated_version_attribute_waits_for_a_feed_only_if_its_node_missed_a_change`.

**Cost.** One optional field in a submission. For settings that name the attribute, the leader scans the unapplied tasks.
