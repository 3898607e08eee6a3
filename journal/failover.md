# Failover and write latency

## Problem

Writes may stop for 0.5 s when the leader is killed and for 1 s when it is paused or cut off, and load
alone must cause no election. A small write must be acknowledged within 25 ms.

Unless a host is named, figures come from `cargo run --release -p lockstep-verify --example
time_writes`, built with the `profiling` profile: five nodes and their proxies on three shared cores,
4,000 writes a minute, three runs of 3 s.

## Election timer

| Option | Killed leader | Stall that causes an election |
| --- | --- | --- |
| openraft's timer: a 300 ms lease plus 150-300 ms (computed) | 450-600 ms | 450 ms |
| The same, shortened to meet the target (computed) | 300-400 ms | 300 ms |
| **Probe the leader when the 250 ms lease expires** | 260 ms | 660 ms |

A dead process refuses the probe, while a slow one only fails to answer. Followers campaign 50 ms
apart, in an order that they all compute, so the first does not wait for a random timeout.

| Leader | Slowest acknowledgement, ms |
| --- | --- |
| Killed | 293, 304, 376 |
| Cut off | 709, 714, 732 |
| Paused | 762, 800, 826 |
| Sent SIGTERM | 13, 23, 39 |

Twelve busy loops on the same three cores caused no election in 15 s, nor in 15 s more with three
sites 30 ms apart. With the machine's load average near 300, one cut-off took 4.2 s and four terms,
and near 500 a healthy leader stalled for over 650 ms, which is enough for an election.

Three defects showed only under that overload:

- A voter granted a pre-vote against the candidate that it had just elected, because a lease starts
  only with the first heartbeat. It now refuses pre-votes for one lease after a vote.
- The target of a transfer gives up if its log is not synced within one lease. It now keeps waiting.
- We had enabled openraft's timer on leaders, to recover from a failed transfer. After 249 ms the old
  leader then campaigned against the other candidates, term after term. A failed transfer now ends
  like any other silence of the leader.

openraft also saves a vote a second time when its candidate wins. We do not sync that, which removes
two commits from a failover. Its gain was not measured by itself.

## One slow node

| Fault | Acknowledgement p50, ms | p99, ms | Visible p50, ms |
| --- | --- | --- | --- |
| None | 7.5-8.6 | 10, 20, 278 | 9.2-10.8 |
| 50 ms on each fsync of a follower | 7.2-8.4 | 11, 13, 28 | 8.6-10.2 |
| 50 ms on each fsync of the leader | 8.4-9.9 | 12, 28, 30 | 10.0-11.7 |
| 50 ms each way to a follower | 7.2-10.1 | 14, 15, 21 | 8.7-11.8 |
| Three sites 30 ms apart | 116-119 | 143, 149, 160 | 146-147 |

The 278 ms run had no election, and we did not find its cause. The leader's disk is one of five
holders, for the log and for the payload, so it needs no special case. Its network does: with 50 ms
each way, writes took 400 ms. The leader now hands over to a voter that is three times closer to a
majority. In two runs of 6 s that brought p50 to 14 and 20 ms.

## Roofline

A write to a follower takes three round trips (forwarding, payload, log), because I6 forbids
overlapping the payload and the log. It needs one fsync for each of the last two. The first version
took four round trips under load and four fsyncs (payload, directory, two for redb); it now takes
three of each. A one-phase commit would save the third fsync, and can lose a commit silently
([log store](log-store.md)). Sending the payload from the receiving node, with acknowledgements to the
leader, would save half a round trip, and needs ids issued in advance. Neither is built.

On separate hosts with a 2 ms round trip and 12,000 searches/s, p50 was 18.7 ms and p99 97 ms, which
misses the target. We guessed that creating a payload file waits for the ext4 journal, and that a
preallocated log of small payloads would avoid the spikes. A probe beside repeated 300 MB writes says
otherwise:

| Slowest 4 KB write in 15 s, ms | Bulk write unpaced | Written back each MiB |
| --- | --- | --- |
| Create, sync, sync the directory | 106, 122, 163 | 30, 44, 65 |
| Overwrite in place, sync | 92, 95, 125 | 26, 38, 53 |

Both wait for the device, so at first we did not build that log. The probe was misleading: it deleted
no files. Timers inside five nodes under search load gave, over two runs:

| Step | p50, ms | p99, ms |
| --- | --- | --- |
| Create a payload file, with no payload being deleted (one run) | 0.08 | 0.5 |
| The same beside the usual deletions | 0.3, 1.1 | 1.8, 8.0 |
| Create, write, sync, sync the directory | 1.8, 2.9 | 17.4, 15.1 |
| One sync of redb, which overwrites in place | 0.6, 0.6 | 3.5, 5.2 |

We suspect that ext4 without a journal scans past recently deleted inodes.

## Three changes to the write path

Each row adds one change. Times are p50 / p99 in ms, from builds run alternately on seven cores of a
busy machine, with 4,000 writes a minute for 4 s.

| Build | Acknowledged | Acknowledged, three sites | Visible, three sites |
| --- | --- | --- | --- |
| Before | 8.1 / 15, 8.3 / 17 | 107 / 138, 106 / 136 | 136 / 169, 135 / 169 |
| Pipelined appends | 7.4 / 9, 8.7 / 15 | 101 / 107, 102 / 111 | 102 / 110, 103 / 112 |
| Short time slices and the payload journal | 6.2 / 8, 6.4 / 54 | 100 / 107, 102 / 163 | 101 / 111, 107 / 164 |

The next table is from `lockstep-bench run` with 100,000 documents and five nodes of one core each.

| Load | Build | Acknowledged |
| --- | --- | --- |
| 3,500 searches/s, 2,000 tasks a minute | Before | 8.0 / 24, 7.8 / 27 |
| | Pipelined appends | 8.7 / 24, 8.1 / 23 |
| | Short time slices | 8.2 / 20, 8.2 / 21 |
| 3,000 searches/s, 3,000 tasks a minute | Short time slices | 13.6 / 189, 8.5 / 21, 9.2 / 55 |
| | Payload journal | 8.1 / 25, 5.6 / 13, 8.2 / 22 |

- **Pipelining** gains a round trip where that is long, and nothing on loopback. The transport runs
  each request in its own task, so the follower restores the order by waiting for the preceding entry.
  A conflict in reply to a pipelined message would look like a reverted log, so it is an error instead.
- **A 0.3 ms time slice** for the cluster and fsync threads lets them preempt a search. Raising their
  priority needs a privilege, and lowering the searches' would favor indexing over them.
- **The journal** is described in [payload-store.md](payload-store.md).

None of the three was measured on separate hosts or beside a 300 MB task.

[small-writes.md](small-writes.md) continues with message counts, slower faults and newer outage times.

## Read replicas

With ten non-voting nodes on 2-core hosts, p50 rose from 15 to 27 ms. Every lease renewal confirms
leadership, and openraft sends that heartbeat to learners too, so the message count was quadratic.
A read replica now gets at most one heartbeat in 100 ms, each entry in one message after its commit,
and each payload 1 ms after the voters. The three changes were measured only together, with 15 nodes
on three cores and 400 writes a minute:

| | Before | After |
| --- | --- | --- |
| Sent by the leader in 8 s, kB | 1,954, 1,954, 1,919 | 1,369, 1,373, 1,378 |
| Acknowledgement p50, ms | 19.5, 15.3, 23.9 | 15.2, 21.4, 15.5 |

The latency difference is within the noise. After the three changes above, 15 nodes and their proxies
on seven cores had a p50 of 8.8, 9.2 and 8.7 ms at 4,000 writes a minute (before: 7.5, 9.6 and 17.1),
against 6.3 ms for five nodes. That misses the 20% target, on cores and a disk that all nodes share.

## The second release on separate hosts

Five 2-core hosts ran both releases alternately, three times each, with one client writing to a follower.

| Seconds | This release | First release |
| --- | --- | --- |
| Slowest acknowledgement, leader killed | **0.31, 0.31, 0.31** | 0.28, 0.28, 0.27 |
| The same, leader paused | 0.69, 0.70, 0.69 | 0.69, 0.68, 0.68 |
| The killed node is fresh after its start | 1.21, 1.21, 1.29 | 1.22, 1.41, 1.23 |

The election takes the same time. By the code, a write that waited through it then needs two more commits and
two more round trips: the new leader's first entry, and its own position in the queue before its client is
checked again ([write-order.md](write-order.md)). We keep that cost.
