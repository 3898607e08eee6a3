# The log store and the task store

## Problem

The Raft log needs fast synced appends, and must never lose a synced record silently: a node that
forgets an entry and keeps its id can elect a leader that lacks an acknowledged task.

## Options

One synced 256-byte append, 2,000 samples, on a busy virtual disk. Separately, 100 trials of one
flipped bit after an unclean exit.

| Store | p50 / p99, ms | Trials with silently lost records |
| --- | --- | --- |
| Plain file (the roofline) | 0.22 / 1.9 | Not tested |
| fjall 3.1.14 | 0.25 / 1.5 | 16 |
| redb 5.0.1, default commit | 0.45 / 1.4 | 50 |
| **redb, two-phase commit** | 0.54 / 2.4 | **0** |
| raft-log 0.4.6 | 1.54 / 4.9 | 5 |

The second fsync costs 0.3 ms of a 25 ms budget, so we chose redb with two-phase commit.

## Design

Both stores keep their whole content in memory and use redb only to make it durable. That one
decision settles several others.

- **A full disk is a slow disk.** After an I/O error redb refuses all work, and an error returned to
  openraft stops it. Instead the writer reopens the file and retries, while reads come from memory.
- **Corruption found at run time is repaired from memory**, and the node keeps its id.
- **Group commit is free.** The writer commits whatever has changed since its last commit.
- **The Raft core waits for the disk only to vote.** It sends no heartbeat while it awaits a storage
  call, so truncation and purging only change memory. A purge deletes at most 1,024 entries a commit.
- **The task state is synced once a second.** The log covers the rest, and the commit index travels
  with the next append instead of costing a commit.

redb verifies page checksums only on open. A page that is damaged later can be copied into a new page
with a valid checksum. So each record has its own checksum, and a summary record holds their sum,
which also detects a missing record.

One bit is not covered. From reading redb's source: the bit that selects the current commit slot has
no checksum, so flipping it after a crash selects the previous commit. That is a rollback by one
commit, which the quorum rule handles like any other. For that reason the log no longer uses the
second phase ([disk-trust.md](disk-trust.md)).

The scrub opens the file on disk a second time, through a backend that keeps redb's repair writes in
memory, and compares its checksum sum with the open database's. Reading through the open database
would see its cache and a deleted file. Closing and reopening it writes to a damaged file, on which
redb can abort.

## Snapshots

| Option | Verdict |
| --- | --- |
| Serialize the state whenever the log is purged | 193 MB every few seconds |
| Serialize it for each transfer, under the state's lock | Stops `apply` on the leader for the duration |
| Stream from a redb read transaction | The transaction would have to survive a reopen after a full disk |
| **Read the file into one buffer for each transfer** | Takes no lock on the state. Concurrent transfers share the buffer |

With a million tasks, a million batches and 576,000 idempotency keys, the snapshot is 193 MB and the
file 285 MB. These times are from one optimized run on a quiet machine and one on an overloaded one.

| Step | Quiet | Overloaded |
| --- | --- | --- |
| Verify and load at startup | 3.3 s | 5.0 s |
| Export | 0.9 s | 1.4 s |
| Install | 4.8 s | 16.8 s |

A task listing can scan a million tasks under the state's lock, and a task deletion can remove as
many in one entry. Two threads that wait for that lock would stop the cluster's whole executor,
heartbeats included. A thread that waits for more than 1 ms therefore first hands its other tasks to
a new thread.
