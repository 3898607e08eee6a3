# The leader admits preparations

## Problem

The leader sent every expensive write to the replicas as soon as it was stored, and each replica decided what ran when. Replicas
[chose different orders](bugs/concurrent-feeds-stall-appliers.md), and nothing bounded the number of
[reindexes](bugs/concurrent-reindexes-exhaust-memory.md) or of feeds below 32 MiB. The preparation timeout also ran while a task waited
in a replica's queue.

## Rule

The leader starts a preparation when the inputs of the admitted ones of its queue leave room for it, and keeps it admitted until
its task is registered. A replica prepares a large task only once it has applied the registered ones, so all replicas run the same
sequence. No message has changed, and the rule holds for followers of 0.4.0.

## Options

| Option | Verdict |
| --- | --- |
| One queue, weighted by input | A price list of 100 kB would wait behind every queued feed, and a feed behind a reindex of minutes. Neither did before |
| A queue for each of four size classes, and one for large reindexes | Built |
| Two bulk feeds at a time | Not built. They share the cores, so the first takes twice as long, and the heap grows by 0.7 GiB |
| Send the next feed early, with a sequence number | Not built. A replica that is 20% slower than the majority falls further behind with each feed, until its applier stalls |
| Release the admission when the preparation ends | The next request could then name a preceding task from before this one, and a slow replica could start the two in either order |
| Count every settings change as its whole index, as the engine did | A change of synonyms, or the unchanged settings that an application sends at each start, would wait for the reindexes of other indexes. The estimate now applies the patch and compares the settings |

A prepared write that has to wait for anything but its log entry gives up its admission, because what it waits for may need it.

The leader does not read a staged payload for its estimate, so such a write counts by its size. The engine keeps one lock for bulk
payloads and one for bulk reindexes. They bound the memory when a preparation outlives its write or its leader, and under a leader of 0.4.0.

## Early preparations

A replica prepares one upload while its bytes arrive, before the leader knows the write. At first it took whichever upload polled first, which would have
brought back the different orders: a majority that has done most of a task's work leaves the others only a quarter of a short round. The receiving node now labels
an upload with its start time, and every replica takes the oldest, 50 ms after its announcement. The simulator shows the different choices without that
(`every_replica_prepares_the_same_one_of_concurrent_uploads`). The stall itself was not reproduced on that build.

## What a load waits for

**Method.** A model of the load at an eighth of its size: three nodes with one core each, in network namespaces with links of 35 MB/s and peer TLS, and data in
tmpfs. Two clients send 12 feeds of 37 MB to six indexes, four of them to the first, and pause 0.4 s before each. It has no disk limit, no delay and no steal, and one
core hides the sequential parts of a preparation. Builds are profiling builds. The other cores of the machine were saturated.

| Build | Load, s | Until the acknowledgement after an upload, s | A node's core is busy |
| --- | --- | --- | --- |
| Before, alternating with the last row | 26.2, 26.6, 27.0 | 2.6-2.7 | 74-80% |
| Before; with admission, alternating | 27.1, 28.3; 28.7, 27.1 | 2.8-3.0; 2.7-3.1 | 71-80%; 67-79% |
| Early preparation off; on, in one build without admission | 28.7; 24.2, 24.6 | 3.0; 2.3-2.4 | 74-76%; 76-84% |
| Admission and early preparation | 25.1, 24.5, 24.1 | 2.2-2.5 | 76-84% |

Admission costs the load nothing measurable. In samples of one node's threads, the idle time had two causes:

- **Every task is a barrier.** The node that receives an upload also validates it, so it is late with the feed that is being prepared, and the others wait. The
  wait for the minority ran its whole length in 6-9 of the 12 rounds, in every build. Early preparation fills a part of those waits with the next feed.
- **Both clients upload at once,** at the start and whenever two feeds end together. Only early preparation has work for that time.

| Option | Verdict |
| --- | --- |
| Prepare the next feed of an index before the previous one is applied, and rebase it | Not built. It would fill the same waits as early preparation, and the rebase reads every document of the previous feed |
| Prepare while the majority syncs the payload | Not built. The payload is written back while it arrives, and early preparation covers that time |
| No wait for the minority | Not built. A late replica must apply the task before it prepares the next one, so the wait would only move |
| Defer merges during a load | Not built. They are a sixth of the CPU time and mostly run in the waits. On hosts they also write about 8 of the 32 GB, which this model cannot show |

The model needs 20 core-seconds on each node, so it is now at 1.2 times its limit, and was at 1.3. **It does not show that the target of 120 s on hosts is met.**

## A wrong lead

A reader of the code suspected that the leader retries forever while every call to prepare fails, because a round without a possible
majority returns before it checks the deadline. The simulator shows otherwise: the first round that begins after the deadline has no replies
yet, and registers the task (`write_whose_preparation_calls_fail_is_registered_at_the_timeout`). Only a round that fails before its first
reply skipped the deadline, as for a shard without members, so the retry loop now checks it too.
