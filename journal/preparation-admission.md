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

## A wrong lead

A reader of the code suspected that the leader retries forever while every call to prepare fails, because a round without a possible
majority returns before it checks the deadline. The simulator shows otherwise: the first round that begins after the deadline has no replies
yet, and registers the task (`write_whose_preparation_calls_fail_is_registered_at_the_timeout`). Only a round that fails before its first
reply skipped the deadline, as for a shard without members, so the retry loop now checks it too.
