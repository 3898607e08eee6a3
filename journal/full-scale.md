# Running at full scale

## Problem

Retention, rejoining, heap and the slowest searches only show at 60 million documents. The hosts and
commands are in [the manual](../docs/performance.md).

## Runs

| Commit | Load | Index | At 12,000 searches/s |
| --- | --- | --- | --- |
| `3817f76` | 622 s | 17.4 GB | 1.9 ms of CPU a search; p50 12.6 ms, p99 549-643 ms; 300 MB in 23 s, a price list in 45 s |
| `df67ada` | 531 s | 16.8 GB | 1.2-1.3 ms of CPU; 0.4-1.5% over 10 ms inside the server, 0.6-2.5% with two nodes down |
| `a3c4576` | 394 s | 17.2 GB | About 1 ms of CPU; p99 13.2 and 26.6 ms from two generators; 300 MB in 10.7 s, a price list in 22.9 s |
| `ee3f5a0` | 437 s | 16.6 GB | Not run |

**No one-hour run is complete.** The run on `df67ada` was interrupted after about 48 minutes and its
client records were lost, so it has only the servers' figures and no verdict on the answers. The run on
`ee3f5a0` ended after the load. Also not run: a 25 GB transfer over a throttled link, and the
replacement of a whole host at this size (its disk was wiped instead).

## Findings

- **Round robin saturates the slowest host.** The hosts differ in speed, and one of them set the
  baseline's p99. `--least-requests` sends each search to the node with the fewest open ones.
- **The generator's host sets the latency floor.** With 15% steal time, one generator saw p50 9.0 ms
  and the other 4.5 ms from the same servers. `GET /health` took 5-7 ms and 2-3 ms.
- **The heap was not flat** on `df67ada`: 720 MiB at the start, 1,535 at 4 minutes, 2,480 at 20, 2,830
  at 35, and 4,216-4,347 during price lists. A leak was suspected and none was found. Caches now share
  one limit and large overlays are files. At 8 million documents the peak fell from 2,572 to
  1,624-1,801 MiB; that is unconfirmed at 60 million.
- **Wrong guess: locks caused the tail around a bulk task.** The profile showed throughput instead: a
  search cost 700 µs instead of 450-600 until the starved merge ended.
- **The bottleneck at 28,000 searches/s is search CPU** (71-81% busy). At 20,000 the profile was flat:
  block decoding 7.6%, block search 5.0%, joins 4.4%, typos 7.4%.
- **Overload on 2-core hosts** (`ee3f5a0`): offered 10,000, 14,000 and 18,000 searches/s, five nodes
  answered 9,980, 10,730 and 6,800. On one machine, goodput stayed at 80-99%. The likely cause, not
  profiled, is the tunnel's CPU time for each refusal and retry.

## At ten times the size

These are estimates from the figures above.

| Ten times the | First limit | Design that would follow |
| --- | --- | --- |
| Documents | A 167 GB index exceeds 32 GiB of page cache, and a search makes hundreds of dependent reads. With enough memory a search costs 3.2 times as much, and an empty node takes 11 minutes | Assign whole indexes to replica groups that follow one log, and route by index. Split an index by primary key only past about 30 million documents; ranking uses no corpus statistics, so results merge exactly |
| Searches | 120,000/s at 0.6-1 ms need 70-120 busy cores, or 15-25 hosts. Every lease holder delays `FinishBatch`, and write latency already rises 40% at 15 replicas | Non-voting replicas fed through a relay tree, with lease reports aggregated on the way back |
| Update bytes | A 300 MB task every 30 s, at 11-23 s each plus its merge, makes every replica index most of the time. A node that is 40 minutes behind needs 23 GB of payloads, more than the disk budget | Index and merge on two replicas and copy the content-addressed files to the others, which took 65 s against 394 s for indexing |
