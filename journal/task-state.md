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
