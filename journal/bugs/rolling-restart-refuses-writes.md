# A rolling restart refused writes as inversions

**Found** by the fault test `rolling_restart_fails_no_request`, after writes were first
[ordered by arrival](election-reorders-writes.md). Eight of eight concurrent runs failed at a load average
of 70 to 140 on 32 cores, with "it reached the leader after a later write".

## Causes and fixes

A trace of each refusal showed five causes. The first two were no inversions.

| Cause | Fix |
| --- | --- |
| A new leader took `enqueued_at` for the arrival of an older task, which may have waited for a second | From cluster version 3 the log has `arrived_at` |
| Under load, a clock sample had an error of up to 220 ms | [Synchronized wall clocks divide the round trip](distant-node-refuses-write.md) |
| A write could not pass a later one that was listed in the queue | It passes every later write that is not proposed, and a new leader sorts the queue again |
| A restarted node accepted connections over 1 s before it could forward a write | It binds its port at once, and listens when it has read the leader's clock, or after two election timeouts |
| On a starved machine, writes overtook each other by 50-200 ms | A write waits four times the recent delay of the second slowest node, at most 500 ms (`arrival_delays.rs`) |

The fixes were measured only together. A wider interval of simultaneous arrivals would have reverted prices.
A watermark from every node would let one silent node delay all writes. So a write is still refused if its
node alone stalls while a later conflicting write is registered.

## Test

The unchanged fault test, and in the simulator
`write_follows_an_earlier_one_that_the_previous_leader_registered_after_its_arrival`,
`delayed_write_passes_a_later_one_in_the_queue` and `writes_wait_for_earlier_ones_while_several_nodes_are_slow`.

## Cost

Not measured. Writes are acknowledged up to 500 ms later in an overloaded cluster, and for 3 s after writes
have waited for a new leader. A node that finds no leader serves up to two election timeouts later.

**Second round.** With an election timeout of 25 s and a paused leader, a starting node refused
connections while it waited for the leader's clock, and a fault script timed out. That wait now ends after 2 s.

**Without enough CPU.** At a load average near 100 on 32 cores, the test passed 8 of 8 runs, one of them on two
cores. On one shared core it failed every run: all replicas fell up to 120 tasks behind, so `minTaskUid` timed
out, and writes waited beyond their clients' timeout or were refused as inversions. No fix was tried.

**The test on an overloaded machine.** `rolling_restart_fails_no_request` failed 9 of 9 times at load averages of
100-215 on 32 cores. In the history that was read, the refused reads had `Lockstep-Read: local` and `minTaskUid`, and
went to a node that had just restarted and took over 1 s to catch up. That refusal is as documented. Writes also
exceeded their clients' 3 s, probably because threads at nice 10 starved. The test passed on four cores beside eight
busy loops. It is unchanged.
