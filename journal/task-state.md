# Task state machine

## Problem

The design asks for a state machine without I/O that nevertheless lives in redb, holds a million
tasks, and is applied inline by Raft. The store survey measured 0.54 ms (p99 2.4 ms) for one
two-phase redb commit, and a full state machine channel stalls openraft's core.

## Options

These were chosen by reasoning from those figures. The alternatives were not built.

- **A storage trait that the state machine calls.** Every apply becomes a redb transaction and every
  listing a disk read, and every method gets an I/O error that must never become a task outcome.
- **State in memory that emits changed records (chosen).** `Table` remembers changed keys, and the
  cluster writes them in one transaction when it chooses to, because the log replays the rest. The
  records double as the Raft snapshot. The cost is heap for a million tasks and a load at startup.

## Departures from the starting design

- `StartBatch` names no task range. With a range, the leader must wait for `RegisterTask` to apply
  to learn its uid (a duplicate gets none), which makes two Raft rounds before a replica can index.
  Without one, both entries replicate together.
- A canceled task shows `canceled` only when its batch finishes. Reporting it at the cancelation's
  log position would call task N finished while a fresh search still reports a smaller uid (P5).
- An idempotency key expires only when it is both old and 100,000 tasks behind. By time alone, one
  leader with a clock a day ahead would expire the key of a write that is being retried.
- Payloads below the floor have no replay record, so "already registered" cannot be answered from
  replay records. Every attempted id is closed instead, in a range set that a new term clears.

## A million tasks

As rows, a full history took 0.8-2 GB of heap and added 3-5 s to a start. Reading old tasks from redb
would have given the state machine I/O errors, since `DELETE /tasks` and idempotency keys need them
while an entry applies. Instead, 256 finished tasks form one compressed chunk that is the same in
memory and on disk. Batches are derived from their tasks. A deletion clears offsets and compresses
nothing; sparse chunks are rewritten one for each later `FinishBatch`.

| Change | Counted heap for a task and its key | Resident above an empty node, about 950,000 tasks: after a kill under full load; after a second restart |
| --- | --- | --- |
| zstd over tagged tasks, and over key records | 72 B | 155; 80 MiB |
| Uids and times as deltas outside the tasks, 96-bit keys, and redb caches of 4 MiB instead of 16 | 54 B | 76-104; 37 MiB |

We expected the chunks to be what remained. Most of the first figure is not live: replaying the log's
tail allocates over 100 MB, and a chunk that is created meanwhile keeps a whole huge page
([heap.md](heap.md)). Without huge pages the 76 MiB were 47. With a later build the figure was 98 and
115 MB, and 84 and 86 MB once a pool thread exits after a long job, which releases its pages. Tuning
mimalloc's purging seemed to change nothing, but those runs were invalid: their saved directory had an
outdated index format, so the log's tail was never released.

With the chunks packed into blocks of 256 KiB, the keys' index in one hash table, and three purges
within huge pages after a start, the figure was 68 MB, but 111 MB on an overloaded machine. These purges now repeat every second
of the first minute, and four runs gave 58-64 MB. A node that keeps running after a
burst of 512 concurrent writers holds more, whatever the length of its history: 440-650 MiB after
300,000 tasks. The burst starts up to 150 threads, and their freed pages lie inside huge pages. In a shorter run, purging
these left 170 MiB. That costs searches their huge pages, so it happens only above the memory budget.

Loading a million tasks takes 235 ms, and deleting them holds the lock for 14 ms instead of 1.3 s
(`time_listings`, before the second change). A listing by time now decompresses a dozen chunks, and
takes 1 ms instead of 0.1. The total of an unfiltered batch listing is counted, in 7 ms outside the lock.

An idempotency key's expiry is evaluated when it is looked up. Replicas migrate from format 1 at
different log positions, so their chunks have different boundaries, and dropping whole chunks alone
would have let them disagree about a key.

The tagged encoding has one null, so it would have turned "clear this key's name", `Some(None)`, into
"keep it". Such fields are encoded as lists.
