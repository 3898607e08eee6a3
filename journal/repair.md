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

## An hour on 6 million documents

```sh
lockstep-bench soak --documents 6000000 --indexes 40 --profile part-numbers --seed 7301 --rate 1000 --burst-rate 2000 --threads 2 --audits 6
```

The build was 02995a51 with the exchange of spares and an inactive heap probe, without profile-guided optimization. All eight nodes and the driver shared six
cores, of which they used 3.5 on average, and their data was in tmpfs, 35 GB at its peak. Other work used the same cores, at a load average of 33 to 832 on 32. **It passed:** all 63 rounds
ended with full redundancy and no operator. A round now also waits until no zone is critical.

| Rounds | Result |
| --- | --- |
| 18 lost hosts; 9 lost zones | Replaced after 28-52 s; 29-55 s, with a timeout of 20 s and 3.0 GB of index |
| 9 slow leaders; 9 slow followers | Each slow leader was replaced within the 25 s, and no slow follower changed the leader |
| 18 bursts of 8,000 tasks of 100 rows in 4 s | 931-2,351 were acknowledged, and the rest got 429. The slowest acknowledgement took 5-45 s |

| Check | Result |
| --- | --- |
| The recorded history: 13,946 acknowledged writes and 78,106 answered reads | No violation. The longest gap between writes was 5.4 s |
| 3.6 million searches against the model | None was wrong. **3.3% failed**, the first because all of the driver's connections were in use |
| Heap of the median voter, in the first and the last third | 1,292 and 1,266 MiB. The largest of any node was 1,915 |
| Its disk | 4,839 and 4,069 MiB |
| Median search in the quiet periods | 17.4 and 14.0 ms |

**The run says nothing about tail latency.** Five replicas applied each burst and each 300 MB task on those six cores, and the failed searches were not attributed
to rounds. Small tasks were acknowledged at a median of 38 ms and a p99 of 21 s.

Replacements keep the median voter young, which hides a slow growth. The oldest process ran for 34 minutes. Its heap rose in steps to 1,220, 1,740 and 1,880 MiB, and was flat between them and for its last six minutes.
Its `indexes/` reached 6.5 GB, of which half were [spare files](file-reuse.md), whose limit is the size of the used ones. So the disk, too, depends on a node's age, up to a bound.

## Write outages

Five nodes took 50 writes a second through a follower. The releases alternated, at a load average of 35 to 99.

| Longest gap between acknowledgements, s | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| The leader is killed | 0.43, 0.45, 0.46 | 0.37, 0.39, 0.39 |
| The leader is paused | 0.84, 0.85, 0.85 | 0.78, 0.81, 0.80 |
