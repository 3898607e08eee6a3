# Confirming a batch before serving it

## Problem

A replica published each batch and reported its digest afterward. One whose memory or CPU had computed a
wrong state served it as fresh until the batch finished: normally under 100 ms, but for 30 s beside a
stuck majority. The simulator's checker excused such answers.

## Options

Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Apply each batch twice | Misses a wrong base state, a wrong preparation and a faulty binary |
| Publish when `FinishBatch` commits | A holder that has reported cannot know whether the batch is finished, so it must hold its searches for a Raft round after every batch |
| Publish at once, and hold each answer until its version is confirmed | Costs writes nothing. But searches wait for a round trip after every batch, and for seconds on the replica that is first to apply a large one |
| The leader confirms | A round trip and two more messages for each replica, all through the leader |
| The applier waits for a peer before the next batch | Limits a replica to one batch for each round trip |
| **Stage versions, and exchange digests in a ring** | Chosen. Searches read the previous version and wait for nothing. The applier continues. Each replica makes one call for each batch, which confirms both ends |

A replica reports a batch only once it has published it, so the lease protocol is unchanged: to the
leader, an unconfirmed replica is one that has not applied the batch yet. The log confirms a replica
that no peer does.

Two replicas that disagree would wait for each other forever, and a node that restarts alone must serve
its last batches (P4). So after 500 ms a batch is published unconfirmed. It gives no fresh answer, and
its report lets the leader see the tie.

## Cost

EXCHANGE_COST

The first hedge asked one more peer. With three of five replicas stalled, that took three hedges, so it
now asks three. That scenario still ended 10-15 ms past its bound of 30.3 s, because the exchange adds a
message to the documented 30 s. The leader's wait is now 29.8 s.

## What remains

A `stale: true` answer can come from an unconfirmed batch, because a node without peers has nothing to
compare with and must answer. A cluster with one voter has no second result for that voter. Two
replicas with the same fault confirm each other.
