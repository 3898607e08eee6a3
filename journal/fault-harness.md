# Fault harness and history checker

The promises need evidence that does not depend on reading the implementation. The checker and its
model were written from the requirements and the API contract, before the server ran, by an author
of no cluster code.

## Decisions

The rejected options in this section were reasoned about, not built.

**Checking.** A general linearizability checker searches over orders, which is exponential in the
number of writes with an unknown outcome. Here the server publishes its order (task uids) and every
answer names its position. So the checker takes the order from the final listing, checks it against
real time, and replays it once. `customMetadata` identifies writes that were never acknowledged.
Routes without it (settings, swap, index deletion) always use an idempotency key and are retried
until acknowledged. A refused write is never retried, or its absence could not be required.

**Load.** Closed-loop clients all end up blocked on a paused node, and then nothing tests the
others. The load is open loop. That also leaves requests in a paused node's socket buffers, which
it answers at the moment when its lease has silently expired.

**Partitions without root.** Network namespaces with firewall rules need privileges. A proxy must
know who dials it, because a member advertises one address to all peers. Looking up the source port
in `/proc` costs a scan for each connection and races with short connections. Clock skew and full
disks needed an `LD_PRELOAD` library anyway, so it also binds each node's outgoing sockets to a
loopback address of its own. The binary under test is unmodified.

A proxy that keeps listening for a dead node turns "connection refused" (certainly not sent) into a
reset (unknown), which would leave the 503 path untested. So a proxy stops with its node. A blocked
link holds bytes and delivers them after healing, like TCP retransmission: old requests arrive late.

**Ports.** Each cluster takes a random /24 in 127.0.0.0/8, so no other test takes the port of a
stopped node.

## Bugs found in the server

| Symptom | Frequency | Cause | Fix |
| --- | --- | --- | --- |
| No follower acknowledged a write and no batch finished for 120 s, with a majority connected | Seed 6; one earlier timeout whose logs were lost looked the same | Connections *to* the leader were rejected while its own worked. Heartbeats flowed, so Raft saw no fault, but followers dial the leader for writes, leases and reports | The leader hands over when most voters cannot connect to it |
| `stale: false` with `stalenessMs` 889, lacking a task acknowledged 915 ms earlier | 5 of 65 runs | After a restart, a replica could hold a usable lease before it had applied any task count that a lease reply named. It then still used the wall clock estimate, and its own or the leader's clock was skewed. The manual had widened the API's exception to match | A fresh answer requires an observed bound |
| `POST /cluster/transfer-leader` answered 500 `write_outcome_unknown` although the target had become leader | 4 of 177 runs | The request timed out during elections, 1 ms after the node had seen the target take over | The route reports success when the target leads |
| `stale: true` with `stalenessMs` up to 3 ms too low, with no injected skew | 3 of 187,826 reads, on separate hosts only | The estimate after a restart subtracts the leader's timestamp from the local clock with no slack. The leader's clock was about 15 ms ahead. One machine has one clock, so local runs cannot show it | The estimate adds 1 s for clock differences |
| A panic ended a node's admission task | 1 run | A rolled-back node took a new id while another node was rejoining. The task looked that id up in an older membership view | The lookup allows for a view that lacks the id |

Wrong guess: we expected the first failures in snapshot transfer and disk loss. No run lost a write
or returned wrong hits. A symmetric partition, or a one-way block of all bytes, does not expose the
first bug: it needs a fault that depends on who opened the connection.

## Earlier runs

| Setting | Amount | Violations |
| --- | --- | --- |
| Random schedules on one machine, 3 to 5 nodes, several commits | 259 passing runs, 4.9 hours | Listed above with their fixes |
| The same on `34d51af` | 16 runs, 18 minutes | 0 |
| The same on `c5db92f`, with the checks of routing, write order and versions | 14 runs, 14 minutes | 1: a write that a one-way partition had held for 3.4 s was registered after its client gave up ([journal](read-routing.md)) |
| The same on `2491309`, after its fix, with that seed | 3 runs, 3 minutes | 0 |
| Five separate 2-core hosts: power loss on one, two and all five; two-way, one-way and partial partitions; packet loss; slow and full disks; a pause; a destroyed and replaced host | 23,067 writes, 133,505 reads (an earlier build) | 0 |
| Five separate 2-core hosts: power loss on one, two and five times on all five; two-way and one-way partitions; a restart inside a minority; a pause and a slow disk, each on the leader and on a follower | 8,065 writes, 84,024 reads (`34d51af`) | 0 |

At `d78fcc9`, 10,000 simulator seeds passed: 82 simulated hours, 819,191 tasks and 68,961 elections in
about an hour of CPU time. The fuzz targets for ingestion, filters and queries ran for 45, 31 and 40
minutes without a crash, before those parsers were extended.

## Recordings on separate hosts

Each used five 2-core hosts. The last three ran `lockstep-verify record --writes-per-second 30
--reads-per-second 300` on a sixth host, with seeds 4108 to 4110, once each. Their operators wrote no
server code. A leadership transfer before a fault selected whether it hit the leader.

| Commit | Faults | Acknowledged writes | Answered reads | Violations |
| --- | --- | --- | --- | --- |
| `b84a1b8` | Power loss on one, two and three times on all five; two-way and one-way partitions; a slow disk; the leader's host destroyed and replaced | 5,362 | 31,114 | 0 |
| `50f3b9c` | 10 minutes: power loss on one, two and six times on all five; two-way, one-way, partial and three-sided partitions; a restart inside a minority; paused leaders and a paused follower; a leader that resumes inside a minority; 20 IOPS on a follower and on the leader; a follower with 300-500 ms of delay and 5% loss; the leader's host destroyed and replaced | 16,630 | 172,599 (9,285 stale) | 0 |
| `d78fcc9` | 7 minutes: the same without the partial and three-sided partitions and the delay, with five power losses on all five, and with a rolling restart by SIGTERM and by power loss | 10,978 | 113,485 (5,178 stale) | 0 |
| `34d51af` | 5 minutes: power loss on a follower, on the leader, on the leader and a follower, and five times on all five (once 3 s after a restart, once during a partition); two-way and one-way partitions; a restart inside a minority; a pause and 20 IOPS, each on the leader and on a follower. No rolling restart and no replaced host | 8,065 | 84,024 (4,583 stale) | 0 |

The recorder does not know the faults. For `50f3b9c` and `d78fcc9` we added their intervals to `expectations` in
the saved history and ran `lockstep-verify check` again: `Progress` and `MinorityWrite` hold in all 30
majority and 14 minority intervals. Both runs ended with no payload left on any node.

| Fault | Write outage in those two runs |
| --- | --- |
| Power loss on one node, the leader included; any fault on a follower; a slow disk; SIGTERM | Under 0.5 s |
| Power loss on the leader and a follower | 0.64 and 0.71 s |
| The leader is isolated, paused or destroyed, or cannot send | 0.69-0.72 s |
| The leader cannot receive | 1.10 and 1.18 s |
| Power loss on all five | 3.6-6.2 s, ending at most 1.2 s after the restart |
| No majority for 13.0 s | 13.4 s |

The empty replacement was fresh 1.3 and 1.5 s after its start. The slowest 503 took 9.9 s, from a node
that was paused for 6 s. Hundreds of requests without a response after a power loss looked like a
stall; those that we examined failed within 0.5 s, most within milliseconds, as on a reset connection.

Not checked by these runs: the delays of `succeeded`, the limits of F1 and F2 (the indexes are small),
the 24 hours of an idempotency key, and clock, disk-full and corruption faults.

One defect that breaks no promise was seen at `d78fcc9`: 489 of 984 `min_task_not_applied` messages say
"within 0 ms" after a full wait, against 87 of 1,644 at `50f3b9c`. The wait for a lease holder uses up
the timeout, and the message names the remainder. Since `5399ea8` it names `minTaskTimeoutMs` instead,
as do all 946 such messages at `34d51af`.

At `34d51af`, `Progress` and `MinorityWrite` hold in all 16 majority and 6 minority intervals.
`lockstep cluster verify` found equal digests, no payload file was left, and no node panicked or
restarted outside the schedule. The slowest 503 took 4.1 s.

| Fault | Write outage at `34d51af` |
| --- | --- |
| Power loss on one node, the leader included; a paused follower; a slow disk | Under 0.5 s |
| Power loss on the leader and a follower | 0.72 s |
| The leader is isolated, in a minority of two or paused, or cannot send | 0.69-0.78 s |
| The leader cannot receive | 1.01 s |
| Power loss on all five, with a restart after 3 s | 3.9-4.1 s |

### With disk markers, write order and read routing

Five 8-core hosts ran these schedules, once each.

| Schedule | Faults |
| --- | --- |
| A: 335 s at 40 writes and 500 reads a second | The leader is killed, paused, wiped and stopped; a majority is paused; power loss on one node, on two of which one returns with an old image, and on all five, which return as three, four and five; two-way, one-way, partial and three-sided partitions; a reboot inside a minority |
| B: 235 s at 100 writes and 1,000 reads a second | An old image beside two voters that missed writes; a disk with 20 IOPS; a full disk; a follower with 300-500 ms of delay and 5% loss; two disks wiped at once; power loss on all five at once; a one-way partition |
| C: 110 s at the rates of B | The follower with delay and loss, for 75 s |

The fault intervals of A and B were added to
`expectations` and `network_changes`, and `Progress` and `MinorityWrite` hold in all 11 of each.

| Commit | Schedule, seed | Acknowledged writes | Answered reads | Violations |
| --- | --- | --- | --- | --- |
| `47fc25f` | A, 1 | 11,399 | 143,895 (22,177 stale) | 0 |
| `ca6c7e0` | B, 2 | 20,485 | 223,197 (30,900 stale) | 3 of `AbandonedWrite` |

Both findings of B came from one follower whose outgoing packets had 300-500 ms of delay, 5% loss, 10%
reordering and 5% duplication. The proxies of the local harness delay and hold bytes, but drop no packets.

- Three writes to that follower were registered after their clients gave up ([trace](write-order.md)).
- The leadership moved every 8 s among the healthy voters, twice with the message that another voter
  reaches more voters. The checker does not judge delays; the final listing's timestamps showed it.

C ran with the fix for the first finding: 10,984 writes, 114,515 reads and no violation. The leadership
still moved three times ([cause](slow-replicas.md#a-lossy-follower-made-the-leader-hand-over)).

### With staged versions and the group commit

[The results](promise-check-0.2.0.md#results-on-separate-hosts) describe the schedule. Its operator wrote no
server code. Each row ran once. `Progress` and `MinorityWrite` hold in all 12 majority and 4 minority
intervals of both full runs, and the leader stayed beside the lossy follower in both.

| Build, seed | Acknowledged writes | Answered reads | Violations | Acknowledgement on the other nodes beside the lossy follower, p50 and p99 |
| --- | --- | --- | --- | --- |
| Before `9c978a8`, 3 | 32,378 | 329,838 (27,874 stale) | 0 | 659 ms, 4.2 s |
| The same with only the lossy follower, and no client on it, 3 | 10,292 | 105,312 (1 stale) | 0 | 16 ms, 190 ms |
| `cfbc5b9`, 4 | 32,502 | 327,412 (26,831 stale) | 0 | 639 ms, 3.6 s |

The second row shows that the delay comes from the writes that arrive through the slow node. The likely
cause, which was not traced: such a write holds its position while the leader waits for its payload or
its confirmation, and conflicting writes wait behind it. [That was fixed later](bugs/slow-node-delays-writes.md).

A review of the code found three faults that no recording had shown.

| Fault | Fix |
| --- | --- |
| An installed checkpoint was served under the earlier lease until the new session began, although it could lack finished tasks | `9c978a8` |
| A page whose name resolved to a node without a master key counted as that node's own | `9c978a8` |
| With a batch staged, the scrub rebuilt a corrupt overlay only in the newest version | `cfbc5b9` |

## Sensitivity

Eight defects were switched on one at a time in a temporary build, for two 60 s schedules each
(seeds 1 and 2). The simulator catches all of them, because it sees disks and internal state.

| Defect | Runs that caught it | By |
| --- | --- | --- |
| Ignore `minTaskUid` | 2 | `MinTaskUid` |
| Finish a batch without the lease holders | 2 | `StaleFlag` (45 and 9 reads) |
| Take a timestamp from the local clock | 2 | `ListingAgreement`, `Durability`, `Idempotency` |
| Drop idempotency keys from the snapshot | 1 | Two nodes diverged and never became fresh |
| Apply a batch twice after a restart | 0 | |
| Delete payloads on the leader's progress | 0 | |
| Acknowledge before the payload is on a majority | 0 | |
| Let a wiped node keep its id | 0 | |

We did not trace the four misses. The likely reasons: a second mechanism repairs the damage before a
client sees it (digest comparison, snapshot restore, the vote floor), and on loopback a payload
reaches every node before the log entry does. A passing black-box run is therefore weak evidence
for any single one of these mechanisms.

The first `minTaskUid` defect removed only the wait, and passed: a second comparison in the HTTP
layer refused those reads, and a refusal is always safe. That exposed a gap in the checker, which now
rejects a refusal that comes before the timeout.

The same defects and four more, in the simulator. Except for the journal's rows, the builds
had no payload journal.

| Defect | Simulator: check, failing seeds of 40 | Black box: check, failing 60 s runs of 2 |
| --- | --- | --- |
| Acknowledge before the payload is on a majority | I6, 36 | Not detected |
| Skip the payload's fsync | I6, 40 | Not run |
| Skip the payload journal's fsync | I6, 30 | Not run |
| Free a journal slot without writing the file | I7 or I8, 22 | Not run |
| Delete payloads on the leader's progress | I8, 40 | Not detected |
| Reuse a payload id | Progress, 40 | Not run |
| Apply a batch twice after a restart | I3, 32 | Not detected |
| Take a timestamp from the local clock | P2, 40 | `ListingAgreement`, 2 |
| Ignore `minTaskUid` | P3, 29 | `MinTaskUid`, 2 |
| Finish a batch without the lease holders | I13, 31 | `StaleFlag`, 2 |
| Let a wiped node vote | I11, 14 | Not detected |
| Drop idempotency keys from the snapshot | P1, 5 | Recovery timeout, 1 |

## Errors in the tests

Each of the first three corrections was checked by someone other than its author.

- The checker required 404 for a missing index in a multi-search. Meilisearch answers 400 there. It
  now requires exactly 400 on that route and 404 on the others.
- The schedule required a leadership transfer to succeed at the first attempt. It got 503 during
  elections on a machine with a load average of 200. It now retries a 503 and requires success.
- A test expected a one-node cluster to promote a second node with no change of flags, which I10
  forbids. It now requires a fresh learner, and two voters after the founder restarts with `--join`.
- The preload library intercepted `statvfs`, but the server calls `statvfs64`. In the first 292
  passing runs a full disk therefore failed writes but still reported free space.
- One recording on separate hosts was void. The restart script took the zombie of a process killed
  by power loss for a running node, so three nodes stayed down and there was no final state.

The flipped-bit test as of `4d8ab75` was checked by someone other than its author. It is stricter than
its parent, but requires a corrupted payload file on one node only, where the version before the payload
journal required one on each. In one run it corrupted 2 to 7 files and the journal on each of the five.

## Unexplained

One local run at a load average of 300 failed `NewestState` twice. Every lease had lapsed for about 0.2 s
after an election, but the checker took a node with fresh answers 374 ms apart as continuously fresh. Both
stale answers had the same task uid as every other node. The checker is unchanged, and the run counts as failed.

In one run a node ended with SIGKILL that the harness had not sent. The kernel logged no
out-of-memory kill, the server contains no code that sends that signal, and other jobs shared the
machine. The run counts as failed.

Seed 7002 passed, but one recovery took 48 s, at the lowest priority on a machine with a load
average above 200. Three repeats on a later commit and a quieter machine took at most 4.9 s.

In seed 8605 both paused nodes ended at once, at least one with SIGHUP, at about the time when the
shell that had started the run exited. The server never sends that signal. The run counts as failed.
