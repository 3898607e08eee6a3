# Read leases

## Problem

A shop is told that a part is deleted when its task has `succeeded`. Its next search may go to any
replica, and an unmodified SDK sends no `minTaskUid`. The answer must not show the part (P5).

## Options

Round trips are 2 ms between the test hosts; the peak is 12,000 searches/s and about 7 tasks/s.
The first three rows are arithmetic, not measurements.

| Option | Cost per search | Leader messages/s | With a dead replica |
| --- | --- | --- | --- |
| Read index on every search | 2 round trips, 4 ms, against 0.2 ms of work | 12,000 before batching | No effect |
| Finish when every member has applied | None | 35 | No task ever finishes |
| Finish when a majority has applied | None | 35 | No effect, but P5 is false for the minority |
| **Finish when every lease holder has applied** | One pointer load and one clock read | 35 reports and 25 renewals | `succeeded` is 2 s late, once |

## Decisions

- **Leases and reports belong to a session, not to a node.** With one record per node: a replica
  reports batch 100, crashes, restarts at batch 90 and gets a lease; the delayed report arrives; the
  leader finishes 91 to 100, which the lease holder does not serve. A random nonce that changes on
  every restart or restore closes this.
- **The search loads its version first and checks the lease against that version.** In the other
  order, a pause between the two steps can span a restore that publishes an older version.
- **Every report repeats all unfinished results**, and every lease request contains a report. Lost
  messages and leader changes then need no retransmission state. It is normally one result.
- **A replica qualifies for a lease by the batches decided at its previous request.** Under a
  continuous stream it is never exactly current when its request arrives.
- **Lag is measured from a majority, not from the fastest two.** Otherwise an unprepared bulk task
  that two replicas finish 3 s earlier moves the searches of five nodes onto two. A second limit of
  30 s covers three live nodes of which one is stuck.
- **Renewals overlap.** With one request at a time, a single lost message costs the whole lease.
- **Key revocation needs no leader state.** A lease is installed only after the replica has applied
  the log up to the grant, so it is enough to ask each member, or to outlast one lease period.

## Bugs

- The history checker saw `stale: false` with `stalenessMs` 889 for an answer that lacked a task
  acknowledged 915 ms earlier. The node had restarted with a wall clock 3 s slow. Its lease needed
  only the finished batches, while its first observed bound needed all committed tasks, so for a
  moment it combined a valid lease with the wall clock estimate. A lease is now usable only together
  with an observed bound.
