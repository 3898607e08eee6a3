# Merges and background work

Unless stated otherwise, figures come from `measure_engine` (an example of lockstep-bench) on 8 cores of a shared machine.

## Identical files without blocking

A snapshot transfer of 17 GB must survive a change of source, so large files have to be identical on all replicas. A merge of 3 million documents takes 29 s of CPU and must not delay a batch.

| Option | Verdict |
| --- | --- |
| Each replica merges when it likes | Not built: no large file would be shared |
| The leader logs merge plans, and every replica installs the result at a given batch | Not built: the slowest merge would block that batch |
| **Plan from replicated counts, pin the inputs, install whenever done** | Chosen |

The policy works on groups of segments that a plan unites at once, so later plans do not depend on whether a merge has run. The bytes of a segment depend only on its documents, so a replica that skips an intermediate merge still writes the same final files. A test compares an eager replica with one that prepares, restarts and merges late. Reindexing 1.5 million documents under a new stop word and back also gave the original text file.

Two flaws in the first version, both found by reading:

- A plan that replaced a running merge cancelled it. Price lists arriving faster than a merge runs would have cancelled every attempt. After three cancellations a merge now completes, at the cost of identical files until the next one.
- Checkpoints were taken only after new batches, so an idle replica kept the inputs of its last merges. The engine now recommits the same batch.

Rejected without building: reusing the text section when a merge only folds in patches. It would save about half of that merge, but it keeps deleted documents, so the output would depend on whether the previous merge had finished.

## How many segments

**Wrong guess:** that small segments are nearly free, as in the prototype (205 µs against 232 µs with eleven of them). With all ranking rules, each one cost about 85 µs. Mean of the search mix on 1.5 million documents, three alternating runs on a loaded machine, before later work on ranking:

| State | Segments | µs |
| --- | --- | --- |
| Fresh | 1 | 563, 526, 614 |
| After 1,000 tasks: size ratio 4, tail merged at 3 segments | 5 | 847, 806, 831 |
| After 1,000 tasks: **ratio 32, tail merged at 2** | 3 | 644, 678, 643 |

The final policy spent 0.38 s on the merges of those 1,000 tasks. The ratio is 8 from 500,000 documents, where a rewrite takes seconds. Segments stop at 4 million documents: 6.5 million would save about half a segment per search on the reference catalog, but two such merges beside a bulk task would not fit in 4 GiB of heap (an estimate; a merge of 3 million peaks at 1.1 GB).

## Priority

One node on 6 cores, 750,000 documents, 6,000 searches/s for 12 s with one 300 MB task, two alternating runs:

| Bulk and merge threads | Search p99, ms | p99.9, ms | Bulk task visible, s |
| --- | --- | --- | --- |
| nice 10 and 19 | 9.0, 9.3 | 18.3, 20.1 | 3.9, 4.0 |
| **`SCHED_IDLE`** | 4.1, 3.8 | 7.5, 6.4 | 4.1, 3.4 |

An unprivileged thread cannot leave the idle class, and there it would starve on a saturated machine. So each job first probes for spare CPU time (10 ms) and falls back to nice 10, and the applier stops waiting for a starved preparation. The table was measured without the probe. Three later runs with it, while other jobs shared the machine, had a p99 of 90.6, 6.6 and 18.4 ms and bulk times of 6.3-8.9 s.

## Bulk indexing

300 MB in 3 s on 8 cores allows 32 µs of CPU per document. Parsing at 550 MB/s, compression at 300 MB/s and about 45 hash table updates put the floor near 5 µs. The build takes 17 µs, over half of it in the text index, and up to a quarter of it in the kernel clearing fresh pages.

| Change | Gain |
| --- | --- |
| Text chunks of 2 MB instead of 8 MB | CPU 13.2, 14.4 s against 16.1, 18.8 s. Chunks of 1 MB: 16.4, 16.6 s |
| Columns built in parallel chunks | A new column on 3 million documents: 5.1 s against 10.4 s (single runs, loaded machine) |
| Converted CSV and spaced JSON kept instead of converted five times | Not measured |
| Two segments at a time, and no copy of new patches | Heap for 20 million price changes: 2.8 GB against 3.7 GB |
| Files written in aligned blocks of 2 MiB | 97% of the index mapped with huge pages, against none |

## Later bugs

- **The applier waited for starved preparations.** With 12,000 tasks a minute and a bulk task every 15 s on contended cores, small tasks became visible after 7 s (median). Payloads of a few megabytes were acknowledged after 2 s, which suggests that their idle-class preparations were unfinished at registration, and the applier waited up to 5 s for each. It now waits 20 ms and then redoes the task, and only one such preparation runs at low priority at a time. This did not improve that run: repeated on cores that other jobs also used, the median was 8 s and p99 53 s. Bulk preparations there passed their 60 s deadline, and the applier waits for those as long as the probe finds 5% of a core. The wait is now bounded (see below).
- `run_pending_merges` returned an error when a background worker made its merge obsolete. Seed 712 of the model test found it. The server does not call that function.

## What delays searches around a bulk task

One node on 2 cores with 1.5 million documents, traced with `perf record --switch-events`. The machine was shared, and equal runs differed by up to 45% in bulk time.

| Suspect | Finding |
| --- | --- |
| Preparation in the idle class | Harmless: p99 of 6-10 ms in its seconds at 1,500 searches/s, as before it |
| Run queue waits | A preempted search waited during 3-20% of an idle-class thread's run time, and 24-47% of a nice-10 thread's |
| Cold caches of a merged segment | No second above 20 ms at seven installations on 8 million documents. Warming was not built |
| **Search cost after publication** | The cause: 1.0 core before and 1.75 after, which overloaded the node and left the merge 0.1 core. No function stood out. Half of the old segment is deleted, and there were up to six segments |

Changes, whose gains were not separated from the noise or from simultaneous work on search itself:

- A large merge used to pin the small segments too, and new writes then formed a second tail. It now leaves out groups 64 times smaller than its first. Search CPU still rose by 10-80% between publication and the end of the merge in four later runs, so the cause remains.
- Small merges and small preparations moved from normal priority to nice 10, and preparations use the idle class from 256 KiB instead of 1 MiB.
- The thread that installs a large merge frees the replaced version, instead of the last search that reads it.

The last run served 2,200 searches/s on 2 cores at p99 11.6 ms over 70 s, with a 300 MB task, a price list and a complete merge.

**Wrong guess:** that the probe mistakes other idle-class threads for saturation and picks nice 10 too early. Scaling its timeout by their number was built and removed: the unscaled probe still chose the idle class with 12% of spare CPU time.

Not built:

- **Merging before the task is registered** would remove the expensive state. It doubles the time to visibility, and the merge would depend on when each replica began, so files would differ.
- **Restarting a starved merge at nice 10.** The abandoned threads need CPU time to free their memory, so the heap would hold two merges.

## The main job's bulk window

One node on 4 cores with 1.5 million documents sustained 1,000 searches/s per core in a window with a 300 MB task, and over twice that without one. These runs sampled each thread's CPU time and run queue wait every second, beside the client's timeline. The machine was shared: the same binary took 290-460 µs a search.

| Suspect | Finding at 7,000 searches/s |
| --- | --- |
| Upload, hash and validation | 0.3 core at nice 10, p99 7-14 ms |
| Preparation in the idle class | p99 7-12 ms, in one second 22 ms. Searches cost up to 14% more |
| The batch, and searches that wait for it | No slow batch was logged |
| Locks and page faults | A scheduler trace at 10,500 searches/s had no uninterruptible sleep of 15 ms in a search or cluster thread |
| **The merge's priority** | The probe ran just after publication, when the node is busiest, and chose nice 10. The merge then took up to 1.75 cores while searches were refused |
| **Search cost until the merge ends** | 15-35% more, and 2.2 times as much for some tasks |

**Wrong guess:** that a nice-10 thread gets a tenth of a core. It gets that where it shares a core. Waking threads treat its core as busy, so the searches queued on the other cores, and it kept most of its own.

| Change | Gain by itself |
| --- | --- |
| A job probes until there is spare time (a merge for 30 s), and then has one nice thread for four cores | 7,000 searches/s for 50 s with both bulk tasks: p99 10.5 ms and no failure, against 54,828 failures (one run each). With the task of the next row, three alternating runs: 18,653-20,746 failures against 22,154-34,702 |
| The test for a live document with a word skips deleted runs | A task that replaced both ends of a segment made each search decode the deleted half of its words' postings. At 7,500 searches/s: 22% more CPU instead of 118%, and no failure instead of 17,554 (one run each) |
| A scan finds the end of a deleted run in the bitmap instead of the bitset | About 3% of search CPU after a task that replaced the first half of a segment (profile shares) |

The second row appeared only because an alternating comparison happened to draw another id range. Five more ranges showed only the third row.

Three alternating runs at 10,000 searches/s for 20 s with a 300 MB task compare `6e202b0` (profiling build) with `7acefd2` (release build), which also has faster searches:

| Commit | p99, ms | Failed searches | Task visible after its upload, s |
| --- | --- | --- | --- |
| `6e202b0` | 69, failed, 25 | 1,587, 13,725, 239 | 13.9, 11.8, 8.3 |
| `7acefd2` | 7.5, 11.1, 6.1 | 0, 0, 0 | 6.0, 9.3, 5.9 |

`lockstep-bench capacity` did not separate the two: 3,003 and 2,242 per core before, and 2,442 and 2,608 after. Its steps alternate between documents and a price list, and the 3,003 is a price list step, so the figure depends on which kind a rate draws. The first step after the change had a p99 of 19-24 ms at 10,400 searches/s without failures, which was not explained. Single seconds with a p99 of 20-80 ms also remain during uploads and preparations, and no trace caught one.

### What remains

Until the merge ends, searches read 2.25 million documents in two large segments instead of 1.5 million in one. The profile is flat: typo expansion takes 1.4-2 times as long and is a tenth of the increase, followed by liveness tests and sorted traversals. Steps with a price list pass at higher rates, because patches add only 5-8%.

| Option | Verdict |
| --- | --- |
| Warming the new segment's caches | Not built. With the merge held back, the cost stayed 25-35% higher for all 15 s, so it is not cold caches or the merge's memory traffic |
| Merging before registration | Not built. It is the only option that removes the state, and would raise capacity by up to a quarter. The merged segment would need two sequence bases, because small tasks take sequences between its old and new documents, so the manifest would change. Its files would differ between replicas, and a busy node would publish after about 25 s instead of 10 |
| A guaranteed share for merges | Not built. At 1.5 times the capacity, the idle class still got 0.03-0.16 of 4 cores, as much as a nice-10 thread beside a search. Any larger share comes out of the searches exactly when they cost most |
| Fewer tail segments | Not built. Folding each small write into a segment of 12,000 documents would take about 4% of 4 cores, which is near what one segment costs (an estimate) |

## Reindexing under load

12 million documents on 8 cores, 2,400 searches/s and 400 tasks a minute, one run: a new stop word took 45 s and a new filterable attribute 9.8 s. Search p99 was 8.6 ms and at most 15.4 ms in any second, small tasks were visible after at most 20 ms, and the heap peaked at 1,969 MiB.

## Lending priority to a preparation

A thread cannot leave the idle class, so a preparation's pool has as many unstarted workers as started ones. A batch that has to wait starts them, and they inherit its priority and steal the remaining work. An idle-class thread can still hold a chunk, so the wait ends after 1 s for each 20 MB. A preparation that is still queued when its batch arrives is skipped. A unit test covers the takeover; its gain on a slow replica is not measured.

## Structural merges

A 300 MB replacement and its merge cost each replica 31 core-seconds, 18.4 of them in the merge. The figures below are CPU seconds for the merge of 3 million reference documents after such a task, one run each. The first is from a loaded machine, and the text and column formats changed between the two rows.

| State | CPU, s |
| --- | --- |
| Documents copied; text sorted by ordinal for each term; columns rebuilt from JSON | 30.7 |
| Posting lists merged field by field without a sort; columns merged from their codes | 14.0 |

In the first state's profile the two radix sorts of the text merge took 13% of the time that was not compression, and reading JSON for columns about a sixth. The second profile is flat: no function has over 11%, and over half is the text section, which decodes, renumbers and encodes every posting and builds prefix covers again. That is 4.7 µs for each document. A segment's postings cannot be copied, because a replacement keeps its position in the order and so shifts every later ordinal.

Three runs on the final formats were slower than that one: 18.0, 15.1 and 17.7 s for the merge, after 17.5, 15.2 and 18.7 s for building the task's segment. So the target of 12 core-seconds for a task and its merge is missed by either part alone. On a larger index, 300 MB does not trigger a merge of the large segment each time.

### Folds

A price list made its segment due for a full merge, although patches change no text. A *fold* keeps the ordinals and the text file, and rewrites only documents and columns: 9.1 s instead of 21.1 s for 3 million documents with every price changed (the second figure still rebuilt columns from JSON). A third of what remains is recompressing the ends of documents.

This was rejected at first, because a replica that had not finished the previous merge would produce other files. The first version did, and the test of identical files caught it. A fold that is planned during a merge is now queued. When the merge ends, its output catches up to the fold's pinned state first, and becomes the fold's input. Replicas can still differ if one skips a whole fold, until the next full merge.

### Memory

The text merge used to hold eight shards whatever their size, and a table with one entry for each field and position, which an object keyed by part number made huge. Shards are now grouped by their input bytes. Each section kind estimates its peak, the scheduler reserves that from the node's budget, and a merge whose estimate exceeds 1 GiB writes several segments. Sections are merged one after the other, so their peaks do not add up.

### Overload

A merge in the idle class that a later saturation starved used to stay there. It is now abandoned after 30 s without spare CPU time and repeated at nice 10. Lending it threads, as preparations do, would not help: its sequential parts would still run on an idle-class thread.

### Larger segments

A segment may now have 16 million documents and 8 GiB of JSON. The first merge of 12 million documents peaked at 670 MB of heap for the process, but its estimate of 5 times the largest shard exceeded the limit, so it wrote two segments, and it ran on little more than one thread. With a factor of 3 it writes one segment, in 68 s and 120 core-seconds from 20 inputs, some of which it recompressed.

Merging less often would lower the cost for each replaced document, which is 8 x 4.7 µs when a segment merges at an eighth. It was not done, because the unmerged state costs searches. Mean engine time of the reference mix on 6 million documents, two alternating runs:

| State | Segments | µs |
| --- | --- | --- |
| After loading | 2 | 325, 335 |
| After a 300 MB replacement, before any merge | 3 | 353, 402 |
| A quarter of the prices changed, before any fold | 2 | 362, 352 |

A restart with 6 million cached documents is fresh after 0.8 s. With 2 million patches, just under the threshold of a fold, it takes 2.0 s, because it derives the overlays again.
