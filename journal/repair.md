# Repair without an operator

## Problem

Two of five hosts were lost, and two new ones joined under new names. One became a sixth voter, and the other waited, because
growth to an odd number needs every voter. Both dead voters stayed, so one more failure stopped writes with four of five hosts
running. A stopped read replica stayed a member for good, and pinned payloads for two hours.

## Decisions

**A removed member rejoins by itself.** Repair is on by default, and a user of 0.3.0 may stop a read replica for ten minutes.

| Option | Result |
| --- | --- |
| Refuse it until its data directory is emptied, as after `cluster remove`. This was the plan | That user's node stays out, and must copy its whole index |
| Remove no member unless a flag says so | An autoscaling group leaks members, and an absent one holds the cluster version |
| **Record the removals that no operator asked for** | The node takes a new id, as after a rollback, and keeps its files |

The log marks the operator's removals (`ForbidRejoin`), and not the repairs. A promotion removes a voter in the same entry, so
marking repairs would need an entry before every membership change. The list has 256 names, because it is in the header record.

**A position, and no exchange command.** The researched protocol had `AssignSpare`, `ReplaceMember` and a cancellation. A spare's
record in the Raft membership now names the member that it stands for, and one rule covers exchange, cancellation and return: a position
keeps its first member that holds the data. For voters, this extends the rule by which a new id replaces the voter of its name. Each step is
one membership change, so a new leader has no state to recover.

The task state cannot refuse a membership entry, so the leader checks the spare's checkpoint, where the protocol had the state machine do it.
The floor cannot pass the spare between that check and the removal, unless its pin yields to the retention budget. Even then the floor needs
recent reports of a majority of the counted members.

**The spare returns the position.** Otherwise a zone that comes back leaves the voters in zones a, a, b and c, where the loss of a stops
writes, and every long outage consumes spares for good.

**An assigned spare counts in no floor.** Counted like a joining member, it would make the floor need three of four. With the
lost member that is every running one, so a spare with a small disk would have refused all writes in the end.

**Which voter is a surplus?** The log has no intended number of voters.

| Option | Result |
| --- | --- |
| Promote no learner while a voter is silent | Misses a group that starts the new host before it stops the old one |
| Remove any lost voter of an even set | Loses no tolerance, but shrinks four founders without a replacement |
| **The same, if a running voter joined later** | That voter is the replacement |

**Silence is the leader's measurement, and its successor inherits it.** A timer for each term would never expire while
leaders change more often than every five minutes. The logged `last_progress_at` depends on wall clocks, runs during an outage of the
whole cluster, and also counts a running member that is stalled. Probes from every voter cost messages in a healthy cluster; the reports cost none.

**A spare erases its data only after a read barrier.** After a restart, its task state can predate the assignment while its
checkpoint already counts. It also takes a new id, so that no logged checkpoint of its last shard counts for the next.

**The founders rule stays.** Founders without `--join` and with empty disks ask only each other, and the cluster cannot reach them in time,
or at all. They have the same flags and disks as at the first start, so no protocol can keep them from founding. The status names the voters that
are affected one replacement ahead.

**A spare leaves a critical zone.** The [first soak](#the-first-soak) ended with three of five voters in one zone, beside two idle spares in another. A lost
spare returns as an idle one, so nothing undid a replacement that had been made in the wrong zone.

| Option | Result |
| --- | --- |
| A lost spare takes its position back | Misses a host that is gone for good, and a spare that starts later |
| Move each spare to the zone of its position's first member | That zone is not in the log, and may be gone |
| Even out the zones whenever two differ by two members | Copies an index from 2, 2 and 1 voters to a fourth zone, which tolerates no further zone |
| Move other members too | The removed member rejoins with its flags and takes its position back, forever |
| **The same difference, if the zone's loss would stop writes** | The condition of `LockstepZoneCritical`. Each exchange lowers the sum of the zones' squared counts, so exchanges end |

An exchange is an ordinary assignment, so it needs no new log entry. The planner recognizes it by the zones alone, and cancels it like any surplus
spare once they no longer call for it. A model in `repair/plan/tests/zones.rs` tries every choice of spares for up to three shards. In 20,000 generated
layouts, and as many with losses and returns, no zone stayed critical that the shard's own and the idle spares could relieve, and no step cost a position its copy.

## Not built

- A surplus member of one shard does not move to another. The operator added it for that shard's searches.
- Two shards do not trade their spares, so an exchange needs an idle one.
- Promotion prefers the zone with the fewest voters, but refuses no zone: every growth from three to five passes through four.

## Wrong guesses

- The first random runs failed their liveness check whenever a voter rebooted before a lost one was replaced. That is I12, which waits for
  the missing voter by design. A spare cannot help, because it needs a leader. The simulated operator now follows the runbook.
- An idle spare seemed irrelevant to `fail-task`. But a rebooted member is in doubt until it has attempted the batch, which a spare never does,
  so two of them blocked the command for good.
- The zone model first assumed that only spares and lost members are removed. A spare that finishes its copy just after its member has returned
  can be promoted over it. The member then rejoins and takes the position back, at no loss of redundancy.

## Measured

Three voters and a spare on one idle machine held 5.0 GB of index and served 1,000 searches a second and 400 tasks a minute. With
`--replace-after-ms 10000`, the spare was a voter 30.4 s after a follower was killed: 20 s for the copy, at 245 MB/s, which is the default limit
of one source. That extrapolates to 100 s at 25 GB, beside the timeout. The searches' p99 over those 50 s was 22.7 ms. One run.

## The first soak

`lockstep-bench soak` ran with 600,000 documents, 300 searches a second and `--replace-after-ms 20000` on a loaded machine.
**It failed after 41 minutes of the hour.** Until then, 53 rounds ended with full redundancy and no operator: 16 bursts, 15 lost hosts,
7 lost zones, 7 slow leaders and 8 slow followers. A replacement took 22-33 s. The slowest acknowledgement of a burst took 4-30 s.
From the first third to the last, the median heap grew from 703 to 886 MiB, which is [the allocator](heap.md#pages-of-each-thread), and the disk went from 715 to 691 MiB.
The history was not checked, because the run had no final state.

Three of the five voters had gathered in one zone, and the loss of that zone took the majority.
