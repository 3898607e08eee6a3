# Shards on separate hosts

## Questions

1. Do 8 partitions of 3 members load 200 million documents faster than one node would, and answer 12,000 searches/s at a p99 of 30 ms
   beside the update stream, through the loss of a host and of a zone? One machine holds neither the 300 GB of replicas nor the
   tail of a fan-out between hosts.
2. Does the fan-out with batched calls and a load-aware choice of members remove the tail and the collapse of the first run? Both
   builds run alternately on the same 27 hosts, with 60 million documents, which load in a third of the time.
3. Do search throughput and load rate grow linearly with whole indexes on 1 to 8 shards, and do they serve the reference catalog of
   60 million documents? Small members answer that, since only the ratio matters.
4. After the changes that these runs caused, what are the answers to the first question, and the table of five replicas?

The hosts, the method and the shares are those of [where-the-time-goes.md](where-the-time-goes.md). Three voters held no documents, and each
of three zones had one voter and one member of each shard. One generator sent the updates, and four sent searches to the 24 members,
each to the one with the fewest open requests. A lost host or zone was cut off silently, so no connection was reset.

**Steal time dominates every latency here.** At any time three to six members lost 30-60% of their CPU time to other virtual machines,
and which ones changed within minutes. No host was selected or replaced for that.

## 200 million documents, f1e084fe

None of 4.4 million answers was wrong. Twelve were also audited against a scan of the whole model, which takes minutes of 8 cores for each.
Shares are of the members: computing, sending, disk, steal, waiting.

| Phase | Limit, and how it is counted | Half | 90% | Last | Shares | Waiting for | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Load of 99.5 GB, 4 tasks in flight | 290-450 s: every node receives every byte, at 222-347 MB/s. A member's 2,300 core-seconds need 290 s | 849 s | 859 s | 859 s | 34, 10, 3, 12, 41 | Payloads. One wait of 70 s was for a member that was behind | Slow members redid missed preparations, and copied 20 snapshots |
| Its merges | | 889 s | 931 s | 948 s | | | Not traced |
| 300 MB beside 12,000 searches/s: stored | 1.4 s | 7.3 s | 7.5 s | 7.8 s | 41, 12, 0, 12, 34 | The relay, at 40 MB/s | |
| Prepared | 1.8 s: 1.6 core-seconds more | 8.3 s | 8.5 s | 9.0 s | 60, 11, 0, 8, 21 | The last byte | A slow host |
| Applied | The same | 9.3 s | 9.5 s | 9.5 s | 48, 10, 0, 9, 32 | The slow member, and the decision | |
| An empty member is fresh, 12 GB, in an overloaded cluster | 32-43 s: its disk | 111 s | | | | Two sources, at 115 MB/s together | |

The load ran at 117 MB/s, 1.6 times the 72 MB/s of five full replicas. Each member indexes an eighth of the rows, but receives, relays,
hashes and writes all of them, which took about 1.5 of its cores. It held up to 6.6 GB of payloads beside an index of 12 GB.

| Searches/s | p50, ms | p99, ms | Small task acknowledged, p50; visible on all, p50 and p99, ms |
| --- | --- | --- | --- |
| 1,000, during the load's merges | 13-15 | 90-136 | 28; 68, 346 |
| 3,000 | 14-15 | 70-72 | 43; 115, 827 |
| 6,000 | 13-16 | 53-101 | 39; 89, 295 |
| 12,000 | 23-33 | 154-166 | 49; 165, 793 |
| 12,000 with two bulk tasks, a minute later | 18-19 | 78-81 | 49; 120, 8,400 |
| 12,000, the best 8 s (7% steal) | 13-15 | 36-47 in most seconds | |
| 12,000 without one host | 20-31 | **270-315 for all 25 s** | |
| 12,000 without a zone | **1,400** | A quarter failed | Acknowledged within 0.6-3.5 s |
| 16,000 and 22,000 | 1,450 or failed | About 10,000 a second were answered | 660-710 |

The limit of a search is 5.5 ms: two round trips, 0.7 ms on a partition and the driver's timer. At 12,000 a second the members' shares
were 44, 11, 0, 15, 30. A search made 7.4 calls and 0.3-0.8 hedges, and sent 38 KB. It cost 5.5 ms of CPU on the search threads, 1.1 ms on the
peer transport and 1.9 ms in the tunnel.

- **What fails first is the weakest shard.** Without a zone, a shard with one slow member of two saturated, and every search waited for it
  while the other shards were a quarter idle. Calls rose to 9-10.6 for each answer.
- **It stayed overloaded for the 30 s after the zone returned**, when two members of one shard had 50-60% steal, and again later with all
  members up. Even 6,000 searches/s failed without a zone, once the mean steal was 29%.
- Saturated members lost their leases, so some searches got 503 or `stale: true`, and acknowledgements took seconds.
- **A lost member was still called**, and over 1% of the searches waited 250 ms for it.

## The second fan-out, 68feaf42

60 million documents on the same layout, on other hosts with a mean steal of 9-20%. The builds alternated on one data set, for 14 s at the first rate and
11 s at the second. Latencies are those of the median second, and CPU time includes the tunnel. No answer was wrong.

| Build, and its runs | 12,000/s: p50; p99, ms | CPU, ms | 30,000/s: answered | p50; p99, ms | Hedges for each search | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- |
| f1e084fe, three | 14-28; 42-92 | 6.8-7.0 | 27,100-28,300 | 70-592; 280-895 | 0.86 | 5.0-5.2 |
| 68feaf42, three | 14-20; 51-74 | 6.1-6.2 | 29,100-30,000 | 32-43; 97-169 | 0.10-0.21 | 4.0-4.1 |
| The same with `--shard-batch-delay-ms 0`, two | 18-20; 68-74 | 6.8-6.9 | 27,600-29,400 | 54-67; 188-200 | 0.07 | 4.5-4.6 |

Some failures at 30,000 are those of one generator with 60% steal. At 16,000 searches/s, a lost host and a lost zone then failed no search, and after
their first second left the p99 where it was, at 90-100 ms.

**The latency at a moderate rate did not change.** A round takes 10-14 ms, of which a call waits 0.1-0.2 ms in its member's queue and runs
for 0.35 ms. The rest is the slowest of seven round trips between hosts with steal.

## The relay chain, 6a303c73

3.6 GB into 8 partitions of 4-core members, all uploaded to one voter, alternating on the same hosts.

| Build | Load, s | Steal of that voter | Copies that it sent | Members sent, MB/s |
| --- | --- | --- | --- | --- |
| f1e084fe | 51.8; 35.6 | 44; 5% | 1.2; 1.0 | 53-124, for 101 received |
| 6a303c73 | 46.4; 48.0 | 39; 46% | 1.9; 1.7 | 47-84, for 75 received |

That voter's steal decided each run, so the comparison shows no gain or loss. The benchmark sent it every task of a load, and now spreads them.

## Whole indexes, 6a303c73

The same hosts: three voters of 8 cores, and shards of three 4-core members. Each cell is one run, and no answer was wrong.

For scaling, each shard had one index of 1.8 million documents (`--equal-indexes`). Its members were pinned to two cores for the load, with two
tasks in flight for each shard, and to one core for the searches, so that the tunnel had its own cores and eight generators could saturate them.

| Shards | Load, MB/s | Of linear | Answered searches/s, of 6,000; 13,000 offered to each shard | Of linear |
| --- | --- | --- | --- | --- |
| 1 | 32 | | 3,820; 3,130 | |
| 2 | 64 | 100% | Our script ended before this step | |
| 4 | 86 | 67% | 16,800; 15,700 | 110; 126% |
| 8 | 106 | 42% | 31,800; 27,900 | 104; 112% |

- **The load stops at one voter's rate.** All uploads went to one voter, which had 28% steal in the last row. An upload then took 22 s instead of
  3.5, while the time from its end to the acknowledgement stayed at 11 s.
- **The searches are goodput under overload, not a rate that meets a latency limit.** We had guessed 13,000 a second for each shard, so every step was
  too high. More than linear is an effect of that: the members of the single shard spent CPU time on passing refused searches to each other.

The reference catalog, 60 million documents in 40 indexes, was then placed on the 8 shards by size, and the members had all four cores. The
largest index gives its shard a fifth of the traffic. The load took 223 s (134 MB/s) with ten tasks in flight. Members were idle for two thirds of
it, since the benchmark loads the indexes in order, and one index's tasks are prepared one at a time.

| Searches/s | p50; p99 of the median second, ms | Range of the eight generators' p99, ms | CPU for each search: search threads, transport, tunnel, ms | Shares |
| --- | --- | --- | --- | --- |
| 12,000 | 10; 32 | 27-51 | 0.74, 0.47, 1.95 | 16, 12, 0, 13, 58 |
| 12,000 with a 300 MB task | 8; 28 | 25-53 | 0.72, 0.48, 1.99 | 17, 12, 0, 13, 57 |
| 24,000 | 7; 25 | 23-180 | 0.60, 0.32, 1.26 | 24, 16, 0, 12, 48 |
| 40,000 | 10; 36 | 30-138 | 0.53, 0.23, 0.91 | 32, 19, 0, 12, 36 |

No search failed. The p99 of 20 ms is missed at every rate, and does not depend on it: seven of eight searches make a second hop, of 4 ms on average. The 300 MB task
was stored after 4.6 s and applied after 10.4 s. Small tasks were acknowledged after 29 ms (p99 77), and visible on all 27 nodes after 61 ms (p99 114).

## 200 million documents again, 7f9c874d

This build has the relay chain, parses only a member's own rows, hedges after twice the median latency and bounds a call's queue time. It has no profile-guided
optimization. **The hosts are others than in the first run**, with a mean steal of 5-19%. None of 3.1 million answers was wrong, and none was audited.

**The first load failed after 47 GB**, which it had taken at 145 MB/s with seven tasks in flight. One member lagged, and the cluster retained 20 GB of payloads for it.
The default retention budget follows the leader's disk, where no index takes space, so the other members' disks of 25 GB filled. A write then got 422
`no_space_left_on_device`, which clients do not retry. Nothing was lost. **That is not fixed**: the budget should follow the fullest disk of each shard. The second load had
`--retention-budget-bytes 4000000000`.

| Phase | Limit | Half | 90% | Last | Shares | Waiting for | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Load of 99.4 GB | 290-450 s | 977 s | 977 s | 979 s | 26, 9, 4, 9, 52 | A task took 15 s from its upload to its acknowledgement. Members copied 21 snapshots, and 15 attempts got 429 for them | No tail |
| Its merges | | 999 s | 1,025 s | 1,030 s | | | Not traced |
| 300 MB beside 12,000 searches/s: stored | 1.4 s | 3.7 s | 5.5 s | 7.7 s | 42, 10, 0, 11, 36 | The relay | One member, which was also last to apply |
| Prepared | 1.8 s | 4.2 s | 6.0 s | 6.7 s | 42, 8, 0, 10, 39 | The last byte | |
| Applied | The same | 6.7 s | 7.0 s | 9.0 s | 45, 8, 0, 11, 36 | Two members of every shard | The same member |

Latencies are those of the median second.

| Searches/s | p50; p99, ms | Failed | Shares |
| --- | --- | --- | --- |
| 6,000 | 10; 35 | 0 | 25, 9, 0, 11, 54 |
| 12,000 | 18; 52 | 0 | 41, 8, 0, 13, 37 |
| 12,000 with a 300 MB task | 20; 59 | 0 | 46, 8, 0, 12, 33 |
| 12,000 without one host | 20; 55 | 0 | 43, 8, 0, 10, 39 |
| 12,000 without a zone | 21; 49 | 370 in the whole run of 105 s, nearly all in the zone's fourth second | 37, 6, 0, 5, 52, of all 24 |
| 12,000 after its return | 28; 89 | | 42, 7, 0, 19, 32 |
| 18,000 | 24; 61 | 0 | 55, 8, 0, 8, 28 |
| 26,000 | 70; failed | 10%: 23,400 a second were answered | 70, 9, 0, 10, 11 |
| 12,000 right afterward | 20; 59 | 0 | 42, 8, 0, 16, 34 |

When the zone was cut off, the searches that had been sent to it waited for the driver's timeout of 1.5 s, and one write for its 10 s. Small tasks at 12,000
searches/s were acknowledged after 65 ms (p99 162), and visible on all 27 nodes after 115 ms (p99 295).

## What stands in the way

| Target | Result | The obstacle, and the measurement that shows it |
| --- | --- | --- |
| p99 of 30 ms at 12,000 searches/s | **52 ms** | A round takes 12.7 ms, of which a call is queued for 0.3 and runs for 0.6. The rest is transit, wakeups and batching, for the slowest of seven calls. Seconds with less steal had 34-39 ms. Hosts without steal were not available |
| 50 ms without a zone | 49 ms in the median second, and 36-72 in those after the fourth | The same. The collapse of the first run is gone, and overload now ends with the excess load |
| Three times one node's load rate | **1.4-2.0 times**: 101-145 MB/s against 68-72 | Every node receives and writes every byte, which allows 222-347 MB/s. Below that, members are idle for 38-52% of the time: one index's tasks are prepared one at a time, and each waits for all 8 shards |
| Small task visible, p99 of 150 ms | **295 ms** with 27 nodes beside the searches; 114 ms with whole indexes | Its messages wait as a search's calls do |
