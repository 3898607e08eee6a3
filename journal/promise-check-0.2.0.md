# Verification of release 0.2.0

These results stood in the manual until release 0.4.0, and were not repeated on it.

## Results on separate hosts

Five voters ran on five 2-core virtual machines, and `lockstep-verify record` on a sixth, for 360 s at
100 writes and 1,000 reads a second. The fault intervals were then
[added to the history](../docs/verification.md#run-the-checks), so every check of the history ran. A power loss
dropped unsynced writes and the disk markers. The network ran through tunnels on the hosts' own cores.

**The checker found no violation in 32,502 acknowledged writes and 327,412 answered reads.** No read
was refused unless it asked for a fresh, local or minimum state. The nodes ended with equal digests
and no payload file, and none panicked or restarted by itself.

| Fault | Longest write outage |
| --- | --- |
| The leader is killed, and restarts with its disk or with an empty one | Under 0.4 s |
| The leader is paused for 10 s | 0.73 s |
| Power loss on the leader; on the leader and a follower | 0.75 s; 0.76 s |
| The leader is in a minority of two; cannot send; cannot receive | 0.74 s; 0.76 s; 0.76 s |
| Power loss on all five, which return after 4 s | 5.2 s |
| Power loss on all five, of which three return after 5 s and a fourth after 23 s | 24.5 s with what is now `--unverified-quorum-timeout-ms 10000`: three rebooted voters [must refuse writes](../docs/promises.md#disks) |
| A follower has 300-500 ms of delay and 5% loss for 77 s | 0.68 s, with no change of leader |

Acknowledgements on the other four nodes took 16 ms at the median and 190 ms at p99 while no client used
that follower. The limit on [the delay by its writes](../docs/promises.md#time-to-finish) was
[measured on one machine](bugs/slow-node-delays-writes.md).

[The journal](fault-harness.md#recordings-on-separate-hosts) has recordings of earlier builds with
old disk images, slow and full disks, and partial partitions.

## Extreme requests

`lockstep-bench stress` sends valid but extreme documents, settings, filters and searches to three
nodes, beside ordinary searches and price changes. A short run is among the tests.

In an hour on three hosts, with 1,000 ordinary searches a second, no node ended and every extreme
request got an answer or a refusal, the slowest read after 87 s. All 3.6 million ordinary answers were
right. The largest heap was 3.3 GiB, against a limit of 4.

The latency targets are a search p99 of 20 ms, and 100 ms for every price change in another index until its
task has succeeded. They held for 11 minutes on one machine, and **did not hold in the hour on hosts**.

| Setup | Search p99 | Price changes over 100 ms | Longest |
| --- | --- | --- | --- |
| Three nodes with 8 cores each and the client on one machine, 11 minutes | 4.4 ms | 0 of 12,795 | 94 ms |
| Three hosts, one hour | 72 ms | 2,098 of 61,193 | 946 ms |
| Three nodes and the client on one 8-core host, 10 minutes, uploads of up to 100 MB | 16.4 ms | 23 of 11,317 | 156 ms |

The hosts' network alone gives a p99 of 26 ms. On the servers' own loopback interfaces, 298 of 957,693
simple searches took over 20 ms in that hour. A replica fell over a second behind on an extreme task 14
times, by up to 8.9 s, and forwarded its searches meanwhile ([details](extreme-requests.md)).

## Results on one machine

Of 14 random schedules of one minute, 13 passed. In the other, a write that a one-way partition had
held was registered after its client gave up. That fault is fixed, and its seed and the next two pass.
The fault tests include a short random schedule, and scripted cases for retention, rejoining,
corruption, backups and HAProxy.

## What the checks detect

| cargo-mutants on | Mutants that compiled | Survivors without a test |
| --- | --- | --- |
| Votes, quorums, markers and elections | 240 | 18, of which 13 change only election timing |
| Checkpoints and the index scrub | 70 | 6 |
| Decisions of leases, retention and catch-up | 265 | 1 |
| The I/O around those decisions; only about half of its mutants ran | 194 | Some of 76 |

[The journal](mutation-testing.md) accounts for the survivors, and for the reverted fixes.

The black-box checker misses a defect that a second mechanism repairs before a client sees it. Of
eight defects injected into an earlier build, it caught four and the simulator all.
[The journal](fault-harness.md) has those experiments, earlier runs and the bugs found.

Payload ingestion, the filter parser and the query parser have fuzz targets in `fuzz/`
(`cargo +nightly fuzz run ingestion`, `filter` or `query`). Four minutes of each, with debug assertions and
without a sanitizer, found nothing in 344,000, 7,059,000 and 317,000 inputs. Miri has not been run.
