# Write order by leader time

## Problem

Release 0.3.0 sorted writes by arrival times that it converted between nodes with wall clocks, and
patched each way in which those can be wrong: drift detection, a history of log times, delayed backward
steps, and `MoveWrite` entries. Four bugs remained, one of which reverted a later price. To give late
writes time to arrive, it also delayed all writes after a delay of any two nodes. A leader that stalled
for 150 ms every 3 s raised the median acknowledgement from 6 to 506 ms.

Every arrival, reply and pass scanned all pending writes. A write older than 200 ms was listed, which
added log entries and comparisons, so latency lowered capacity, and a burst stopped all writes.

## The rule

A leader time is a term and the time since that term's first commit, on the leader's monotonic clock.
Every append carries it. A write's `earliest` is the best time that its node had received before its last
byte, plus 90% of the interval since. Its `latest` is the time at which the leader receives an attempt,
less 90% of the stated age. Writes keep the order in which they reach the leader. One is refused if a
conflicting registered task's `latest` is over 22.5 ms after its `earliest`, which is 25 ms on any
tolerated clock, unless one process received both and its own clock rules that out.

| Option, in [the model](../experiments/write-order) | Result |
| --- | --- |
| The rule | No violation in 30,000 random fault schedules. Each of five mutations has some |
| No clock: only the last heartbeat bounds `earliest` | Safe, and refuses 111 of 300 sequential writes in a healthy cluster, against 0 |
| Pending predecessors count too | Refuses a write because of an abandoned one, in 25 of 200 runs |
| Times of a leader without a commit count | 18 of 6,000 schedules misorder: its predecessor can still register writes |

## A leader frozen with its clock

The others then overestimate leader time. 376 of 6,000 such schedules misorder, and 41 if a write whose
bounds contradict each other is refused. That is built.

The first guess was that the answer to the first attempt closes the rest: its time, less 111% of the
write's age, is a lower bound that no freeze of the leader can raise. With it 37 schedules still misorder,
all with a task of an earlier term. It also puts every write in doubt while answers queue. Not built.

Those 37 are a limit. Take a heartbeat at leader time 0, a write A that reaches a follower 40 ms later, a
write B that the leader registers at leader time 10, and then a crash of the leader. Without a freeze, A
follows B, and may be the same client's next write. With a freeze of 200 ms after the heartbeat, B is
170 ms later than A. The other nodes see only that B's append took 200 ms longer, which a slow network
also causes. A rule that is safe in the second run must refuse A in the first, which is the rule without
a clock. The error is at most the length of the freeze.

The samples from before a freeze contradicted every write for 1.6 s. A node now discards them at the
first such refusal. Discarding them whenever a few heartbeats are late would lose the good samples of a
busy node.

## Writes that wait for a new leader

The model accepts 0.1 refusals for each election, at 400 writes a minute on 20 ids. But a planned restart
must fail no request, and with the plain rule `rolling_restart_fails_no_request` failed 1 of 6 runs. The
waiting writes reach the new leader in any order, and each has its `earliest` in one term and its `latest`
in the next, so any two are in doubt. Three changes, not measured separately:

- A new leader gives out no position for 1.5 heartbeat intervals, and then in the order of age.
- The first attempt of a term has the payload. Before, the oldest writes lost a round trip to `Incomplete`.
- Such a write has a second lower bound, a negative time on the new leader's clock. Two writes that have
  waited for `t` are in doubt only if they are less than about `t / 5` apart.

A trace then showed followers without any time of the new term: the commit index that a lagging follower
gets is of an earlier term. The leader now sends its time to all once it has committed.

## The kernel's arrival time

The model took it as exact. An independent check on real processes showed that it could be too late, as in
0.3.0: an age of up to 10 ms counted as 0, and a stall between `TCP_INFO` and the clock reading postdated the
write by the whole stall. With injected stalls, about half of 40 writes reverted a later one in each case. The
arrival is now an interval, from a clock reading before the call, less the age and one tick, to at most 21 ms later.

That fixed length made 1.8-3.5% of 32 concurrent writes to one id fail on four saturated cores. The interval now has the two
ticks of the actual kernel, and in alternating runs 0.9-2.4% fail. The guess that the constant was the whole cause was wrong.
The clients' own times show that these writes are overtaken, most by 12 to 25 ms, and one in seven by more. Two intervals of 8 ms, the
margin for clock rates and the delay of a busy leader put the former in doubt. Software receive timestamps would remove
at most the 8 ms, and need `recvmsg` on the path of every search. Giving the late write an earlier position would make the order
after an abandoned write depend on clocks.

## A handover between regions

With 60 ms between voters, a handover refused writes of a single node. A new leader's first append fails until a majority has
answered, and each failure rejected the waiting attempts. Their repetitions took 50 ms and a round trip, and so missed the
75 ms in which the session sorts its first writes. The attempts now wait, and the 75 ms start at the first commit.

## The leader's cost

A write that cannot proceed waits for one other write, and runs again when that one changes. Conflicts
are found in an inverted index from ids to writes, one for the listed writes and one for the recent tasks.
Write sets are read once, and only for a write that meets a listed one or is in doubt. The task state's
queue and its closed ids, which every replica scanned for every task, have indexes too.

What still grows: a write set of over 1,024 ids is compared with each later write, a settings change
visits all pending writes, and a poll names all queued writes of its node, so polls are spaced by 20 µs
for each. A write in doubt skips the tasks of its own process one by one if they share an id with it.

Every write is confirmed by one token. So every refusal of the leader is final, and no write is listed
only to be confirmed or refused. An unlisted write is listed once a ready one has waited 50 ms for it. A
load that delays all writes alike lists none. The leader refuses a write beyond 4,096 unlisted ones.

## Beside release 0.3.0

An old node's strict bounds name the new leader's boot clock, which that leader converts. An old leader
gets strict bounds from the last `clock.read`, which is sampled every 100 ms while it leads. A task of an
old leader has no bound. Counting it as received at the election would refuse every write that waits
through that election, as soon as any task is truncated. Its timestamp therefore decides, as in 0.3.0.

Five sequential clients, each changing one id as fast as it can, ran through a rolling upgrade of three nodes
with nine handovers. Three early versions refused 6 to 8 of about 11,000 writes, nearly all at a handover between
releases. One write's age loaded tasks that then counted for every write, a retry's wait was counted twice, and an
old voter's sample was up to a second old when it became the leader. The last version refused none, in one run.

## Cost

Three nodes and the load generator shared four cores of a busy machine. Each write changed one of 20,000 prices.
The release builds alternated, three runs of 5 s each, and the new one also has the admission limit of the receiving node.

| | 0.3.0 | Now |
| --- | --- | --- |
| 16 connections: writes a second | 1,998, 1,769, 1,869 | 1,813, 1,686, 1,860 |
| 16 connections: the leader's CPU time for a write, in µs | 595, 677, 600 | 702, 722, 598 |
| 900 connections: writes a second | 4,427, 3,679, 4,226 | 5,648, 4,393, 6,835 |
| 900 connections: the leader's CPU time for a write, in µs | 296, 324, 295 | 297, 314, 240 |
| 900 connections: writes refused as in doubt | 0 | 3, 5 and 2 of 23,000 to 36,000 |

With stalls of 150 ms every 3 s, the median acknowledgement rises by at most 1 ms, against 500 ms. A write has as
many messages as before. A new leader's first write waits 75 ms instead of 150 ms.

`rolling_restart_fails_no_request` can still fail on a starved machine. At a load average near 75, with two runs
sharing four cores, it failed 4 of 8 times. Two were the followers without a time, fixed since. In the other two
a write was overtaken by 50 to 100 ms, which 0.3.0 would have sorted unless the later write was already proposed.

The write path, the clocks and the task state shrank from 8,526 to 8,352 lines without tests. The estimate was 1,100
fewer. It had left out the indexes and wakeups that make the leader's cost constant, and the code for 0.3.0.

## A round trip of 200 ms

openraft refuses writes once its last answered heartbeat is older than the lease of 250 ms, and sends one heartbeat at a time. At
200 ms the lease held for at most 50 ms of every 200. An append that was refused for 500 ms restarted the session, whose
waiting writes then returned in any order.

| Option | Result |
| --- | --- |
| Repeat the append for longer | Not built. The writes still wait |
| A longer lease inside openraft | Not built. Followers refuse votes for as long, so a killed leader would cost 650 ms instead of 300 |
| **Repeat a heartbeat every interval, and take the next reply to any of them** | No refusal in the simulator, and the median is within three round trips and 100 ms, without the allowance of another 100 ms |

openraft then dates a contact up to one round trip late. That is safe because the quorum tracker confirms leadership from each reply's own message.

## Refusals below 25 ms are a limit

Two arrivals that read as 24 ms apart are 26.7 ms apart on a clock that is 10% slow, so they must be refused, and the test now
asserts that. A node could keep its own writes in order with a ticket from the first byte to the leader. It was not built:
behind a load balancer four of five conflicting pairs come through two nodes, of which a starved one is late by any amount.
With cores to spare, and all ten rows drawn by the popularity of searches, 0 of 32,000 writes were refused at 2,000 a second,
2 of 40,000 at 5,000, and 26 of 64,000 at 8,000.
