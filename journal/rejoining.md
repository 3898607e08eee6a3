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

## The faster way

After 60 s down at 667 tasks a second, a follower replayed for 19-38 s, and an empty one was fresh in 1 s. A replica now copies a
checkpoint once its replay has lasted as long as a copy would, and the pace of each of its last two checks predicts twice that
for the rest. A copy is assumed to take 2.5 s, plus the whole index and the missing payloads at 32 MiB/s. So a 25 GB index replays for
13 minutes before it considers one. On a slower link the copy can be the worse choice; it happens once for each catch-up.

| Version, on a busy machine | Fresh with an intact disk; with an empty one |
| --- | --- |
| Predict from how fast the backlog shrinks, in batches and bytes | 41.5; 1.6 s. The bytes are unknown until the log has caught up, and the rule needs a shrinking backlog |
| **Predict from the batches applied, twice in a row** | 8.9; 1.7 s |

## Bugs

- A follower 16,000 tasks behind copied a snapshot although its replay was converging. The backlog
  was measured against its own log, which was catching up too, so the first sample was the smallest.
  The wrong guess was that payload fetches were starved on a loaded machine. The backlog is now
  measured against the leader's count of finished batches.
- The same check fired while the applier could not load its checkpoint because of an I/O error, and
  started transfers that failed with the same error.
- Assistance ended when the applier reached the end of its local log, which can be before it has a
  lease. It now ends when the replica is fresh.
- The test of a transfer without room for two copies never made the node delete anything. The fault
  harness did not intercept `statvfs64`, and credited a rename of a file onto itself as freed space.
- The test of a slow replay relied on its writer being faster than a 1 MB/s link, which is false on
  an overloaded machine. It now blocks replay until the second snapshot, and still requires the node
  to become fresh over the throttled link while the stream runs.
- That version found a node that did not converge. It fetched 32 payloads of 2 MB at once over the
  slow link and completed almost none, and its applier waited 97 s for one of them without checking
  its backlog. Large fetches now run two at a time, and the applier's wait is bounded.
- The same test later failed once on an overloaded machine: the node got no lease reply during the
  whole 60 s of throttling. The leader refuses a bulk write only after its upload, so the node kept
  copying every refused retry over its slow link. It now ignores announcements while it has writes
  throttled. The cause was inferred from the history and the code; the link's traffic was not recorded.

## Measurements

| Case | Setup | Result |
| --- | --- | --- |
| Empty node, 17.5 GB, 5,000 searches/s | Separate 8-core hosts | 56 s, 313 MB/s |
| Empty node, 294 MB | Shared machine | Fresh after 2.3, 7.1 and 5.4 s, of which the copy took 1.7, 3.9 and 2.9 s |
| Restart after SIGKILL | Shared machine | Fresh after 4.2, 3.3 and 3.6 s |
| 16,000 tasks and 2.0 GB behind, eight bulk tasks | Shared machine | Fresh after 112 s |

The shared machine ran three nodes with one million documents at a load average above 300 on 32
cores, so those times are upper bounds. In the last case replay covered 4,800 batches in 90 s,
stopped gaining, and was replaced by a copy of 1.3 GB that took 17 s. Choosing the copy at once, by
comparing the backlog's bytes with the missing index bytes, would have been faster. It was not tried.

## Freshness on a link that is slower than the stream

A test requires such a node to pass `/health/fresh` while the stream runs, which the throttling of bulk
writes makes possible. It took 135-185 s in three runs on a loaded machine, and in two more the node was
not fresh after 120 and 200 s. We first took the test for impossible, and weakened it. That was wrong: the
node spent its link on bytes that it would never use.

| Traffic beside the snapshot | Why it continued | Now |
| --- | --- | --- |
| A copy of every new upload, ten a second | Ignoring announcements only delayed the copy until the leader's request to store it | The node declines, and copies only if the others form no majority within 1 s |
| The copies that had begun | The origin keeps an upload while anyone reads it, so they outlasted the throttling | They end when the catch-up begins |
| Two repairs of 2 MB payloads, with 3 MB in flight | Repairs did not know of the transfer. Their queue also made the snapshot's chunks shrink to 16 KiB | Large repairs wait for the transfer |

The three were found by reading and changed together. The strict test then passed in 48 s, at a load
average of 45.

## An empty node on separate hosts

One run took 163 s for 12 GB of JSON, and its log was not kept. On five other 8-core hosts at 12,000
searches/s, the same build copied 6.0 GB in 15.7 s and was fresh after 19 s. That is 385 MB/s, against
180-260 MB/s for the first release's 25 GB and 313 MB/s for its best run. The searches of that run had a
p99 under 15 ms in every second of the copy.

The log showed one weakness. A connection attempt timed out behind the chunks on the link, and that
source was dropped for the whole round. On a slower host all sources could go that way, and a chunk's
request now reconnects twice first.

Both releases then ran alternately on the same five 2-core hosts, with a million documents and no searches.

| Seconds until the node is fresh | This release | First release |
| --- | --- | --- |
| Empty disk, 0.5 GB of index (three runs) | 4.4, 4.4, 4.4 | 5.1, 4.1, 4.1 |
| About 4,000 tasks and two of 100 MB behind (one run) | 32.9 | 37.9 |

Writing those tasks at twelve times the reference rate overloaded the hosts, and the first 100 MB task took
100 s (first release: 88 s). The small writes that shared an id with it now waited too, which made their median
5.9 s against 22 ms.
