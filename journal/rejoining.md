# Rejoining (F2)

## Problem

A 20 GB snapshot takes minutes to copy while 400 tasks a minute arrive. In an experiment with
openraft alone (virtual time, five-minute transfers, a purge every minute), a follower needed seven
transfers in 30 minutes and was still 2,400 entries behind. With the purge held, it needed one.

## Options

| Option | Why not |
| --- | --- |
| Indexes inside the Raft snapshot | The node receives no entry and cannot vote until the last byte, and a leader change restarts the copy |
| Rebuild from documents | Loading 60 million documents takes 622 s, and copying their index 56 s |
| **A small Raft snapshot, and index files named by content** | Chosen. The node follows the log within seconds, and the copy is independent of the leader |

The roofline is the slower of the link and the receiver's disk. Every file is hashed as it is
written, so the transfer needs no second pass.

## Decisions

- **Every member holds a checkpoint open, and each file comes from any that names it.** Large files
  are identical on all replicas, so a lost source costs only the chunks in flight.
- **A hold belongs to the receiver's name and lasts two minutes.** A restarted receiver is offered
  the same checkpoint, so its partial files are still needed. Killed at 60% of 13.8 MB, it resumed
  with 5.3 MB missing.
- **Chunk sizes adapt from 16 KiB to 2 MiB.** With twelve fixed 2 MiB requests, a 200 KB/s link
  needs a timeout of minutes, and a paused source then costs as much.
- **Replay must reach a new minimum backlog every 20 s**, in batches or in bytes. Comparing with the
  previous sample instead would accept an oscillating backlog forever. Batches alone would abandon
  a replay in the middle of the bulk tasks that make up most of it.
- **One replica throttles bulk writes for at most 60 s in 30 minutes.** In the first version the
  limit was reset by catching up. A replica that is always too slow would catch up during the
  throttle, fall behind, and throttle again without end.

## Bugs

- A follower 16,000 tasks behind copied a snapshot although its replay was converging. The backlog
  was measured against its own log, which was catching up too, so the first sample was the smallest.
  The wrong guess was that payload fetches were starved on a loaded machine. The backlog is now
  measured against the leader's count of finished batches.
- The same check fired while the applier could not load its checkpoint because of an I/O error, and
  started transfers that failed with the same error.

## Measurements
