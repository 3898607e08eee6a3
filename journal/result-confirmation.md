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

Five processes on one 8-core host, 4,000 small writes a minute, three alternating runs of
`time_writes --repeats 1 --poll-tasks none`, with and without the exchange. Times are in milliseconds.

| | Without | With |
| --- | --- | --- |
| Acknowledged, p50 | 5.5, 5.2, 4.4 | 5.3, 6.5, 4.1 |
| Visible, p50 | 6.4, 6.2, 5.2 | 6.3, 8.1, 5.0 |
| Visible, p99 | 12.9, 13.4, 11.8 | 10.8, 16.1, 8.0 |
| Finished, p50 | 12.0, 11.7, 10.2 | 11.6, 62.1, 10.0 |
| Visible, p50, with 10 ms on every link | 71.4, 71.3, 71.8 | 82.0, 81.8, 82.6 |
| Finished, p50, with 10 ms on every link | 193, 205, 201 | 194, 237, 243 |
| Messages of the leader for each write; with 10 ms on every link | 48; 41 | 50-52; 57 |

So the exchange costs one message delay. In the run with 62 ms, tasks overlapped and were finished in
groups throughout. Three runs do not show whether the exchange makes that more likely. On slow links
every exchange hedges, because the first hedge is due after 4 ms.

The first hedge asked one more peer. With three of five replicas stalled, that took three hedges, so it
now asks three. That scenario still ended 10-15 ms past its bound of 30.3 s, because the exchange adds a
message to the documented 30 s. The leader's wait is now 29.8 s.

## What remains

A `stale: true` answer can come from an unconfirmed batch, because a node without peers has nothing to
compare with and must answer. A cluster with one voter has no second result for that voter. Two
replicas with the same fault confirm each other.

## A repaired checkpoint under the earlier lease

The engine publishes an installed checkpoint before the replica begins a new session, so the old lease
covered a version that could lack finished tasks. Ending the session first would refuse searches while all
replicas repair at once. `prepare_installation` instead makes any version below the staged one stale.

The first scenario passed without the fix, because a lease reply had already raised the required batch count.
The gap lies only between a report and its reply. The scenario now cuts that link, and fails without the fix.
