# Running at full scale

## Problem

Retention, rejoining, heap and the slowest searches only show at 60 million documents. The hosts and
commands are in [first-release-figures.md](first-release-figures.md).

## Runs

| Commit | Load | Index | At 12,000 searches/s |
| --- | --- | --- | --- |
| `3817f76` | 622 s | 17.4 GB | 1.9 ms of CPU a search; p50 12.6 ms, p99 549-643 ms; 300 MB in 23 s, a price list in 45 s |
| `df67ada` | 531 s | 16.8 GB | 1.2-1.3 ms of CPU; 0.4-1.5% over 10 ms inside the server, 0.6-2.5% with two nodes down |
| `a3c4576` | 394 s | 17.2 GB | About 1 ms of CPU; p99 13.2 and 26.6 ms from two generators; 300 MB in 10.7 s, a price list in 22.9 s |
| `ee3f5a0` | 437 s | 16.6 GB | Not run |
| `6e202b0` | 491 s | 16.7 GB | A whole hour: 0.6-1.1 ms of CPU with indexing; p99 10.3-14.3 ms |
| `50f3b9c` | The same data | 17.3 GB | A whole hour: 0.7-1.3 ms on most nodes; p99 12.9-15.7 ms |

The run on `df67ada` was interrupted after about 48 minutes and its client records were lost. The run on
`ee3f5a0` ended after the load. `a3c4576` ran for 8 minutes: an empty disk was fresh in 65 s against a
plain copy's 108 s. Between the two whole hours, the nodes were upgraded one at a time under load without
a failed search. In the second, our script did not restart the leader that it had killed at 1,836 s, so
two nodes were down for about half of that hour instead of a fifth.

## Findings

- **Round robin saturates the slowest host.** The hosts differ in speed, and one of them set the
  baseline's p99. `--least-requests` sends each search to the node with the fewest open ones.
- **The generator's host sets the latency floor.** With 15% steal time, one generator saw p50 9.0 ms
  and the other 4.5 ms from the same servers. `GET /health` took 5-7 ms and 2-3 ms.
- **The heap was not flat** on `df67ada`: 720 MiB at the start, 1,535 at 4 minutes, 2,480 at 20, 2,830
  at 35, and 4,216-4,347 during price lists. A leak was suspected and none was found. Caches now share
  one limit and large overlays are files. At 8 million documents the peak fell from 2,572 to
  1,624-1,801 MiB. At 60 million, nodes that never stopped then peaked at 2.7-2.9 GiB.
- **Wrong guess: locks caused the tail around a bulk task.** The profile showed throughput instead: a
  search cost 700 µs instead of 450-600 until the starved merge ended.
- **The bottleneck at 28,000 searches/s is search CPU** (71-81% busy). At 20,000 the profile was flat:
  block decoding 7.6%, block search 5.0%, joins 4.4%, typos 7.4%.
- **Overload on 2-core hosts** (`ee3f5a0`): offered 10,000, 14,000 and 18,000 searches/s, five nodes
  answered 9,980, 10,730 and 6,800. On one machine, goodput stayed at 80-99%. The likely cause, not
  profiled, is the tunnel's CPU time for each refusal and retry.
- **Restarted nodes kept up to 1 GiB more heap** in the first whole hour, with hundreds of idle threads
  ([heap.md](heap.md)). That is fixed and has a test.
- **The second hour was slower at the client than the first**, although its build is faster on one
  machine, and the share of searches over 10 ms inside the servers was equal (0.06 and 0.07%). It had
  three nodes for longer, and hosts with up to 0.9 cores of steal time. We suspected the new HTTP
  executor, whose queueing the servers' histogram does not include. Three alternating runs on the same
  hosts at 20,000 searches/s cleared it: 8.3, 6.9 and 5.1% of searches took over 10 ms on `6e202b0`, and
  8.5, 3.2 and 3.0% on `34d51af` (38 s each, after 20 s of warm-up). Writes were not compared.
- **Search tails on hosts are mostly outside the handlers.** 2.4-4.2% of searches took over 10 ms at the
  client and 0.07% inside the servers, which used 2-4 of 8 cores. Of the seconds with p99 > 20 ms, all four
  generators saw 38 of 210 and 72 of 299. Bulk tasks make them 2-4 times as frequent; each replica then receives
  300 MB through the same tunnel.
- **Small writes follow their roofline** of three round trips and three fsyncs
  ([small-writes.md](small-writes.md)): with round trips of about 4 ms, p50 was 18-21 ms, and with 30 ms,
  100 ms. The p99 of 50-95 ms was not traced.
- **A destroyed host delayed writes by up to 1.08 s** in the second hour, and visibility by 1.5 s, which is
  the driver's timeout for a probe.
- **A node that replays 40 minutes ends with an index 2 GB larger** until its merges catch up. Disk use
  then peaked at 23.9 GB, the tightest limit in these runs, and the next snapshot had 19 GB instead of 17.
- **Scale-out.** `df67ada` peaked at 7,570 searches/s on five small hosts and 19,800-24,000 on 15.
  `d78fcc9` reaches 14,830 and 45,130. A third fewer messages per write did not change the 40% rise in
  write latency. Each short step's p99 at 15 replicas is set by its first second, when the generators connect.

## At ten times the size

These are estimates from the figures above.

| Ten times the | First limit | Design that would follow |
| --- | --- | --- |
| Documents | A 167 GB index exceeds 32 GiB of page cache, and a search makes hundreds of dependent reads. With enough memory a search costs 3-5 times as much, and an empty node takes 16-23 minutes | Assign whole indexes to replica groups that follow one log, and route by index. Split an index by primary key only past about 30 million documents; ranking uses no corpus statistics, so results merge exactly |
| Searches | 120,000/s at 0.6-1 ms need 70-120 busy cores, or 15-25 hosts. Every lease holder delays `FinishBatch`, and write latency already rises 40% at 15 replicas | Non-voting replicas fed through a relay tree, with lease reports aggregated on the way back |
| Update bytes | A 300 MB task every 30 s, at 60-115 core-seconds each with its merge, makes every replica index most of the time. A node that is 40 minutes behind needs 23 GB of payloads, more than the disk budget | Index and merge on two replicas and copy the content-addressed files to the others, which took 96-139 s against 491 s for indexing |

## The second release at 60 million documents

[second-release-figures.md](second-release-figures.md) has the figures of `1a9e70d` on one node, and of `ca6c7e0`
on five hosts. 5,000 searches/s per core allows 200 µs for each, of which the kernel and HTTP take about
20. The measured 1,100-1,320 allows 760-900 µs, of which a node with a p99 of 20 ms leaves a part idle.

| Engine time of the mix | µs |
| --- | --- |
| 12 million documents in 40 new indexes | 151-154 |
| 12 million in one index after 4,000 tasks | 565 |

Traffic follows index size, so most searches go to indexes of several million documents. The engine
alone was not timed on all 60 million. Text with facets is a quarter of the second row, and the exact
count up to `maxTotalHits` a third of a text search. A profile of the server on 12 million documents in
eight indexes was flat, except that the kernel cleared pages for 22% of the time while the caches grew.

- **A first run failed at every rate.** It had 8 s of warm-up after a start, and offered `c223e1b` 24,000
  searches/s, of which it served about 9,500. ea02804 served about 6,500 of 8,000. Its data directory
  had 47 GB just after the load, with the spare files.
- **Wrong guess:** that the caches were too small at 60 million ([row-table.md](row-table.md)).
- **An earlier run on five hosts** (`c5db92f`, 200 s) had a p99 of 72 ms and 17,049 wrong answers: part
  numbers were not found by a prefix that ended in a separator or in leading zeros.
- **Small tasks wait for a feed for up to 11 s**, against a target of 3 s, because a busy node indexes the
  feed with idle CPU time only. Raising its priority once a write waits for it was not tried.
- **The migration's time at 60 million** is missing from the alternating runs: the new server ended
  within a second on the old directory, and its log was not kept. A repeat on another machine, with
  107 GB free, migrated in 311 s and then answered 4,957 searches correctly. The first machine may have failed
  the check of free space.
- On five hosts the p99 rose from 10-14 ms with two nodes down to 18-24 ms after their return, and the
  empty node took longer than in the first release, for a smaller index. Neither was traced.

## Figures before the second pass over the engine

These stood in the manual for `da3820e`. The capacity search then had a warm-up of 5 s, and its driver
generated the 300 MB body during the step, so the rates are not comparable with later ones.

| Three runs | This release | First release | Target |
| --- | --- | --- | --- |
| Searches/s per core | **1,320, 1,102 and 1,100** | 838, 839 and 839 | 5,000 |
| The lowest rate that failed, per core | 1,540, 1,320 and 1,320 | 1,176 | |
| Category page p99 at the passing rate | 10-15 ms | 35-44 ms | |
| Small task visible, p99 | **4.8-10.8 s** | 18-28 ms | 3 s behind a feed |
| Heap | **3.5 GiB** | 2.6-3.0 GiB | 3 GiB |
| Data directory, for 29.8 GB of JSON | 32-33 GB | 28-30 GB | |
| Initial load (one run) | 294 s | 332 s | |

| Figure | Measured | Target |
| --- | --- | --- |
| Search latency, p50; p99 | 4-5; **18-21 ms** | p99 of 20 ms |
| Median p99 of a second with two nodes down | **10-14 ms** | 10 ms |
| Seconds with a p99 over 20 ms | **189-286** of 600 | None |
| Small task acknowledged, p50; p99 | 23-24; **71-72 ms** | p99 of 25 ms |
| Small task visible on every replica, p50; p99 | 35-37; **97-146 ms** | p99 of 40 ms |
| The same p99 on the generator whose small tasks waited for its 300 MB tasks | **5.8 s** | 3 s |
| 300 MB of documents; of prices, from the first byte to visible | **11.6; 15.0 s** | A transfer's time + 3 s |
| Slowest acknowledgement when the leader was killed | 0.4 s | 0.5 s |
| Peak heap, without a long task history | 2.7 GiB | 3 GiB |
| A node that was down for two to three minutes is fresh | 6-8 s | |
| The empty node is fresh | **163 s** | 139 s |
| Loading 12 GB of JSON | 266 s | |

The same commit later held 12,000 searches/s for 52 minutes on five other hosts, with a million tasks of
history, a follower down for 40 minutes and two killed leaders: 37.2 million answers, none wrong or failed,
at a p99 of 8.9-14.5 ms and a heap of up to 3.1 GiB. Bulk tasks were visible after 9.8-11.2 s.

## What a million tasks of history exposed

- **A stale 404.** Under 2,200 tasks a second, followers fell 25 s behind, and one answered
  `GET /tasks/UID` with 404 for an acknowledged task. A stale node now answers 503.
- **Full disks.** With the history and the catalog loading at once, 450,000-650,000 files of tiny payloads
  waited for deletion in id order, and the 300 MB payloads behind them. 8-11 GB were on disk with 0.4 GB
  retained, and the load ended with `no_space_left_on_device`. The largest are now deleted first. That
  change has a unit test, and the combined load was not repeated with it.

## The 44-minute run

It began on `13cea99`, and rolled to `cfbc5b9` after 22 minutes. The catalog's load had been interrupted
by the full disks above, and was completed from index 30. The slow host overlapped one restart by mistake.
**Not traced:** every node failed `/health/fresh` for about a second when the absent follower returned, and
twice during the rolling restart. No answer was stale or refused then.

Steps of 15 s followed at once, without bulk tasks. 24,000 searches/s had a p99 of 28-173 ms, and 36,000 of
158-226 ms, with no wrong or failed answer and the servers at most 80% busy. The steps include the generators'
connection setup, and two nodes had just rejoined. The bottleneck was not identified.

## Rates of release 0.2.0 by size and mix

These are the highest rates at which a 4-core node kept p99 within 20 ms beside 400 updates a minute. The
40 indexes also received a 300 MB task. The hosts differed in speed by half.

| Documents | Searches and settings | Searches/s per core | p99, ms |
| --- | --- | --- | --- |
| 24 million in 40 indexes | Every kind, with `partNumberAttributes` (two hosts) | 3,900-5,800 | 12-19 |
| | Every kind, without it | 4,300 | 12 |
| | Every kind, default settings | 4,600 | 12 |
| | Only pages without text | 3,200 | 13 |
| 12 million in one index | Every kind, with `partNumberAttributes` (two runs) | 1,800-2,000 | 6-15 |
| 10 million listings in 8 indexes | A storefront's multi-searches, default settings (two runs) | 180-350 | 13-16 at 350 |

With page cache for 75% of the index, a node on a solid-state disk keeps 56% of its peak throughput, and
with half 36%. Its p99 at that throughput is 25-50 ms.

The manual of that release planned with 1,700 searches/s per core on 60 million documents in 40 indexes, and 1,500 on a single index
of 12 million. The generator ran on the hosts' other four cores:

```sh
job="lockstep-bench main-job --nodes 1 --cores-per-node 4 --steps 4"
$job --documents 24000000 --indexes 40 --profile part-numbers    # or searchable, default; --mix browsing
$job --documents 12000000 --profile part-numbers --bulk-megabytes 0 --step-factor 1.15
$job --documents 10000000 --indexes 8 --schema listings --profile default --bulk-megabytes 0 \
    --initial-rate-per-core 400 --step-factor 1.3 --warmup-seconds 40
```

## The reference scenario on three shards

**Question.** Do five copies of 60 million documents answer 12,000 searches/s correctly beside the update stream, while a follower is
down for 40 minutes and returns, a node starts with an empty disk, and the leader crashes after a 300 MB upload? One machine holds
neither the 140 GB of indexes nor the load. A host's disk holds about 25 million documents, so each copy is three hosts.

**Yes, but not at a p99 of 20 ms.** None of 41.1 million answers in 57 minutes was wrong, failed or stale, and 24 were also audited
against a scan of the model. Five hosts that each hold all 60 million documents have still not run.

### Setup

The build is `02995a51`, without profile-guided optimization. It predates 0.4.0's last changes to retention, snapshot replay and
search. There was one run. Three shards of five members held 40 whole indexes, 8.9, 10.2 and 10.1 GB for each member, on hosts with 8 cores, 32 GiB and 25.6 GB of
free disk. Shard 0 had the five voters and the largest index, of 12 million documents, which received every 300 MB task.

Two options were not the defaults. `--retention-budget-bytes 5000000000` holds 40 minutes of updates and fits these disks, which this build's
default [did not ensure](shards-on-hosts.md#200-million-documents-again-7f9c874d). `--replace-after-ms 0` kept the stopped members, and there were no spares.

```sh
curl URL/indexes --json '{"uid": "parts-00", "shards": [0]}'    # and the other 39, balanced by size
catalog="--documents 60000000 --indexes 40 --seed 77131 --profile part-numbers"
lockstep-bench load $catalog --urls LEADER --concurrent-tasks 4    # 29.9 GB in 304 s
run="lockstep-bench run $catalog --urls URL,URL,... --seconds 3420 --least-requests --audits 8 --timeline timeline.csv"
$run --rate 20 --model-file model.json --event-log events.json &    # sends the updates
$run --rate 4000 --reader 1    # 2 and 3 on other hosts
```

A warm-up of 60 s came first. The driver retries a refused search once, and a search whose connection fails on the other nodes, so a
failure is a search that no attempt answered.

### Faults

A stopped or emptied replica is one member of each shard. Every stop was a SIGKILL. Both crashes and the empty disks fell into the 40
minutes, so three of five voters remained.

| Second | Fault | Outcome |
| --- | --- | --- |
| 300-2,700 | A replica is down | 3.3 GB of payloads were retained. Its members replayed 16,000 tasks without a snapshot. The voter, which had missed eight 300 MB tasks, was fresh after **94 s**, and the others after 30 s. The payloads were deleted within 11 s of that |
| 635 | The leader crashes once it has stored 299 MB that another node received, before the task is registered | Writes resumed after **0.46 s**. The task was acknowledged 2.6 s after the crash, without a retry by the client, and applied once |
| 1,082 | The leader crashes once it has received and stored 298 MB, and the client never retries | Writes resumed after **0.49 s**. No task or document came of it. The followers' partial copies were gone within 2 s, and the leader's when it was fresh again |
| 695; 1,142 | Each crashed leader restarts | Fresh after 5.3 and 3.6 s |
| 1,500 | A replica restarts with empty disks | Its members copied 9.6-10.6 GB each, and were fresh after **51**, 40 and 31 s. A 300 MB task arrived meanwhile |

Afterward all 15 nodes listed the same 23,540 tasks and had one digest, and `lockstep cluster verify` passed. Each of the 23,497 tasks
that the driver saw acknowledged had succeeded, no update had two tasks, and no payload remained.

### Latency

A search's figures are medians over each generator's seconds. The driver keeps no histogram for 5 s, so the p99 of the worst 5 s is given by
bounds: the highest p99 that one generator had in five consecutive seconds, and its worst second. Steal is the mean of the members that ran.

| Phase, in seconds | Search p50; p99, ms | p99 of the worst 5 s, ms | Windows of 5 s with a p99 over 20 ms | Small task acknowledged, p50; p99, ms | Steal, % |
| --- | --- | --- | --- | --- | --- |
| All nodes up, 0-300 | 9; 42 | 108-418 | 296 of 296 | 29; 91 | 20 |
| A replica down, 300-635 | 10; 45 | 106-233 | 331 of 331 | 39; 108 | 23 |
| And the first leader, 635-705 | 9; 37 | 60-130 | 66 of 66 | 39; 125 | 19 |
| And the second, 1,082-1,150 | 8; 37 | 50-76 | 64 of 64 | 82; 224 | 16 |
| And an empty replica, 1,500-1,560 | 9; 42 | 83-126 | 56 of 56 | 69; 8,960 | 14 |
| A replica down, 1,560-2,700 | 8; 33 | 73-401 | 1,127 of 1,136 | 34; 112 | 16 |
| Its return, 2,700-2,850 | 9; 38 | 72-270 | 146 of 146 | 34; 128 | 17 |
| All nodes up, 2,850-3,420 | 7; 31 | 97-397 | 551 of 566 | 30; 106 | 14 |

Over the whole run the three generators had a p50 of 8-11 ms and a p99 of **40, 59 and 68 ms**, and the slowest search took 582 ms. Small tasks were
acknowledged after 35 ms (p99 145) and visible on every fresh node after 69 ms (p99 231). 300 MB of documents were visible after 5.3-9.1 s, and of prices after
9.2-17.2 s. The heap peaked at 2.5-2.7 GiB, and at 2.96 GiB on the voter that replayed.

- **The tail follows steal time, not the faults.** Members lost 17% of their CPU time to other virtual machines, and generators 9-25%. Over intervals of
  30 s, steal and the p99 have a correlation of 0.81: the tenth with the least steal (9%) had 25 ms, and the tenth with the most (20%) had 48 ms. The servers used 14% of their cores. In a later minute at the same
  rate, `GET /health` alone had a p99 of 15-28 ms, and searches 23-54 ms. Two of three searches make a second hop, since the driver knows no shards.
- **Twice the rate was served.** A further minute at 24,000 searches/s with a 300 MB task had no wrong or failed answer, at a p99 of 39, 52 and 257 ms.
- **Small tasks still wait for a feed.** 90 of about 22,000 took over 1 s, all sent while a 300 MB task was in progress. The slowest took **12.9 s**, against a
  target of 3 s. Eight exceeded the driver's timeout of 10 s, and were retried with their idempotency keys.
- **A replay needs disk for its merges.** The returned voter's index grew to 12.2 GB beside the others' 9.1, and a merge waited once for 15 GB of free
  space. Its index had the others' size by the end. No disk had less than 3.9 GB free in any sample.
- The leader withheld a slow member's lease 27 times, including the load. The longest such interval of a node without a fault was about 9 s, after a price list.
