# A leader change reordered waiting writes

Found by an independent tester of the write path.

The leader was killed. A follower read a feed of 300 kB, and 100 ms later a price change and a deletion.
All got 202, and the feed undid the others in 9 of 12 rounds. Recorded fault runs had 43 such inversions.

## Cause

A write had a position only in the leader's queue, in the order in which attempts reached it. Any delay on
the way changed that order: an election, a transfer, SIGTERM, a paused leader or follower.

## Fix

From cluster version 3, every attempt states when its last byte arrived, as bounds on the leader's boot
clock (`write/arrival_time.rs`). The leader sorts a write before later ones that are not yet in the log. A
new leader only sorts for three heartbeats, and a delayed write waits a tenth of its delay, at most 50 ms,
for others that were delayed with it. If a conflicting write that arrived over 25 ms later is already in
the log, the delayed one is refused (`session/position.rs`).

Ordering each node's waiting writes would have left inversions between nodes. Waiting for a watermark from
every node would refuse nothing, but one silent node would then delay every write. The first draft checked
only writes that were 200 ms late, which leaves the gap of 100 ms that showed the bug.

A checker sent 50 writes a second on 8 documents to three nodes, with ten faults in each run, on a machine
with a load average near 90. It counted pairs of conflicting writes whose uids were inverted although the
second began 25 ms after the client had handed the first to its kernel.

| Fault | Inverted pairs before | After | Refused after |
| --- | --- | --- | --- |
| None; `transfer-leader` | 0; 0 | 0; 0 | 0; 0 |
| SIGKILL of the leader | 22 | 0-2 in 7 runs | 1-4 |
| SIGTERM of the leader | 7 | 2 | 5 |
| The leader pauses for 0.1-1.5 s | 306 | 8 | 55 of 769 |
| A follower pauses for 0.1-1.5 s | 278 | 9 | 68 of 768 |

The checker prints the four widest pairs of a run. After the fix, the first write of each had 250 kB. That
exceeds a new connection's receive window, so its end cannot arrive while its node is paused or starting.
In one run with kills, writes waited for 19 s, and six more runs did not repeat that. The likely cause, which
was not traced: each new leader waits 5 s for a queued write of a dead node, and was killed before that.

## Test

`writes_that_wait_for_a_new_leader_keep_their_order` and
`delayed_write_is_refused_only_if_it_would_revert_a_later_one` in the simulator.

`old_write_is_refused_if_its_client_disconnects_during_a_short_transit` claimed an arrival before the scenario's
first task, which is now an inversion. It waits 500 ms first.

## Cost

Writes resume 150 ms later after each leader change: p99 under `transfer-leader` rose from 104 to 367 ms
in one run each. The refused writes in the table were acknowledged before.
