# Overload of writes

## Problem

Five nodes of two cores got ten-row writes at three times their capacity for 10 s. Release 0.3.0 acknowledged 0 of
41,197, changed its leader four times, and had not recovered 8 s later. Nothing bounded the pending writes, and the
leader visited all of them in each pass. Beside 200 clients that sent price lists, a change in another index took 11-21 s.

All figures are wall times on a shared machine at a load average of 40 to 100. In one profile, other work took about
half of the leader's cores. Each row is one run unless it says otherwise, so small differences mean nothing.

## Rule

While writes queue, a node admits as many as it answers in the drain time, 300 ms plus twice its lowest latency. An
index below an equal share is admitted beyond that. Each request costs one lock and a few hash lookups.

## Options

"Goodput" is the share of the same build's closed-loop rate that the second half of the burst acknowledged. That loop
has 900 clients and gets 429 too, so the absolute rates matter as well. Release 0.3.0 reached 1,373 a second in it.

| Option | Closed loop | Goodput | Median latency | Elections |
| --- | --- | --- | --- | --- |
| Limit of 400 ms, on the leader of 0.3.0 | 1,657/s | 0% | | 3 |
| The same with 200 ms | 1,250/s | 132% | 367 ms | 0 |
| 300 ms, on [the new leader](leader-time.md), two runs | 1,321; 1,467/s | 117; 71% | 468; 881 ms | 0 |
| The same with 150 ms | 1,978/s | 84% | 438 ms | 0 |
| 300 ms, and only a growing queue sets a limit | 1,520/s | 75% | 858 ms | 0 |
| And a limit stays while it refuses, and responses wait for the applier (chosen) | 2,140/s | 83% | 432 ms | 0 |

The last row has two changes, whose separate gains in the burst were not measured.

**The target of 80% is missed on a quieter machine.** At a load average of 30, three runs had a closed loop of 3,979, 3,959
and 3,241 a second, and a goodput of 65, 69 and 76%. None had an election, and all recovered within a second. Three runs
that shared their cores with a build and the simulator had 55, 76 and 46%.

| Slowest change beside another index's price lists | Delay | Lists applied |
| --- | --- | --- |
| The limit alone, two runs | 3.4; 5.8 s | 258; 417/s |
| Responses wait for the applier (chosen), three runs | 0.92; 0.66; 0.69 s, medians 0.52-0.58 s | 542; 620; 569/s |

The target of 500 ms is missed. The backlog is 128 tasks plus the admitted writes, at least 32 for each node, at about
2 ms each. Less needs a bound in time instead of tasks, or a leader that registers the indexes in turn.

| Not built | Reason |
| --- | --- |
| A constant limit | It is too high for heavy writes, or refuses 1,000 simultaneous ones that an idle cluster drains in half a second |
| A limit on the age of the oldest write | An election or a feed would cause 429 |
| A queue on the receiving node | A write that waits there has no position, and is refused if another node passes it |
| A limit for each index alone | A flood of 3,000 indexes would have none |
| 500 for every excess write with an `Idempotency-Key` | Most are no retries. One call to the leader every 20 ms finds those that are |

## A window in time

The backlog above was 128 tasks plus all admitted writes, because only the responses waited. Now the registration waits:
the tasks between proposal and application may cost what the applier has applied in the last 100 ms, plus twice the lowest
latency of a task. A task costs 1 and another for each KiB, and the window is at least 128. It clocks itself like a congestion
window: it grows while the applier has spare time. Only the first write of an index waits for it, so a FIFO queue of those
gives the indexes turns. An index without an unapplied task passes.

Three alternating runs at a load average of 125 to 145. They include [the other changes](write-throughput.md) of that commit.

| | Responses wait | The window |
| --- | --- | --- |
| Change beside another index's price lists, median | 1,267; 1,161; 796 ms | 507; 392; 382 ms |
| The slowest | 1,906; 1,701; 1,556 ms | **1,154; 1,183; 817 ms** |
| Lists applied a second | 191; 249; 324 | 229; 352; 505 |
| Closed loop of ten-row writes | 924; 948; 1,590/s | 1,989; 3,483; 2,819/s |
| Goodput at three times that rate | 130; 151; 104% | 93; **74; 69%** |

Neither target is shown to be met: the machine's load varied more than the margins. The goodput is twice as high in
absolute terms. A refusal costs its node 24 µs, so with two for each acknowledgement, a leader that needs 400 µs for a task
keeps at most 89%.

## Searches

With 10,000 clients that retry at once, a refusal that waits at most 100 ms allows 100,000 refusals a second, whatever the
pacing. It now waits up to 2 s. A node on two cores then answered 4,068 searches a second, between 4,650 and 3,591 with 32
clients, and refused 1.4 for each answer. No other search is affected.

A full queue admitted one search of another key, so a key with 300 searches a second got a 503 and waits of 190 ms beside a
flood. Each of up to eight senders now has an equal share of the queue, which is never deferred. Before that change, its p99 was
4.6-6.8 ms alone, 11.5-12.1 ms beside 32 clients and 16.5-20.5 ms beside 500, on four busy cores. **The target of twice the p99 is
not shown.** The rest of the delay is the batching of a saturated executor. Keeping one core idle for the others would remove it,
and was not built: it costs a storefront's only busy key that core whenever a second key is in use.

## Wrong guesses

- **Admission alone suffices.** The old leader stopped finishing writes before any had set a limit.
- **A slow window means overload.** In the simulator, the 300 writes behind a feed set a limit while they drained.
- **A fast window ends the overload.** The limit was lifted and overshot again and again, which doubled the latency.
- **More admitted than finished means growth.** A window counts the writes at both of its ends, so a server of 20
  writes a second under 120% load never got a limit. The queue model in the unit test found that.
- **Acknowledgements show the capacity.** Price lists were acknowledged at 2,300 a second and applied at 450.

## What remains

No CPU cost of the leader grew with the queue: its scheduling pass took 1% of the samples. The first
second of a burst acknowledged half of the capacity, and 0.1-0.3% of the writes got 503 for their order. Overload also
refuses the steady writes to the flooded index, in the same proportion.

## Cost

About 450 lines without tests, and two messages: `write.keys`, and `payload.space` for a node with a full disk. A small body
is copied once more. A refusal is sent after 100 ms, which bounds the load of clients that retry at once.

## The start of a burst

After some bursts, up to 1,000 writes had stayed unanswered for 6-10 s. On a machine with a load average of 120, a burst at three times
the capacity of 630 a second reproduced it: a median of 3.3 s in its first half, 539 timeouts, and 411 refusals as abandoned or overtaken.
The cause comes from the queue model and from reading the code, not from a trace. Only answers set a limit, a node needed 16 of them,
and writes finish in groups that get later as they grow.

Two answers now suffice if 32 writes have queued behind them. And until a limit is set, a node with an overdue write holds one second of its
recent answers, or 128 writes. That covers an election at a steady rate, and does not apply behind a feed.

## A tenant's share

Beside 500 clients of one key, another key with 300 searches a second got 503 for 73 and 89 of 1,800. Its share was a part of the
adaptive limit, which the flood's refusals had shrunk to an eighth. A share now shrinks only for a second after the sender's own refusal.

## Payloads while a member is down

Every retained payload moved to a file after 10 s, with two fsyncs. Packing them into shared files would be a new format, and repacking
the journal a new write path. But the journal already fills its slots under load, so records that share a slot with seven others stay.
It holds about 300,000. The same commit (fbc7e5a8) ended a silent member's pin at 100,000 payloads, whose replay takes longer than a copy.
That was removed: it broke F1 above 14 tasks a second. Beyond the journal's capacity, each retained payload costs a file again.

## On an idle machine

One run each on a 32-vCPU AMD EPYC, with two cores for each node, without profile-guided optimization. The scripts of a run had their own cores.

| Measurement | Result | Target |
| --- | --- | --- |
| Goodput at three times a closed loop of 6,007 writes a second; recovery | **73%**; under 1 s. The slowest answer took 982 ms | 80%; 2 s |
| A price change beside 200 clients' price lists in another index, median; slowest | 240; 350 ms | 500 ms |
| Searches with 10,000 retrying clients, of the 30,000 a second with 32 | **66%** | 70% |
| A key's p99 at 300 searches a second: alone; beside 32; beside 500 clients of another key | 1.5-2.0; 2.5-3.2; **13.6-17.3 ms**, and no refusal | Twice |

The burst's goodput is bounded by its refusals: each acknowledgement comes with three of them on the same two cores, and 0.5% of the writes
were refused for their order. With 500 clients, the flood's refusals and reads pass through the executor's one I/O queue before any share
applies. That is our reading and not a profile. Removing it needs a queue for each sender before a request is parsed.

## The burst on a shared machine again

The build of [the soak](repair.md#an-hour-on-6-million-documents) took the burst five times, at load averages of 70 to 160. None had an election. **Only one run had both half of the capacity and a recovery within 5 s.**
The recovery is the time of the last steady write that failed or took over a second, so one stall by other work can set it. We did not check that this was the cause.

| Closed loop, writes a second | 1,697 | 2,474 | 5,132 | 5,953 | 2,307 |
| --- | --- | --- | --- | --- | --- |
| Goodput | 44% | 51% | 63% | 42% | 77% |
| Recovery, s | 0 | 7 | 0 | 1 | 20 |

## The overload cases on the release build

These ran on e2a91bc0 with profile-guided optimization, on a 32-core Xeon of which 6 to 14 cores had other work.

| Case | Result |
| --- | --- |
| Burst at three times the capacity | 58% of 6,033 writes a second, and recovery within a second. One run |
| 10,000 retrying clients | 15,603 searches a second against 52,204-58,100 with 32 clients: **30%**. Then 14,861 against 25,685-37,343: 58% |
| Rejoin after 60 s at 667 tasks a second | 12.1, 7.2 and 7.0 s, against 1.3-1.8 s with an empty disk. **The first exceeds the case's limit of 10 s more** |

The second run of the retrying clients passed only because its baseline was slower. Both spent 61-64 µs of CPU time on each request, answered or
refused, where 32 clients need 35 µs for an answer. So the cost of a request on 10,000 connections bounds the goodput at about 55% even without
refusals, and 1.1 refusals for each answer halve it. What makes those requests dearer was not profiled.
