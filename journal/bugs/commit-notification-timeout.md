# A late reply to a commit notification stopped a follower's log

**Found by.** `follower_with_late_replies_publishes_tasks_at_once`, when another change shifted its
timing. Without that change it failed for 1 of 40 seeds.

**How it showed.** 250 ms after its replies became slow, a follower stopped receiving entries.

**Cause.** An empty message at the head of the pipeline had the timeout of a heartbeat, also if it was
a commit notification. Its timeout ended the stream, which resumed only after a round trip.

**Fix.** Only heartbeats and probes have the short timeout.

**Test.** The same scenario.

**Cost.** A lost notification is noticed as late as a lost entry.
