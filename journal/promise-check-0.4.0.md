# Independent check of the promises of release 0.4.0

The recorder and the checker are Python programs that share no code with the server or with
`lockstep-verify`. Their author did not write the write path, but did write the index rebuilds.

**The last code checked is a debug build of 849bcb0f**, in the [second check](#second-check-the-faster-write-path-and-repair).
The first ended at a debug build of about f94d57cb, a commit that is inferred from the time of the build.

## Promises and checks

| Promise | Check |
| --- | --- |
| P1: an acknowledged write is saved, exactly once | The final listing has each acknowledged uid and timestamp, at most one task for each write, and a write for each task |
| P1: tasks apply in uid order | A model replays the listing. Deletion counts and every node's final documents equal it |
| A 4xx or 503 registers nothing | No task for a write whose attempts were all refused. No 503 with an `Idempotency-Key`, and no 429 for a key that was already registered |
| A repeated key returns the original task | Repeats on any node: concurrent ones, after a timeout, and old ones |
| R3: no write reverts a conflicting one that arrived over 25 ms later | Each attempt has a lower and an upper bound of its last byte's arrival, from `SIOCOUTQNSD` on loopback |
| R3: nor one that was sent after its answer, or after its client gave up | The same, without the 25 ms |
| P2: listings agree, and a fresh one is current | Every sampled task equals the final one. Uids are consecutive, and timestamps and batches never decrease |
| P3: an answer reflects exactly its uid, and `minTaskUid` holds | Every search, multi-search and fetch equals the model at that uid, so it has no deleted part |
| P4: a minority refuses writes and answers reads; `stalenessMs` is an upper bound | Compared with the fault intervals and the acknowledgements |
| P5: a fresh answer includes every finished task | Clients read from all nodes as soon as a deletion has succeeded |
| R1: after a power loss, writes wait for every voter's machine | Four of five rebooted voters acknowledge nothing for 13 s. The fifth returns, intact or empty |
| F2, F3: nodes converge, and payloads are deleted | Five fresh voters within 90 s of each fault, equal digests, `cluster verify`, no payload file |

The checker rejected all of 14 doctored histories, each with the expected rule. They include a lost
write, a repeated one, a 429 for a registered one, an inversion of 26 ms and a deleted part in an answer.

Not checked: R2 beyond the stale flag, the limits of F1, peers with a wrong master key, versions,
HTTP/2, pipelining and TLS. A power loss is SIGKILL with an emptied runtime directory, which keeps the page cache.

## Method

Five nodes and the clients share four cores of a busy machine. About 180 writes a second go to 60
skewed ids in three indexes: replacements, updates, deletions by id and by filter, full feeds, settings
changes and feeds of up to 10 MB. Some clients give up after 0-1,000 ms, and one sends conflicting pairs
27-300 ms apart. A burst keeps 1,200 writes pending for 3.5 s, half of them with a key.

The faults are kills, SIGTERM, wiped and rolled-back disks, power losses, long and rapid pauses,
partitions, one-way, slow and flapping links, slow, failing and blocked disks, wall clock steps of up to
10 hours, monotonic clock rates of ±4.5%, leader transfers and rolling upgrades from 7761dc8.
*Preemption* makes a thread sleep for 60-150 ms after a random `getsockopt` or `clock_gettime`.

## Results

| Build | Faults | Write attempts | Tasks | Answered reads | Violations | `lockstep-verify run` |
| --- | --- | --- | --- | --- | --- | --- |
| f217bc83, release | 143 | 423,183 | 245,010 | 104,276 | 7 inversions | 8 of 8 pass |
| About 049c23a5, debug, preemption only | 29 | 20,175 | 17,393 | 18,005 | None | Not run |
| About f94d57cb, debug | 37 | 82,672 | 54,137 | 42,979 | 1 node did not rejoin | 2 of 2 pass |

No run lost or repeated a write, registered a refused one, or gave a wrong answer.
With slow disks, a degraded leader handed over three times.

### Postdated arrivals, fixed in 049c23a5

The arrival time from `TCP_INFO` was a point, which could be too late. 7761dc8 has both causes.

| Cause | Reproduction | Reverted in 7761dc8 | In f217bc83 | After the fix |
| --- | --- | --- | --- | --- |
| The clock was read after the kernel's age, so a stall between them postdated the write | A stall of 150 ms there, and a second write 100 ms later | 12 of 40 | 17 of 40 | 0 of 40 |
| An age of up to 10 ms counted as 0 | A pause of 9 ms and a slow link, and a second write 26 ms later | 20 of 40 | 20 of 40 | 0 of 40 |

Six inversions of the random runs, of up to 150 ms, came with preemption. The seventh, of 26.2 ms, came
without it. It fits the second cause and was not traced further.

A wrong lead found both. The first run with clock rates had four inversions of up to 38 ms, but it scaled
`CLOCK_BOOTTIME` without `CLOCK_MONOTONIC` and `TCP_INFO`, which no machine does. That run is not counted.
With all three scaled there was none.

### A wiped node of 0.3.0 waits for its upgrade

The last node of 0.3.0 in a rolling upgrade lost its disk and restarted with 0.3.0. It stayed a learner for
90 s, because it [copies snapshots only from that release](../docs/storage.md#rebuilds). It forwarded
searches and accepted writes meanwhile, and rejoined 3.3 s after its upgrade. Its log says only that no member
offers a snapshot. The remedy is to start every replacement with the new release.

### Refusals in a healthy cluster

Updates of one id, through all five nodes in turn:

| Clients | 7761dc8, release | f217bc83, release | Before the fix, debug | After the fix, debug |
| --- | --- | --- | --- | --- |
| Sequential | 0 of 2,081 | 0 of 2,113 | Not run | 0 of 2,574 |
| Five concurrent | 0 of 3,367 | 0 of 3,325 | Not run | 0 of 3,031 |
| 100 a second, on new connections | 0 of 719 | 0 of 706 | Not run | 0 of 724 |
| 32 concurrent, without a pause | 0 of 21,454 | 0 of 7,745 | 5 of 10,995 | 65 of 19,908 |

The mixed workload without faults had no refusal in 7761dc8 or f217bc83. The fix costs 0.1-0.9% of
the writes in the last row. The likely cause is its wider interval: up to two kernel ticks earlier, and a
fixed 21 ms long, against an allowance of 22.5 ms. That is not measured on a release build.

## Second check: the faster write path and repair

The same recorder, run by an author of neither change. Each write now also sets a filterable number, and three
quarters of the reads filter on it, so that a wrong column overlay gives a wrong answer. Killing all nodes now also
reverts most pages of `payloads.journal` that no fsync has covered. Other files keep the page cache. The doctored
histories were not all rerun.

| Build | Run | Minutes | Faults or scenarios | Write attempts | Tasks | Answered reads | Broken promises |
| --- | --- | --- | --- | --- | --- | --- | --- |
| b44545a2 before its last rebase, debug | Five nodes, one upgrade from 7761dc8 | 16 | 107 | 180,078 | 68,242 | 66,664 | None |
| 838f237c, release | Five nodes, 9 KB payloads | 3 | 18 | 80,011 | 20,426 | 13,241 | None |
| b44545a2 before its last rebase, debug | Repair, 6 to 10 nodes | 24 | 24 | 57,753 | 34,255 | 93,424 | None |
| 849bcb0f, debug | Five nodes, one upgrade from 7761dc8 | 10 | 42 | 51,193 | 19,451 | 36,633 | None |
| 849bcb0f, debug | Repair, 8 or 10 nodes | 9 | 10 | 11,012 | 4,975 | 24,170 | None |

Runs overlapped in time. The largest inversion was 22 ms. Nodes chose a copy over a replay 16 times, mostly under
`--transfer-overhead-ms 1`. The journal grew to 78 MiB in the second row, where 505 unsynced writes were reverted. It did not
grow in 849bcb0f. The rates were at most about 100 tasks a second on average, far below the target. `lockstep-verify` was not run.

### Repair

The timeout was 12 s and the index a few megabytes, except for one stop of six minutes under the default.

| Scenario | Result |
| --- | --- |
| A voter, the leader, a shard member or a zone is killed, wiped, paused or cut off | Replaced after 16-32 s. Writes survive a further loss, and the spares return their positions |
| A read replica is lost | Removed, and rejoins with its usual command |
| A member returns before the timeout, or just after the assignment | No spare is assigned, or the spare becomes idle again |
| A spare dies while it copies, or all nodes restart | The other spare takes over, or the repair continues |
| No majority for twice the timeout | Nothing is removed |
| No spare | The voter or shard member stays, the status says why, and it works again after its start |
| New names replace all five founders | The third waits for `--join`, as documented. The old five, restarted and cut off together, acknowledge nothing |
| `cluster remove` after a repair | The node stays out, and says why |

The first run of the founders timed out, because it expected growth to seven voters without `--join`, which
[the manual refuses](../docs/membership.md#when-growth-is-refused). The repeat adds that flag.

**A released spare often keeps its index files** until its next assignment, and reports 0 bytes. The first guess was a
cache that holds the last version, but the files survived a restart. The withdrawal skips the files that are in use,
and the following load of the empty state forbids all deletions. This is open, with a test that is expected to fail.

### Refusals on one starved node

Two feeds with an `Idempotency-Key` reach one paused node 40 ms apart. Of 40 earlier feeds, these got 500 `write_outcome_unknown`:

| Ids | 7761dc8 | a02ab0e5 | 838f237c | b44545a2 |
| --- | --- | --- | --- | --- |
| Shared | 0 | 18 | 9 | 17 |
| Disjoint | 0 | 0 | 0 | 0 |

So the refusal comes with [the order by leader time](leader-time.md), and not with the faster write path: 7761dc8 sorted the two. No
feed reverted the other, and every retry got 202. Beside four busy loops on one core, each of 7761dc8, a02ab0e5 and b44545a2 refused one of 2,500 to 3,900 writes.

### Timeouts

The load average was 80 to 350. In the runs of the table every write that got no answer within 6 s, and every read that timed out, overlapped a fault or a
burst, although faults cover most of the time. After some bursts, up to about 1,000 writes were still unanswered after 6-10 s; that was not traced.

With 849bcb0f at a load of 200 to 350, on eight shared cores and a saturated disk, nodes took up to 32 s to recover, and
one interval of 20 s had 16 acknowledgements. Single batches then took up to 1.8 s. The same kinds of fault, run side by side at a load
of 140 with the data in memory, took at most 5.0 s in that build and 6.6 s in a release build of a02ab0e5.
