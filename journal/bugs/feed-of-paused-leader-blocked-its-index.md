# The feed of a paused leader stopped its index for 5 s

**Found by** an independent model tester of consensus.

**How it showed.** The leader was paused while a feed that it had received was queued. A write to another index was acknowledged after
0.8 s, and one to the feed's index after 4.8 s, although it shared no id with the feed.

**Cause.** The log has no ids, so an inherited write conflicts with every later one until it is submitted again. The new leader waited
for that until four probes of a second each had failed.

**Fix.** A new leader probes the submitters of its queue at once. If another write waits, one that does not answer loses its writes after a
lease period, as under any leader. The previous leader was silent throughout the election, and loses them after 0.5 s. The change now takes 1.3 s.
While no write waits, the timeouts are as before.

The first version gave every unreachable node 0.5 s. `old_write_of_a_live_node_outlasts_a_pause_during_a_leader_change` refuted it: a follower
may pause for 2 s. A shorter timeout for all inherited writes was rejected: an overloaded node that is alive may take over a second to repeat a thousand writes.
Ids in the log would exceed the size of an entry, and the feed could not be registered without its submitter anyway.

**Tests.** `feed_of_a_paused_leader_soon_gives_way_to_a_later_write`, and
`new_leader_keeps_the_feed_of_an_unreachable_node_while_no_write_waits` for the other side of the rule.

**Cost.** A leader that is paused for 1.3 to 4 s loses its queued writes with 409 if others wait for them.
