# Slow replicas

## Problem

A task finished only when every lease holder had applied it, so the worst machine set everyone's
latency. On five hosts, one follower with a slow disk made price changes finish 3.6 s late at p99,
again and again, because it regained its lease as soon as it had caught up once. In a burst, a
follower that was slow but moving kept its lease 23,000 tasks behind, and tasks finished 33-49 s late:
a renewal needed only the oldest overdue batch, and lag was measured only within one report.

## Options

The first three rows are arithmetic.

| Option | Cost of a slow replica | Cost of a healthy one's short stall |
| --- | --- | --- |
| Shorter leases (200 ms) | 200 ms each time | Every election makes every search stale |
| Revoke at the first 20 ms of lag | One round trip if it answers | Replicas lose leases at every large task, and their searches move |
| Finish after a majority, and check the commit index on each search | None | A round trip for each search |
| **Ask it to hold its searches; refuse renewals if it is late** | 20 ms and a round trip, or one lease if it does not answer | It forwards searches for the length of the stall |

A hold only raises the batch count that the holder's lease requires. That count already existed, so
the search path has no new check.

## Decisions

- **A batch is due when half of the holders have it, not only a majority of the voters.** Otherwise
  three fast replicas of a hundred would put the other 97 on hold, and get all their searches.
- **Lag is measured in time, from a history of the due count.** Each report carries its batch count,
  so the size of a report no longer bounds the lag that the leader can see.
- **The first probation (0.5 s) is shorter than a lease.** One stall of 100 ms then skips two renewals
  and costs nothing. No surrender message is needed: a replica that stays late is not renewed, and
  delays tasks only until that lease ends.
- **Probation grows with the time that a replica was late, not with the number of incidents.**
  Doubling for each incident would keep a node with one 150 ms stall every 30 s out for good. With
  three times the decayed lateness it is out for about 3 s in 30, and a node that hangs for 2 s every
  20 s stays out after its fourth hang.
- **A hold does not cover a batch with a task that an operator has failed.** The holder may have
  applied the old revision, which has the same batch count.
- **Lease replies name at most eight holders**, a different range for each replica. The complete list
  made the leader's traffic quadratic in the number of replicas.
- **The log holds an upper bound of all leases.** A leader grants the smaller of that and its own
  flag, raises the bound before it grants more, and lowers it only after it has waited out its
  predecessors. A new cluster has no bound yet, so its first task no longer waits 2 s.

## Wrong guesses

- After 30 s with a stuck bare majority the leader sent holds, and the next task then waited 2.8 s
  more, because it was again not due. A majority that already holds its searches is no longer waited for.
- A node counted as fresh only once its lease had been usable. A replacement on a slow link, always
  0.5 s behind, got leases whose holds it never caught up with, so it never passed its health
  check. A lease that is being renewed now counts there. Promotion to voter still needs a usable one.
- Once registration no longer waited for a slow replica, uploads arrived faster than its link carried
  them. The leader's replies then timed out, so the node measured its backlog against an old count and
  never turned to a snapshot. Falling back to its own log and ignoring new uploads was not enough:
  the repair of old payloads took 208 MB of a 1 MB/s link. That repair now pauses while a catch-up needs
  assistance.
- The first model of holds kept requests and replies in transit, and had 62.6 million states. A
  request that may arrive at any time covers the same interleavings.

## A lossy follower made the leader hand over

On five hosts, a follower with 300-500 ms of delay and 5% loss moved the leadership three times in 75 s,
and each election delayed `succeeded` by 2 s. The leader counted the voters that answered one probe within
650 ms, and asked the others for their count. On such a link a probe fails about as often as it succeeds, so
the best of three other voters usually won. Three checks in a row had to find a better voter, but not the
same one, and not for the same cause.

| Option | Verdict |
| --- | --- |
| A longer probe timeout | Moves the fault to a slower link |
| Wait longer after each handover | The first handover is already one delay too many, and a real partial partition after a few elections would wait too |
| Pass the lease table to the successor, so that a handover costs no lease period | Not built: it changes the lease protocol, and needless elections would remain |
| **Two thresholds** | Chosen. The member has sent the leader no lease request for 2 s and fails its probes, and one voter gets three quick answers in each of three checks. A link between the thresholds counts for neither |

The two comparisons (voters that a node can dial, members that can dial it) became one, because a probe that
makes its receiver call back covers both directions. The price is that a real partial partition now ends
after about 5 s instead of 2.5. Until then the member forwards its searches, and refuses writes.

On five hosts the same link then caused no election in 88 s. Tasks finished in 11 ms at p50 and 14 at p90, and
0.9 s at most. The run did not record whether that delay came only once.

The same kind of fault showed once more at twelve times the reference write rate on 2-core hosts: the overloaded
leader found that another voter reached a majority faster, and a second election followed within 2 s. Each made
hundreds of queued writes start again. The leader no longer compares round trips while 64 writes are queued.
Fault tests at a load average of 300 had such handovers too, so it also skips the comparison if a call to itself
takes a third of its round trip. The gain of these two rules under real overload was not measured.

## One slow follower on separate hosts

Five 2-core hosts ran both releases, one after the other, without searches. A client sent about 200 price
changes and two 50 MB tasks to the four healthy nodes. One run each.

| Follower | Finished p99, ms | First release | 50 MB visible, s | First release |
| --- | --- | --- | --- | --- |
| Healthy | 51 | 32 | 3.1, 3.2 | 4.0, 3.7 |
| Disk at 5 MiB/s and 30 IOPS | 59 | 3,483 | 3.5, 3.4 | 10.9, 4.3 |
| Link at 20 Mbit/s | **180** | 3,847 | 3.3, 3.6 | 10.8, 3.1 |

The last row misses 100 ms. Probably the hold request queues behind the payload on that link until the lease
ends, which is the one delay that a slow replica may cause. Revoking it earlier would need an answer too.

## Measurements

Five processes on one idle 8-core host, old and new alternately. "Starved" stops one follower for
450 ms of every 500. Times are p50 / p99 in ms from sending a 30-document price change, 7 a second.

| Case | Before | After |
| --- | --- | --- |
| Healthy, visible on all five (3 runs) | 10.8-12.7 / 23-32 | 10.8-11.4 / 21-34 |
| Starved follower, finished (3 runs) | 347-348 / 355 | 10-12 / 23-31 |
| Follower with 200 ms fsyncs and 20 kB/s, visible through every node (3 runs) | 11-13 / 16-18 twice; 1,498 / 4,188 once | 11-13 / 15-20 |
| Follower with 200 ms fsyncs and 3 MB/s: changes that took over 150 ms (1 run) | 95% | 0% |
| Burst of 40 s with a follower at a tenth of its CPU time: longest delay of `succeeded` (1 run) | 14.2 s | 1.7 s |

The starved case shows the probation alone, because that follower answers no hold in time. Without
holds, the simulator's stalled replica delays a task by its lease.

With 100 replicas on the same 8 cores, the idle leader used 0.35 cores before and 0.37 after, and
tasks were visible at p50 61 and 89 ms (one run each, with other changes in the second build). The
host is then short of CPU, so these say little about separate hosts. Each replica causes ten heartbeats
and five lease requests a second. Read replicas in clusters of 16 or more now renew half as often, and
a request without progress no longer wakes the two loops that scan all sessions. A later build with
those and other changes had 0.33 idle cores against 0.37, and finished tasks at 65 / 328 ms against
105 / 1,208 (one run each).
