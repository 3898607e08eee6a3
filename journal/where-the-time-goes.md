# Where the time goes

## Question

Five replicas on separate hosts run the main job. In each phase, how far is the time from the hardware's limit, do the hosts
compute, send, use the disk or wait, and what fails first when the load rises? One machine cannot answer that: it has neither the
cores for five 8-core nodes nor a network. [shards-on-hosts.md](shards-on-hosts.md) has the same table for shards.

## Method

`tools/lockstep-bench/phases/sample.py` runs on every host. Four times a second it records the CPU states, the CPU time of the
node's threads by name, network and disk counters, and the node's metrics. `--event-log` records each task's times at the client,
and `report.py` joins the two.

```sh
sample.py --pid-file node.pid --url http://127.0.0.1:7700 --interface eth0 --disk vda > n1.samples &    # on each host
catalog="--documents 24000000 --indexes 40 --seed 61803 --profile part-numbers --urls URL,URL,URL,URL,URL"
lockstep-bench load $catalog --event-log load.events
lockstep-bench run $catalog --seconds 180 --rate 20 --bulk-interval 60 --model-file model.json --event-log bulk.events &
lockstep-bench run $catalog --seconds 180 --rate 4000 --least-requests --reader 1    # 2 and 3 on other hosts
report.py --nodes n?.samples --phases load.events bulk.events
```

**The size is 24 million documents on each replica, not 60**, because a host has 24 GB of free disk. The hosts are AMD EPYC virtual
machines with 8 cores and 32 GiB. Their traffic passes through a tunnel that uses their cores. Measured before the run: a round trip
of 1.5-1.9 ms, 222-326 MB/s on one TCP stream and 347-445 on eight, 278-370 MB/s of disk writes, and 0.3 ms for a synced write.

Two of the five were **slow hosts**: other virtual machines took 29-57% of one's CPU time (steal), and 5-57% of the other's. They
were kept, since a real cluster has such hosts, and some rows were repeated with those two nodes stopped.

## Five replicas, f1e084fe

A plain release build. All phases but the load ran beside 12,000 searches/s and 400 tasks a minute. No answer was wrong. Of five
hosts, 90% means the last. Shares are percentages of all CPU time up to then: the node's process (computing), the tunnel and kernel
threads (sending), I/O wait (disk), steal, and idle (waiting). Times of the 300 MB task run from its first byte, in two tasks.

| Phase | Limit, and how it is counted | Half | 90% and last | Computing, sending, disk, steal, waiting | Waiting for | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- |
| Load of 12 GB | 94 s: 750 core-seconds on 8 cores. The link needs 54 s, and the 32 GB written 87-115 s | 163 s | 194 s | 57, 7, 1, 9, 26 | The next payload: preparation runs for at most 69% of the time | A slow host missed preparations, redid them while applying, fell behind and copied two snapshots |
| 300 MB: uploaded | 1.4 s: one TCP stream | 1.8; 3.5 s | | In the next row | | The second went to the slow host |
| Stored | 1.4 s: relayed while it arrives | **8.7; 9.7 s** | 10.5; 9.7 s | 22, 8, 0, 24, 45 | **The relay**: every replica received 25-38 MB/s | The slow host relayed all bytes to the next, and set the rate of all |
| Prepared | 2.2 s: 14 core-seconds on the 6.5 cores that searches leave, while it arrives | 13.7; 13.2 s | 16.0; 14.2 s | 50, 4, 0, 18, 28 | It begins after the last byte. Finished hosts wait for the others | A slow host |
| Applied | 10 ms later: two round trips | 14.0; 14.5 s | 16.5; 14.5 s | 32, 8, 0, 19, 41 | A quarter of the majority's time more, for the minority | The same |
| Merged | 8 s later: 2.7 GB written. Its 20 core-seconds need 3 s | 29; 28 s | 42; 37 s | 28, 6, 0, 19, 46 | Its three threads use only 1.6 cores | A slow host |
| The same without the slow hosts: stored; prepared; applied; merged | 1.4; 2.2; 2.2; 10 s | 2.3; 5.8; 6.1; 17 s | 2.8; 5.8; 6.3; 19 s | Until stored 35, 14, 1, 8, 42; then 75, 8, 0, 4, 12 | Preparation waits for the last byte | Steal of 11% |
| Leader killed: slowest write | The election timeout | 0.29; 0.28 s | | Idle | The timeout | |
| Empty node is fresh, 11.8 GB | 32-42 s: its disk | 63 s | | 11, 12, 1, 25, 50 | Three sources, at 201 MB/s together | |

| Single requests | Limit | p50 | p99 | Where the time goes |
| --- | --- | --- | --- | --- |
| Search, at generators with under 13% steal | 3 ms: a round trip, 0.3 ms of CPU and the driver's timer | 3.8-4.4 ms | 25-30 ms | Hosts: 14, 7, 0, 19, 59. A search takes 350 µs of CPU, 225 of it in the engine, so the tail is steal |
| The same without the slow hosts | | 3.4-4.4 ms | 8-15 ms | Generators with more steal saw 24-76 ms from the same nodes |
| Small task acknowledged | 6 ms: three round trips and three syncs | 15 ms | 105 ms | Waiting for messages. Without the slow hosts, 14 and 36 ms |
| Visible on half; on all | 8 ms | 22; 48 ms | 109; 263 ms | The slowest host was last in 379 of 399 tasks. Without the two, 21 and 45 ms on all |
| The same with a bulk task each minute | | 27; 52 ms | **9.0; 9.1 s** | Tasks that share an id with the bulk task wait for it |

A price list of 203 MB (4.8 million rows) costs 12-16 core-seconds to prepare, like 300 MB of documents, and 12-20 to merge. The heap
peaked at 2.9 GB.

### Raising the load

Steps of 18 s with the small tasks, from six generators. The ranges cover the generators.

| Searches/s | p50, ms | p99, ms | Failed | The healthy hosts: computing, sending, waiting |
| --- | --- | --- | --- | --- |
| 24,000 | 4-8 | 27-46 | 0 | 31, 11, 49 |
| 40,000 | 4-22 | 27-144 | 0 | 39, 13, 45 |
| 56,000 | 5-152 | 84-1,073 | 24 | 55, 12, 30 |
| 72,000 | 6-132 | 108-803 | 0 | 63, 13, 23 |
| 96,000 | 26-1,147 | 369 or failed | 11% | 74, 14, 6 |

**Generators with 50% steal fail first, and then the nodes' CPU**, at 80,000 searches/s. A healthy host then answers 20,300 a second
at 280 µs each, and refuses the excess at `--max-waiting-searches`.

Steps of 12 s of the update mix without searches and bulk tasks. Its 3% of tasks of 0.1-5 MB are most of its bytes.

| Tasks/s | Acknowledged, p50; p99 | Visible on all, p99 | What failed |
| --- | --- | --- | --- |
| 100 | 12; 100 ms | 0.75 s | Nothing. The slow hosts were still merging after a restart |
| 300 | 15; 163 ms | 1.1 s | The slowest host lost its lease. Six writes were refused for their order, with 500 `write_outcome_unknown` |
| 800 | 0.3; 17 s | 17 s | About 390 a second were registered, and 94,000 attempts got 429. Both slow hosts fell behind |

At 800 the healthy hosts computed for 62% of the time. Merges were the largest named part, at 1.7-2.0 cores and 240 MB/s of writes.

## Five replicas again, 7f9c874d

The same job after the relay chain, the cheaper preparation and the batched small writes, still without profile-guided optimization. **These are other
hosts, so the two tables are no paired comparison.** Each host lost 3-33% of its CPU time to steal, and in the bulk tasks' phases the mean was 12-37%. No
answer was wrong or failed.

| Phase | Limit | Half | 90% and last | Computing, sending, disk, steal, waiting | Why the last was last |
| --- | --- | --- | --- | --- | --- |
| Load of 12 GB | 82 s: 655 core-seconds. The 32 GB written need 87-115 s | 172 s | 172 s | 47, 7, 2, 13, 32 | No tail: no replica copied a snapshot |
| 300 MB: stored | 1.4 s | 3.7; 5.9 s | 9.2; 11.4 s | 30, 8, 0, 29, 32 | A slow host, which no longer delays the majority |
| Prepared | 2 s | 5.7; 10.4 s | 8.7; 11.9 s | | The same |
| Applied | 2 s | 6.9; 10.7 s | 12.9; 15.4 s | 44, 6, 0, 19, 31 | The same. It lost its lease for 4-6 s |
| Merged | 10 s | 22; 24 s | 28; 32 s | 26, 8, 1, 17, 48 | The same |
| Leader killed: slowest write | The election timeout | 0.13 s | | | |
| Empty node is fresh, 12.1 GB | 33-44 s | 65 s | | | |

| Single requests | Limit | p50 | p99 |
| --- | --- | --- | --- |
| Search; with a bulk task every 50 s | 3 ms | 3.6-4.1; 4.0-4.4 ms | 16-18; 24-29 ms |
| Small task acknowledged | 6 ms | 27 ms, on a leader with 33% steal; 18 ms later | 96 ms |
| Visible on all; with the bulk tasks | 8 ms | 41; 49 ms | 166 ms; 5.4 s |

- **The load is no faster**, although it needs an eighth less CPU time. Preparation runs for only 40-55% of the time: with two tasks in flight, a
  task spends 1.2 s in its upload and 4.1 s until its acknowledgement. That coordination is what stands in the way, and not the CPU.
- Preparation still begins after the last byte, and the merge still writes nine times the task's size.
- 40,000 searches/s had a p99 of 71-84 ms without a failure. The update mix still saturates at about 430 tasks a second.
- **A first attempt was void.** The leader's applier stalled for 14 s during the load, and the leader handed over. That stall was not traced. `lockstep-bench load` asked it for a task,
  got the documented 503, and ended without a retry, which it still does. The checker then reported the parts of the 23 unloaded indexes as missing.

## One node with 60 million documents, f1e084fe

One 8-core node on an idle 32-core AMD EPYC without AVX-512, under `main-job --documents 60000000 --indexes 40 --profile part-numbers --seed 40317
--steps 3`. Thread times are from `/proc`, as above. Six runs used one binary and one data directory. No answer was wrong.

| Phase | Limit | Time | Shares |
| --- | --- | --- | --- |
| Load of 29.8 GB | 189 s: 1,511 core-seconds on 8 cores | 214 s | 88% computing: preparation 1,062 core-seconds, merges 213, apply 80. 74 GB written, with 10 s of I/O wait |
| A passing step of 20 s | 2,244-2,597 searches/s per core, the peak without updates | 1,676-1,935 per core, at a p50 of 2.3-3.2 ms and a p99 of 7-17 | Of 160 core-seconds, searches 119-133 (384-467 µs each), preparation 12-14, idle 7-25. No I/O wait or major fault |
| 300 MB visible in that step | 8 s at its share of 1.6 cores; 1.8 s on all | 9.4-11.3 s | Upload 1.4-2.0 s, then preparation |
| Small task visible | | p50 10-13 ms, p99 4.1-5.9 s | Waiting for the 300 MB task |

The CPU fails first: failing steps are 98-99% busy, and 9-20% past the passing rate 1.4-12% of the searches fail. Odd and even runs of
the same binary differ by 14%, so three pairs do not resolve 15%. At this size the profile is not flat: decoding and intersecting
posting lists take about 25%, and gathering and filtering rows 9%.

## What follows

| Finding | Kind | Change that it calls for |
| --- | --- | --- |
| One slow replica makes a payload four times as late on the majority | Coordination | Keep slow members out of the relay's interior |
| Transfer and preparation run one after the other | Coordination | Prepare while the payload arrives |
| Preparation is 70% of a load's CPU time, and a 300 MB task writes 3 GB | Computing | Less work for each document, and smaller merges |
| Searches saturate the CPU, and four fifths of it is the engine | Computing | Less work for each search |
| A rejoin is within twice its limit | | None |

## The feed as one pipeline

**Question.** The feed now overlaps its transfer with its preparation ([ids](upload-ids.md), [early preparation](early-preparation.md), [admission](preparation-admission.md)). On loopback that
gains nothing, because the transfer takes no time. How much earlier is it visible between hosts, and does the load get faster? Five 8-core hosts and four for the clients are the least that answer it.

**Method.** As above, with `--seed 70913 --audits 0`, 90 s of updates and `--bulk-interval 35`: two feeds of 299 MB with a price list of 203 MB between them, beside
12,000 searches/s. Release 0.4.0 (94c150a4) ran twice and 9a28ad41 three times on the same hosts, each from empty directories. Idle, the hosts had a round trip of
3.6-6.2 ms from the writer, 93-162 MB/s on one TCP stream, and 404-719 MB/s of disk writes. **Steal varied more between runs than the load's time between builds**,
and one **slow host** lost 41-55% of its CPU time during the searches of every run.

| Runs, in their order | 1: 0.4.0 | 2: 9a28ad41 | 3: 0.4.0 | 4: 9a28ad41 | 5: 9a28ad41 |
| --- | --- | --- | --- | --- | --- |
| Load of 12 GB, s | 148 | 213 | 213 | 169 | 162 |
| Steal in the load, %: mean; worst host | 6; 18 | 16; 57 | 16; 54 | 12; 37 | 9; 33 |
| Steal in the searches, %: mean | 20 | 19 | 16 | 16 | 12 |
| Each feed visible on a majority, s after its first byte | 7.1, 7.5 | 6.8, 4.7 | **36.8**, 5.4 | 3.8, 4.6 | 3.5, 4.2 |
| After its last byte | 5.3, 5.8 | 5.1, 3.0 | 3.3, 3.7 | 2.2, 2.1 | 1.8, 2.4 |
| The last delayed small task, s after that byte | 5.4, 5.8 | **7.2**, 3.0 | 3.4, 3.8 | 2.2, 2.1 | 1.8, 2.4 |
| The price list, s after its first byte; the last delayed small task, s after its last | 14.2; 7.6 | 5.1; 4.1 | 9.7; 6.6 | 7.9; 4.6 | 7.0; 4.7 |
| 574 small tasks visible on a majority: p50, ms; p99 and slowest, s | 25; 4.6, 5.6 | 25; 2.2, 6.5 | 27; 2.5, 6.0 | 28; 1.5, 4.1 | 18; 0.8, 4.2 |
| Of those, over 250 ms | 15 | 11 | 31 | 9 | 9 |
| Search p50, ms, at three generators | 4.0-5.9 | 3.4-4.1 | 3.2-4.6 | 3.0-7.8 | 2.8-4.1 |
| Search p99, ms | 33-50 | 24-31 | 17-23 | 24-46 | 21-27 |
| Refused attempts of writes | 0 | 0 | **325** | 0 | 0 |
| Peak heap, GiB | 2.7 | 2.9 | 2.7 | 2.7 | 2.7 |

None of each run's 1.2 million searches was wrong or failed, and no write was refused for its order. In run 3 the slow host was still behind after the load. The first
feed got 429 ten times, and a task of 1.2 MB got 429 169 times and 500 `write_outcome_unknown` 146 times. The next table omits that feed. Its times are ranges
from samples every 0.25 s, which lag the client's by up to 0.5 s, and its shares are means.

| Phase | Limit | Build | Half, s | 90% and last, s | Computing, sending, disk, steal, waiting | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- |
| Load | 70-91 s: 560-725 core-seconds. 32-34 GB written need 45-84 s, and one stream 74-129 s | 0.4.0 | 145-208 | 177-278 | 43, 6, 6, 11, 34 | 42% I/O wait in run 1. In run 3 the slow host began three snapshot copies |
| | | 9a28ad41 | 158-208 | 191-306 | 45, 6, 2, 12, 35 | The slow host began two or three copies in every run |
| 300 MB: stored | 1.6 s: the fastest upload | 0.4.0 | 2.9-4.6 | 7.3-11.3 | 32, 8, 0, 22, 38 | Steal of 44-64%, in this and all later rows |
| | | 9a28ad41 | 2.2-3.2 | 5.7-13.0 | 39, 7, 0, 15, 38 | |
| Prepared | 2 s: 8-13 core-seconds on 6.5 cores, while it arrives | 0.4.0 | 4.6-6.0 | 6.4-7.3 | In the row above | The slow host prepared only while applying, and is not counted |
| | | 9a28ad41 | 3.0-6.2 | 6.0-12.8 | In the row above | |
| Applied | 2 s | 0.4.0 | 5.9-7.8 | 11.1-16.5 | 40, 4, 0, 19, 36 | It lost its lease |
| | | 9a28ad41 | 3.8-7.2 | 8.4-19.3 | 40, 5, 0, 10, 45 | The same. In run 2 it was still behind after the load, and applied the first feed after 62 s |
| Merged | 10 s | 0.4.0 | 18-21 | 28-99 | 14, 3, 1, 11, 71 | Times over 35 s include the next tasks' merges |
| | | 9a28ad41 | 15-23 | 26-98 | 18, 5, 1, 9, 67 | |

**The feed is visible earlier: the median fell from 7.1 to 4.4 s, without the refused feed. The load is not measurably faster:** the two runs with equal steal both took 213 s.

| Target | 9a28ad41 | What stands in the way |
| --- | --- | --- |
| 300 MB visible on a majority in 4 s | Met by two of six feeds: 3.5-6.8 s | The upload takes 1.6-2.6 s. A host of the majority prepares for 2.5-6.4 core-seconds before the last byte, and 2.9-9.8 after it. The acknowledgement follows the majority's preparation by another 0.4-0.6 s, probably the wait for the minority |
| A price change that shares an id, 2 s after the last byte | Met by one of six: 1.8-7.2 s. 4.1-4.7 s behind the price list | It waits for the feed. The 7.2 s had a leader with 52% steal, which registered the feed before it had prepared it, and took 4.1 s to apply it. Four small tasks from before the registration were acknowledged only 2 s after the feed, and the leader then handed over |
| One that shares none, 250 ms; 2 s with a fault | Not established | The event log has no ids. No task that overtook a bulk task took over 250 ms, against 22 in 0.4.0, also when the slow host received the price list. Two tasks sent after the feed of that slow leader took 0.9 and 1.1 s. No node was made to fail |
| Load in 120 s | Not met: 162-213 s | The hosts are idle for 32-40% of the time, and the one with the least steal for 42-58%. With two tasks in flight, one spends 1.7-2.3 s in its upload and 3.2-4.2 s until its acknowledgement. In run 2 the leader handed over twice, because its index had stopped applying tasks |
| 300 MB on one node | Not measured here | |
