# A full write queue sustains an overload on a starved host (partly fixed)

**Found by** the fault tests at 384d22d: seven timed out at a load average of 235 on 32 cores.

**How it showed.** The write queue was full (1,024) and leaders changed repeatedly. In four histories,
acknowledgements fell to about one a second or fewer, while the workload kept sending 20 writes a second.

**Reproduction.** Three nodes of a release build share one core. Clients send 20 writes a second and a burst of 2,000
to one index: 92% updates of 20 ids, 7% settings changes, 1% feeds of 4,000 documents. Each retries with its key after
0.5 s. The leader is paused three times in the first 17 s. Other work kept the machine's load average at 70 to 155.

| Build | Unacknowledged writes after about 48 s, in each run |
| --- | --- |
| 60ca6d0 (release) | 839 / 1,572 |
| 50e066a (before the three commits) | 115 / 1,301 / 2,096 |
| cdbd024 (9eeda71 and 62fb33d) | 1,648 / 816 / 1,325 |
| 384d22d (all three) | 568 / 2,198 / 1,699 / 2,598 |

In one 90 s run of each of the last three builds, the backlog was larger at the end than after the last pause. The
nodes themselves saturated the core, and two of the three runs had no further election. On three cores, 384d22d
drained the backlog 6 s after the last pause. With a burst of 1,000 on one core, those three builds drained it alike.

**Not the cause.** cfd3a75 (`MoveWrite`), 9eeda71 (stall detection) and 62fb33d (stored confirmations): 50e066a
collapses without them. In the 90 s runs, 384d22d logged 3.2 entries for each task, and 50e066a 5.3.

**Likely cause, from the code.** The cost of waiting grows with the backlog: each queued write polls the leader eight
times in a lease period, each scheduling pass visits every write, and a retry is staged and sent to the leader
before it gets 429. Once throughput is below the arrival rate, the queue stays full.

**Not determined.** The runs vary too much to exclude a moderate loss of capacity. After 60 s of competing busy loops,
50e066a drained its backlog in 26 s and the two later builds did not, but theirs were a third larger (one run each).
The release's backlog shrank in both of its runs, so a regression between it and 50e066a is possible.

## Second round

**Causes.** In a profile of d2dd28f, the `cluster` threads took 65% of the nodes' CPU time, and preparations 3%.

1. Each queued write sent four heartbeats a second, and the leader searched the queue twice for each.
2. On a saturated host, each preparation of 256 KiB or more first waited 200 ms for its probe of spare CPU time.
3. A write that waited for earlier arrivals was stored on a majority before it got its 429. The release has no such wait.

**Fix.** From cluster version 3, a node with 16 or more queued writes names them all in one `write.poll`. A write sends
its own attempt only when the leader asks for it. The probe runs beside the preparation. A full queue stores no payload
of a write that needs a position in it.

The same workload ran for 110 s, with the three builds side by side on rotating cores, at a load average of 70 to 140:

| Build | Time until fewer than 100 writes are unacknowledged |
| --- | --- |
| 60ca6d0 (release) | 69 s / 58 s / 61 s |
| d2dd28f | Never in 3 runs: 3,427 / 2,806 / 3,045 remained |
| With the three fixes | 99 s / never: 2,851 remained / 65 s |

So d2dd28f was worse than the release, and the fixes recover only a part of that. The release has the weakness too: in
another run of 47 s its backlog grew to 2,461. Runs vary too much to show the gain of each fix by itself.

**Test.** `message_rate_does_not_grow_with_the_write_queue`, `preparation_does_not_wait_for_a_probe` and
`full_queue_stores_no_payload_of_a_refused_write`. The other scenarios in `queue_polls.rs` cover the poll under faults.

**Cost.** One new message type. A write in a shared poll gets its response one round trip later.

**Refusals.** With 48 clients that wait for their responses, the same core registers 120 writes a second. Beside 1,000 clients
that repeat refused writes, it registered 10 to 50. The remaining profile is flat. Each refusal called the leader, which
alone knows whether the write conflicts, repeats a task or joins a queued write, so a refusal on the receiving node would
also hit writes that pass today.
A trace of the queue's head found no long inversion checks. It found feeds that are prepared repeatedly, and small writes
that wait for a new cost estimate. The remaining difference from the release is not explained.

## Third round

**Cause.** Each refused write had its own attempt and an entry on the leader, and with a key also a heartbeat round.
In a profile of 4d402fb, the `cluster` threads took 59% of the nodes' CPU time.

**Fix.** From cluster version 3, while its log lists 896 or more writes, a node names its new writes to the queued indexes
in one `write.capacity`. The leader refuses those that need a position and would get none. It never refuses one whose
key has a task or an entry. Every other write is submitted as before, as are all writes if the call fails.

With a burst of 3,000, the three builds ran side by side on rotating cores, at a load average of about 45:

| Build | Unacknowledged writes after about 76 s, in each run |
| --- | --- |
| 60ca6d0 (release) | 1,658 / 0 / 3,102 |
| 4d402fb | 3,108 / 3,276 / 3,744 |
| 6d7c79d with this fix | 2,234 / 0 / 3,135 |

The last row includes the other commits after 4d402fb, so it does not show the gain of this fix by itself.

**Test.** `message_rate_does_not_grow_with_the_refusals_of_a_full_queue` and
`full_queue_refuses_no_retry_of_a_registered_or_queued_write`.

**Cost.** One new message type. Behind a nearly full queue, a write takes up to two more calls of the leader. A full queue
refuses a document write to a queued index without reading its ids, which it used to read if the write was deferred.

## Fourth round

**How it showed.** In two of those three runs, registration stopped for 6 to 11 s without an election, and writes then
got 500. 4d402fb has such stalls too. They began after clients had timed out at 30 s and retried.

**Cause.** One of three profiled runs of 3f21222 had such a stall. The leader's `cluster` threads then took 55% of the
nodes' CPU time, and the top symbol was `ZSTD_createDCtx`: all its 214 samples of the 78 s fell in the 7 s of the stall.
Of three runs with call graphs, one sampled decompression, and all its 20 samples were in `TaskReader::read_task` below
`Session::handle_arrival`. From the code: for a write that arrived before the session began, `list_tasks_since` visits
each task in between. It reads truncated tasks from the history, where each lookup decompressed a chunk of 256 tasks.

**Fix.** The task history caches the chunk that it decompressed last. In a debug build, 200 consecutive lookups take
0.12 ms, against 9.4 ms for 200 that miss the cache.

**Test.** `consecutive_task_lookups_share_one_decompression`.

**Cost.** One chunk stays in memory. Reading a chunk takes a lock, and compares or copies its compressed bytes.

**Not determined.** The workload was not repeated on a release build with the fix, so shorter stalls may remain. The scan
is still linear for each write, and `Session::run` still drains its arrivals without a bound before the next pass.

**After these fixes** the overload remains. Six clusters ran side by side for 110 s on one core each, with a burst of 3,000
writes. At 075b9b4, 0, 2,200 and 2,908 writes were then unacknowledged, and at 60ca6d0 4,266, 3,916 and 3,101. Both
builds had periods of 10 s with about 3 writes a second or fewer.

## What remains

**Test.** `message_rate_does_not_grow_with_the_refusals_of_staged_writes` is expected to fail. It counts one remaining
cost of refusals, and does not reproduce the collapse on a starved core. A write above 128 KiB has a reservation, so it
skips `write.capacity`: its body is announced to every member, and it calls the leader before it gets 429. Sixty such
refusals raise the cluster's messages from 260 to 1,484 a second over 5 s, which is about 100 for each.

**Considered, and not built.** None of these was measured.

| Change | Reason |
| --- | --- |
| Refuse such a write before its body is staged | It would refuse feeds that today get a position once they have arrived, and needs the request's hash to recognize a retry |
| Bound the arrivals that `Session::run` handles between two passes | A pass would close the writes whose heartbeats are still in the channel, and register writes ahead of earlier ones there, which are then refused |
| Bound or cache the scan in `list_tasks_since` | A bound refuses writes without a conflict, and an error in a cache reorders writes. The scan runs only for a write that is older than the session or than its last 16,384 tasks |
