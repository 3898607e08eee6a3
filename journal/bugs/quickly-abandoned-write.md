# A write that was abandoned within 200 ms undid a later one

Found by a review of the promises, and shown by an independent tester.

A client closed its connection after 50 ms beside a paused leader, and sent a newer price to another node.
8 of 40 newer prices were reverted.

## Cause

Only a write that was over 200 ms old at the leader was confirmed with its client.

## Fix

From cluster version 3 the leader answers every other write with `Positioned`, and registers it only after
the submitter has checked the client's socket again. The position is in the leader's memory, so this needs
no log entry, and the payload is stored meanwhile. A write that is not confirmed in 50 ms is queued, so that
it delays only conflicting ones.

## Test

`new_write_is_refused_if_its_client_disconnects_during_a_short_transit` in the simulator.

## Cost

One more round trip between the receiving node and the leader, beside the payload's fsync. In three alternating runs of 500
sequential writes on a loaded machine, the median through a follower rose from 5.9, 5.9 and 7.4 ms to 7.3, 6.4
and 8.6 ms. Through the leader it went from 4.3, 6.7 and 6.7 ms to 5.2, 5.8 and 7.2 ms.
