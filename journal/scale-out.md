# Thirty and a hundred replicas

## Problem

In the first release a 150 MB task took 3.1 times as long on 30 replicas as on 5, and 7.6 times on 100, where
small writes took twice as long too. The relay tree of [payload-store.md](payload-store.md) had been measured
only on a modeled network without CPU time, where it was within 3% of ideal.

All figures are from five voters and up to 95 read replicas on separate 2-core hosts, without searches. A
host's traffic passes through a tunnel that uses its cores, so every packet costs CPU time, and hosts share
physical machines. One client sent about 100 price changes of 70 rows to the voters in turn, and then 150 MB of
documents into a new index. Each cell is one run, with one figure for each bulk task.

## Roofline

The client's upload takes 2.0-2.8 s, and one host indexes it in 5-7 s. Every replica can receive and index at
the same time, so the member count need not matter. A small write needs only the voters, so neither should it
matter there. The leader must still send each entry to each replica and hear its report.

## Changes

Bulk times are until the task is visible on half of the replicas, and in parentheses on the slowest.

| Build | Small p50, ms: 5 | 30 | 100 | Bulk, s: 5 | 30 | 100 |
| --- | --- | --- | --- | --- | --- | --- |
| First release | 17.3 | 16.8 | 32.9 | 11.1 | 14.3 (14.5) | 35.5 (35.5) |
| Before | 15.0 | 17.2 | | 10.0, 9.7, 9.5 | 15.8, 16.0 (16.1) | |
| 1 and 2 | | 17.9 | | | 10.9, 12.1, 11.2 (14.1-15.5) | |
| 3 | 17.8 | 15.5 | 27.4 | 9.1, 8.8 | 12.7, 11.5 (12.3-13.3) | 21.7, 21.1 (24.5, 57.4) |
| 4 and 5 | 17.9 | 16.3 | 18.1, 19.2 | 8.7, 8.3 | 9.6, 9.4 (9.5-11.7) | 13.9, 10.5 (16.4, 11.9) |

The three figures of over 17 ms on five replicas are probably too high, because 95 waiting hosts polled one
voter meanwhile. Against 15.0 ms, the last row is +9% at 30 and +21-28% at 100. Each row is a whole build with
other changes too, indexing among them, so compare within a row first.

1. **Locations for runs of eight chunks.** The origin answered 17,000 requests for a chunk's location at 30
   replicas, and the payload was on a majority after 4.4-5.4 s. The first eight chunks are still located one
   by one: without that, one slow member made the modeled upload take 3.8 s instead of 2.7 in some runs.
2. **A voter relays a small payload once**, to the head of a tree, and the leader delayed its appends to read
   replicas by a millisecond. Wrong guess: that those sends delayed the acknowledgement. It gained nothing at
   30, and was kept because a voter would send 24 copies at 100.
3. **Read replicas' streams wake only after a commit.** The trace showed the commit at 6.3 ms instead of 4.6.
   openraft woke all streams for the append and again for the commit, 70 µs for each member, before the leader
   could answer. The delay of 2 had come after those wakeups.
4. **One connection to each relay.** After one upload to 100 replicas each had 1,200-1,600 peer connections,
   because a run's eight reads opened eight and the relay differed from run to run. None ever closed, and each
   carried five keepalives a second. A follower without writes was 40% busy. Now it has 136 after two uploads,
   unused ones close after 15-30 s, and they carry one keepalive a second.
5. **Fewer messages from 16 members.** Read replicas get heartbeats every 200 ms instead of 100, and a
   `FinishBatch` with the next batch or after 100 ms. That is the price: a read replica shows `succeeded` up to
   100 ms later. 4 and 5 were measured only together, to hold 100 hosts for less time.

| Not kept | Why |
| --- | --- |
| Fixed trees, striped so that each member is an inner node in one | Not built. A member at a quarter of the rate would set that rate for all read replicas. In the order of asking, it becomes a leaf |
| Ordering the members by the arrival of their request instead of by their wakeup | Built: 2.89 s against 2.84 with one slow member on the modeled network, in 12 and 8 runs |
| Leases and reports through the voters | Not built. `succeeded` takes 44 ms at 100 replicas against 12 at five, which no target limits |

## Searches

Five generators sent the reference mix on 2 million documents, in steps of 12 s without updates.

| Replicas | Highest rate with under 0.5% refused | For each replica | Server's share of a host at 1,800/s | Steal time there |
| --- | --- | --- | --- | --- |
| 5 | 12,000 | 2,400 | 31% | 0% |
| 30 | 66,000 and 60,000 | 2,200 and 2,000 | 28-34% | 2-15% |

That is 92% and 83% of linear, against a target of 95%. A search costs the server the same at both sizes, and
sends no peer message unless its node is overloaded. The server never got more than 36% of a host: the tunnel
took as much, and at saturation other virtual machines took 13-21%, which they did not at five. So the miss
measures the hosts. Past saturation the rate fell by up to 40%, since refusals pass the tunnel too.
