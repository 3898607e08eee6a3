# Retention (F1)

## Problem

Payloads are outside the log, so truncating the log and deleting payloads are two steps. A follower
that is 40 minutes behind needs about 16,000 payloads, 3 GB, that every other node has finished with.
On a 24 GB disk with a 20 GB index, keeping everything for a fixed long time does not fit either.

## Options

The failures in the last column are from other projects' issue trackers; we did not reproduce them.

| Option | Failure |
| --- | --- |
| Delete when the leader has applied | Every lagging follower needs a snapshot, and a leader crash before its checkpoint loses data |
| Keep a fixed tail of entries (etcd, Consul) | Large snapshots outlast it; an entry here is 3 KB or 300 MB |
| Keep everything for the slowest member (TiKV) | A dead member fills every disk |
| Pins in the leader's memory (CockroachDB) | Lost on a leader change |
| **Replicated pins, with a timeout and a byte budget** | One small log entry a second under load |

## Decisions

- **The leader decides, and the state machine checks.** Timeouts and disk sizes are local, so they
  cannot be in the state machine. It recomputes the majority rule at the entry's position, which
  covers a `PrepareMembership` that commits between the decision and the entry.
- **Only checkpoints reported within the last lease period count toward the majority.** The
  replicated record of a silent member may describe a disk that has since been wiped.
- **There is no separate transfer pin.** A member pins the higher of its checkpoint and the floor.
  The first draft pinned the snapshot's position, which needed a round trip before the transfer and
  a new pin for each change of source.
- **Progress means a checkpoint or a snapshot chunk.** A node with a full disk can apply small
  batches in memory for hours, and would otherwise renew its pin while it never moves.
- **The budget is the median of the members' budgets.** With the minimum, one disk that another
  program fills expires every pin.
- **One sweep deletes orphans and released payloads.** The task state cannot tell them apart once
  the replay record is gone. A separate orphan sweep would delete released payloads before the log
  is truncated.
- **A checkpoint is committed only after the log confirms its digest.** A restart then cannot
  resurrect a divergent state, and restoring after a divergence or a `FailTask` is a local reload
  instead of a transfer.

## The budget with shards

A load of 200 million documents [filled the disks of the shards](shards-on-hosts.md#200-million-documents-again-7f9c874d) with 20 GB of payloads.
The first explanation was that the budget follows the leader's disk. That was half right. Pins yielded to the median budget of all
members, in which one shard is a minority. Backpressure, which applies when a shard's majority lags, used the leader's own budget, and the
leader's shard held no index.

Both now use the lowest of the shards' medians. A budget for each shard would end fewer pins, but a partitioned index's payload stays until every shard
has released it, so one shard's pin takes space in the others. The simulator scenario `shard_with_small_disks_limits_the_retained_payloads`
covers both uses. The load on hosts was not repeated.
