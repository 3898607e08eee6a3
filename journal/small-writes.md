# Messages of a small write, and one slow node

## Problem

On separate hosts a small write missed its targets: acknowledgement p99 43-50 ms (25), visible p50
27-34 ms (15), and 40% more at 15 replicas (20%). The rule that one slow node must not set the
cluster's latency had been measured only for acknowledgements and only at 50 ms
([failover.md](failover.md)).

Figures come from the example `time_writes` of `lockstep-verify` with `--link-delay-ms 1
--sync-delay-ms 1` and data in tmpfs. That gives a round trip of about 4.8 ms through the proxies and
1.1 ms for an fsync. All nodes, proxies and clients share four cores of a busy machine. "Before" is
`6e202b0`. Times are p50 / p99 in ms. **Nothing here was measured on separate hosts.**

## Roofline

| Step | Round trips | fsyncs in sequence | Messages at the leader, 5 nodes | For each read replica |
| --- | --- | --- | --- | --- |
| Forward the write and its reply (on a follower) | 1 | 0 | 2 | 0 |
| Store the payload (I6) | 1 | 1 | 8 | 2 |
| Append `RegisterTask` and `StartBatch` | 1 | 2 | 8 | 2, after the commit |
| Notify of the commit, beside the reply | 0.5 | 0 | 8 | 0 |
| After visibility: reports | | | 8 | 2 |
| Append `FinishBatch` | | 2 | 8 | 2 |
| Notify of its commit | | | 8, now 0 | 0 |

With a round trip r and an fsync f, a write to a follower is acknowledged and visible after 3r + 3f.
A write to the leader is acknowledged after 2r + 3f and visible after 2.5r + 3f.

| 400 writes a minute to | Roofline, acknowledged; visible | Measured p50 |
| --- | --- | --- |
| The leader | 12.9; 15.3 | 15.7; 18.8 |
| A follower | 17.7; 17.7 | 20.2-21.0; 21.4-22.1 |

The remaining 3-4 ms are HTTP, applying, the search that proves visibility, and thread wakeups. No
step waited for a timer or for another write, which we had suspected of the commit notification. So
**a visible p50 of 15 ms needs a round trip under about 2.7 ms** with these fsyncs, whatever the
message count. Going below 3r changes the protocol:

| Option, not built | Gain | Why not |
| --- | --- | --- |
| Send the payload with the log entry; a voter acknowledges the entry once it has synced both | r | It gives up I6. A voter with a full disk could no longer acknowledge the log, which freeing space needs, and an uncommitted entry whose only payload copy is corrupt would block a new leader |
| The receiving node sends the payload, and holders acknowledge to the leader | r / 2 | Ids must be issued in advance, and closed when their node crashes (I7) |
| A one-phase commit in redb | f | It can lose a commit silently ([log-store.md](log-store.md)). Adopted once quorums tolerated a rolled-back disk |

## Fewer messages

At 400 writes a minute, 60% of the leader's messages belonged to no write. Each change by itself, in
messages at the leader for each write (one run each; the counts repeat within 5%):

| Change | 400 a minute | 4,000 a minute |
| --- | --- | --- |
| None | 124.6 | 53.9 |
| A lease grant waits for the periodic heartbeat instead of sending its own | 95.1 | 50.3 |
| The commit of a `FinishBatch` travels with the next message | 115.4 | 46.8 |
| Overlapping batches are reported and finished every 40 ms | 121.3 | 39.6 |
| Lease requests replace the probe of whether voters can connect | 112.6 | 52.0 |
| All four | 77.1 | 34.0 |

Three alternating runs of each build:

| Load | Build | Messages | Acknowledged p50 | p99 | Visible p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 5 nodes, 400 a minute | Before | 123-124 | 20.0-20.2 | 21.7-23.5 | 21.0-21.3 | 23.0-27.0 |
| | After | 77-78 | 20.2-21.0 | 22.6-24.1 | 21.4-22.1 | 23.5-27.7 |
| 15 nodes, 400 a minute | Before | 302-309 | 21.2-22.0 | 23.5-25.5 | 24.8-26.5 | 30.8-40.9 |
| | After | 210-211 | 21.3-22.3 | 24.4-25.0 | 24.8-25.4 | 28.3-33.2 |
| 5 nodes, 4,000 a minute | Before | 53-54 | 18.3-19.8 | 22.9-25.8 | 19.4-21.2 | 25.7-28.2 |
| | After | 34 | 18.9-19.2 | 22.7-23.8 | 19.8-20.3 | 23.8-27.4 |
| 15 nodes, 4,000 a minute | Before | 136-138 | 23.2-24.1 | 33.9-42.8 | 27.9-28.8 | 52-72 |
| | After, without grouping | 123-125 | 24.9-26.8 | 35.2-45.3 | 30.7-32.6 | 54-87 |
| | After | 91-93 | 20.7-23.8 | 30.6-46.7 | 24.3-28.7 | 36-85 |

A third fewer messages changed no latency on five nodes, because a loopback message costs little.
Only grouping gained time, on 15 nodes that saturate the cores; the row without it is slower than
"before", and we did not find out why. The other three are kept for hosts on which a message costs
much CPU, where their gain is unmeasured.

At first every lease request waited for the heartbeat. With five test clusters on four cores, a rolling
restart then refused five `minTaskUid` searches: the restarted node served before its first reply had
named the lease holders, and waited for its own slow replay. Only renewals wait now. That shortened
the window without closing it, because a node serves as soon as it has loaded its checkpoint. A search
that waits for its task is therefore forwarded once the reply arrives.

Grouping costs completion time: at 4,000 writes a minute, `succeeded` takes 93 ms instead of 47 (p50).
It starts only when a second batch is unfinished, so a client that waits for each task never pays.

## One slow node

4,000 writes a minute to the other nodes, with `--poll-tasks`. "Visible" is the last answer to a
search with `minTaskUid`. One run each, of 6 to 30 s.

| Fault | Build | Acknowledged | Visible on the others | On the slow node | `succeeded` |
| --- | --- | --- | --- | --- | --- |
| None | Before | 21 / 25 | 23 / 28 | | 47 / 55 |
| | After | 19 / 23 | 20 / 24 | | 93 / 122 |
| Follower, 50 ms an fsync | Before | 20 / 25 | 21 / 28 | 58 / 111 | 91 / 136 |
| | After | 18 / 22 | 19 / 23 | 19 / 23 | 90 / 121 |
| Follower, 400 ms an fsync | Before | 20 / 27 | 22 / 30 | 466 / 1,003, and 29% refused | 509 / 1,021 |
| | Window of 2,048 entries | 18 / 23 | 19 / 25 | 20 / 741 | 91 / 798 |
| | And an 8 s timeout (after) | 18 / 23 | 19 / 24 | 19 / 24 | 95 / 139 |
| Leader, 50 ms an fsync | Before | 21 / 27 | 23 / 30 | 23 / 29 | 48 / 57 |
| | After | 19 / 22 | 20 / 24 | 20 / 23 | 91 / 135 |
| Leader, 400 ms an fsync | Before | 22 / 32 | 24 / 35 | 23 / 36 | 49 / 62 |
| | After | 19 / 23 | 20 / 24 | 20 / 24 | 94 / 137 |
| Follower, 50 ms each way | After | 18 / 22 | 19 / 23 | 67 / 71 | 186 / 219 |
| Follower, 100 ms each way | Before | 19 / 25 | 21 / 27 | 129 / 174 | 313 / 419 |
| | After | 18 / 22 | 19 / 23 | 117 / 121 | 291 / 330 |
| Leader, 50 ms each way, first 6 s | After | 19 / 316 | 20 / 342 | 68 / 479 | 249 / 2,537 |
| Leader, 100 ms each way, first 10 s | Before | 164 / 1,589 | 275 / 1,654 | 612 / 1,590 | 1,544 / 3,104 |
| | After | 19 / 1,074 | 20 / 1,078 | 118 / 1,075 | 312 / 3,891 |

Only the distant leader caused a new term, by handing over.

- **A slow follower disk set every task's completion.** A follower applies committed entries before
  it syncs them, but the leader stopped sending after 32 unacknowledged ones. With a larger window,
  stalls of 800 ms remained. We guessed a checkpoint or a purge; openraft's log showed replies that
  missed the 2 s timeout, each of which restarted the stream.
- **A slow leader disk needs no handover**: openraft commits on the followers' quorum.
- **A distant leader handed over only by luck.** A successor had to have answered within the 250 ms
  lease, which a round trip of 200 ms and serial heartbeats rarely allow. One simulated run took
  34 s. A named successor is now asked directly, and a slow sample is not repeated within a check.
  The tail in the table is the time before the handover, and the new leader's wait of one read lease.
- **A distant follower still delays `succeeded` by its round trip**, because P5 needs its report.
  Refusing it a lease would add that round trip to each of its searches instead, so it keeps it.
- Not measured: payloads of 64 KiB or more, whose acknowledgement waits a bounded time for a slow
  replica's preparation ([preparation.md](preparation.md)).

## Write outage

Three runs without injected delays, on the machine's disk. The slowest acknowledgement, in ms:

| Leader killed | Paused | Cut off | Sent SIGTERM |
| --- | --- | --- | --- |
| 272, 296, 288 | 696, 723, 693 | 716, 770, 686 | 12, 9, 33 |

## Trace on separate hosts

One run on five hosts had acknowledgements at p50 23 and p99 71 ms. We suspected thread hops, search
threads, timers, and fsyncs behind merges. A build that timed every peer call, handler, blocking job and
wakeup ran on five other 8-core hosts, with 12 million documents, 12,000 searches/s and 400 tasks a minute.

| Step | p50, ms | p99, ms |
| --- | --- | --- |
| Round trip of an empty call | 2.0-2.7 | 4.4-7.8 |
| fsync | 0.6-0.8 | 1.6-3.0 |
| Wait for a thread; for the executor afterward | 0.1; 0.1 | 0.1-0.7; 0.2-0.8 |
| Payload on a majority | 3.2 | 7.0 |
| Log entry committed | 4.2 | 6.3 |
| Applying a batch | 1.1-1.6 | 9-11 (tasks of megabytes) |
| Acknowledged, at the client | 13.2-14.1 | 22.8-23.0 |
| Visible on all five, at the client | 17.4-19.2 | 33.3-37.6 |

Four round trips, counting the client's, and two fsyncs are 10.6 ms, so the path is within 3 ms of its
roofline, and none of the suspects matters. A second run had p99s of 21.8 and 31.6 ms.

With a 300 MB task every 45 s, the p99s of the generator that did not send it were 50-60 and 128-136 ms. No
local step grew beyond 10 ms, but empty calls to one node took 40-110 ms, a few times after each bulk task.
Wrong guess: TRIM. Those took 1-65 ms, at other moments. The stalls coincided with the guest's reports of
free pages to its hypervisor, which follow 2 s after a process frees memory. A program that only mapped,
touched and unmapped 1 GB on an idle node stopped its network for 95 ms, and needed 3.8 s to touch the pages.
So on such hosts the tail follows the memory that a bulk task allocates and frees, in the heap and in the page
cache, and no change to the write path removes it.
