# Deciding a batch across shards

## Problem

A task on a partitioned index can fail on one shard and succeed on another, and must be atomic. Without shards, a
replica publishes a batch once a peer has the same digest. With shards no single replica knows the outcome. And a shard
that is down must not stop the others, although all share one task order.

## Options

| Option | Why not |
| --- | --- |
| Publish on each shard, and roll back after a failure elsewhere | Searches would have shown part of a task (P3) |
| Acknowledge at registration, as without shards | An acknowledged task cannot be aborted (P1), so one dead shard would block every later task |
| Abort with `FailTask` | It must ask every member whether a search has shown the task, and those of a dead shard do not answer |
| A callback in `stage_batch` that waits for the decision | It holds the update lock for a Raft round, and must end on shutdown, restore and revision. Two calls with a cache between them hold nothing |
| Several undecided batches | An abort would void all later ones. Not built: tasks that arrive during a round share the next batch |
| **One undecided batch, decided in the log** | Chosen. A replay needs no other shard, and nothing staged is rolled back |

Smaller choices:

- **Reports travel in the lease messages.** A report is pushed at once, and every renewal repeats it. So a lost message or
  a new leader needs no retransmission protocol, and the renewals are the heartbeats that suspension needs.
- **`DecideBatch` starts the next batch**, which saves a Raft round and a proposer. A batch that involves no shard is
  decided by the state machine, so a backlog for a dead shard is aborted by one entry.
- **The task's summary says whether it needs a decision.** Otherwise each write of an unsharded cluster would have to wait
  for the receiving node's log, to learn that no split precedes it.
- **One lease table for each shard.** Uninvolved shards publish first. In one table they would be the majority, and the
  involved shard would have to hold its searches after 20 ms.

## Measurements

One document, written to a node that is not the leader. The simulator's messages take up to 20 ms; it gives the mean of
20 writes for each of four seeds. The processes ran an optimized debug build on a machine with a load of 115 on 32 cores;
they give the median of 150 writes in each of three alternating runs.

| | Acknowledged, ms | Visible on that node, ms |
| --- | --- | --- |
| Simulator, one shard | 59, 60, 37, 28 | 93, 91, 55, 43 |
| Simulator, two partitions | 100, 98, 58, 41 | 100, 99, 59, 42 |
| Three processes, one shard | 3.5, 3.8, 4.1 | 4.7, 5.0, 5.8 |
| Nine processes, whole index | 13.9, 13.9, 14.8 | 15.3, 15.6, 15.8 |
| Nine processes, two partitions | 14.4, 14.3, 16.2 | 17.0, 16.9, 19.0 |

In message delays, a decision costs about what the digest exchange does. The processes' figures include two sleeps of
the pacer for read replicas, which a sharded cluster has since lost; that gain is not measured. With two members of a
shard stopped by SIGSTOP, its write got 503 after 5.01 s, a write to another shard 202 after 4.82 s, and the next ones took 10 to 20 ms.

## Wrong guesses

- **"A shard whose members are current can take writes."** Members with full disks publish every batch that does not involve
  them. Such a shard was resumed at once, and each write to it delayed all others: nine delays of 5 s in 50 simulated seconds.
  On probation it causes one of 5 s and four of 1 s. The price is that a repaired shard refuses writes for up to 30 s more.
- **"Only a new batch is urgent for a read replica."** From 16 members on, the leader held other entries for up to 100 ms,
  and so the decisions. A write took 161 ms with 18 members, against 100 ms with 9. It now takes 104 ms.
- **"A batch that is not full takes every registered task."** A new voter's required payloads were computed from that. It is
  false once a task needs its own batch, so a batch records it.
- **"A task that reads global totals must begin a batch."** The rule was written and removed: a stale total is one more
  wrong assumption, which a revision corrects.

## Checks

`lockstep-sim --shards` found no fault of the protocol. Its failures were its own: an error code of a refused split that
the checker did not expect, and the wiped disk of a shard's only member. To see what it can find, each of these rules was
broken in turn, for at most 30 seeds:

| Broken rule | Found by |
| --- | --- |
| A report counts only for its revision | Seed 3 |
| A decision counts only at its revision | Seed 17 |
| A batch finishes only when the holders of every shard have it | Seed 1 |
| The response waits for the decision | Seed 0 |
| A shard needs two equal reports | Seed 3 |
| An abort clears the revised facts | No seed: it needs an outage between a revision and the next report |
| An abort releases a client's key | No seed: a write that is refused for good breaks no promise that it checks |
| A task that may move an index is alone in its batch | No seed of the first 18 |

The state machine's tests in `decisions.rs` assert the last three directly.

## Cost

About 1,400 lines in `lockstep-tasks` and `lockstep-cluster` without tests, and 700 in the simulator. An unsharded cluster wakes
three more tasks for each batch, which was not measured. A slow batch delays the acknowledgements of all shards.
