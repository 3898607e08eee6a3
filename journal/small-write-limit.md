# The limit of small writes

## Problem

[Ten thousand ten-row tasks a second](write-throughput.md) had never run on an idle machine. `lockstep-bench small-writes` now
sends them open loop to five local nodes with 1.5 million reference documents, keeps one search waiting on each node to time
visibility, and checks sampled searches against the model. The machine was a 32-vCPU AMD EPYC that ran nothing else, but whose
vCPUs waited 0.4 to 2 s a second for their host, so single steps of 8 s vary by a third. Builds had no profile-guided optimization.

The first run acknowledged 5,100-5,400 of 10,000 offered tasks a second. The earlier work had budgeted the leader. But a
*follower* needed 410-530 µs for each task, and visibility lagged the acknowledgement by up to a second: the applier was the limit.

## Where the time goes

A write takes three round trips through a follower and two fsyncs in sequence, all shared by the writes of a pass. The leader has
3.2 messages for each write, and about 25 for each pass. Profiles of a follower on a busy Xeon, in µs for each task:

| Stage | Serial | Before | After | Least |
| --- | --- | --- | --- | --- |
| Applying ten rows | Before: yes | 255 | 112 | 18, at the 1.8 µs a row of a bulk price list |
| Of that, parsing and lookups | | 69 | About 35 | |
| Copying patch layers | | 48 | 11 | |
| Column overlays | | 113 | About 40 | |
| The cluster's runtime on a follower | No | 282 | 73 | |
| The same on the leader | No | 678 | 256 | |
| Of that, the session | Yes | About 105 | 70 | Must stay below 100 |
| The log and the task state in redb | Yes, each | 46 | 37 | About 2 as an appended file |
| Compacting layers in the background | No | 24 | 25 | |

The first profile had 150 clients and the second 600, and the second lost about 40% of its samples, so compare the shares only.
Folding the patches into their segments comes on top: about one core while a fold runs, which is every 5.6 s at 10,000 a second.

## Changes

| Change | Reason and gain |
| --- | --- |
| The small tasks of a batch that only patch documents are applied together (`update/combined`) | Each task copied about 15 rows of the patch layers for each of its own, and nothing ran in parallel |
| Passes are 50 µs apart for each pending write, from 1 to 4 ms | The fixed cost was 1.4 cores on the leader and 0.9 on a follower, from the CPU times at 2,000 and 5,000 a second |
| One worker of the cluster's runtime for every two cores, from two to four | The leader's runtime uses 1.5 cores at 7,500 a second |
| The task state is synced every 1,024 entries too | Encoding a second's changes held its lock for 7 µs a task, by calculation 70 ms |
| Absent fields are left out of submissions and log entries, and submissions are boxed | `memmove` was 7% of the leader's runtime, and is 4% |
| The ids of recent writes are in a hash map | Their B-tree took 25 of the session's 70 µs while writes were in doubt |

The first five were timed together, and the last is in the unpinned run only. Their separate gains are only those of the profile.

| Offered a second, five cores for each node | Before | After |
| --- | --- | --- |
| 5,000, in tmpfs: visible p50; p99 | 71; 217 ms | 32; 183 ms |
| 7,500: acknowledged; visible p50 | 6,720/s; 381 ms | 7,390/s; 179 ms |
| 10,000: acknowledged | 5,400; 5,080/s | 8,690; 7,050; 8,720/s |
| 10,000: CPU for a task on the leader; a follower | 646-697; 498-534 µs | 464-549; 354-419 µs |

"Before" also had 400 reference tasks a minute and 100 searches a second, and "after" no such tasks and 20 searches.

**The target is missed: the rate is nearly there, and the p99 is not.** 2,000 a second beside 5,000 checked searches a second and the reference
tasks, with all rows drawn by popularity, were visible at a p99 of 69 and 34 ms. The searches' p99 was 110 ms in the first of those steps, on cold caches,
and 8.8 ms in the second. 5,000 a second had 145-360 ms in every build. At 10,000, two seconds in a row were acknowledged in full, within
68 and 137 ms, and the other seconds lost 10-55% to 429.

Without pinning, each node started pools for 32 cores. It then took 560 µs a task on a follower instead of 355, and acknowledged 7,200-7,900 a
second. We blame the pool's wakeups and spinning, since the rounds gave each task its own item. A thread now takes 32 tasks, which was not timed.

## Combining tasks

| Option | Result |
| --- | --- |
| Concatenate the payloads | Not built. It hides a size limit that one task exceeds and the next restores, and loses each task's counts |
| End a group at the first repeated id | Not built. With the popularity of searches, most tasks of a batch share an id |
| A mutable map on top of the patch layers | Not built. It leaves the lookups serial, and adds a branch to every read of a document |
| **Rounds of rows** | A row waits only for the earlier rows with its id. A batch of 100 tasks has about five rounds, and nearly all rows are in the first |

A task that inserts, rewrites or deletes a document ends its index's group, and the rest of that run is applied one by one. So are
all tasks of an index with `versionAttribute`, and those of a sharded cluster.

## What stands in the way

- **CPU.** 10,000 a second need 4.6 cores on the leader and 3.5 on each follower. The index has about half of that, six times its
  least, in layers that are copied and folded again. A column that takes updates in place would remove it.
- **The session is serial**, and costs about 70 µs a task. Two thirds of a core at the target leave no room to drain a stall within 100 ms.
- **redb** costs more than the messages of a follower.

## Wrong guesses

- The applier had been measured at 80 µs, on documents of 230 bytes with one changed field.
- One message for many attempts was the planned next step. Calls are now under a quarter of the leader's runtime.
