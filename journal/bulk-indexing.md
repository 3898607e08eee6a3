# The cost of a bulk task

## Problem

300 MB of documents and their merge should cost a replica 12 core-seconds. The preparation alone took 20, which was more than in the first release. That CPU time is also how long a conflicting small task waits, and what searches lose on a busy node.

Unless stated otherwise, figures are from `measure_feeds --documents 1200000 --rows 600000 --profile part-numbers --steps new-text` on an otherwise idle 8-core host, in a profiling build. Equal runs differ by 15%, so a change's own gain is the time of its functions in the profile, for one task of 600,000 documents.

## Preparation

| Change | Its functions before; after, s |
| --- | --- |
| Append each occurrence to its shard, and group a shard once. Before, each 2 MB chunk interned and sorted its terms, and each shard sorted 150 such runs again | 4.3; 2.3 |
| Prefetch in that grouping, and count, rank and scatter in separate loops | 2.3; 1.6 |
| Find the end of a word with one 16-byte comparison, and copy the ASCII runs of accented text | 1.1; 0.45 |
| Keys of part numbers in plain loops instead of iterator chains | 0.63; 0.24 |
| An array in front of a column's hash table of numbers | 0.82; 0.43 |
| The flattener predicts each key, and scans 16 bytes at a time | 0.78; about 0.5 |
| Vectorized UTF-8 validation, and prefetching the payload | 0.44; 0.28 |
| Write each shard as soon as those before it are built | No CPU time. 6.1 busy cores before, 7.3 after |

Together, three tasks took 20.1, 19.4 and 21.8 core-seconds before, and 15.7, 12.0 and 14.9 after. They ended after 3.3-3.7 s before and 1.6-2.1 s after.

**Wrong guesses about compression,** the largest function. Its samples lie on table loads, so it looked bound by cache misses. A version with 32 documents at a time and separate loops for those loads took 2.4-2.6 µs a document against 2.2. One with a cheaper hash took 2.2-2.4. It is bound by its instructions, and both were discarded. Gather instructions were not built: 14 gathered elements for each token are about as many operations on this processor.

**Wrong guess about the first row:** that sequential appends had removed the cache misses. The cache of terms, the counters and the scatter were still one miss each, in one loop that was too long to overlap them.

**Wrong guess about fresh pages:** a server without searches spent 3 s a task clearing them, and the engine alone 1 s, so the allocator's purges during a build looked like the cause. Keeping freed memory while the process was busy gave 19.6 and 17.4 core-seconds for a task, against 18.1 and 16.1 without it, and was discarded.

## Merges and folds

| Change | Gain by itself |
| --- | --- |
| Interleave two posting lists 16 entries at a time, compare terms by a cached key, pack several values with each store, and write dense unions without decoding them | Merges of 1.2 million documents: 8.1 and 8.3 s before, 6.5 and 7.2 s after |
| Split trie nodes by an array of shared lengths instead of a binary search over terms, and prefetch the ordinal map | 7.7 s before and 5.9 s after, in one run each. The profile explains 0.5 s of that |
| Recompress eight patched documents at a time, and copy the multi-valued columns that a fold leaves unchanged | Folds of 600,000 documents: 2.3-2.5 s before and 1.9-2.1 s after, four alternating runs |

## Price lists

| Change | Gain by itself |
| --- | --- |
| Sort the 16-byte entries of the patch buffers, instead of a second array of 40-byte slices | Peak heap of 148-160 bytes a row instead of 174-190 |
| Encode the columns and lanes of a large layer in parallel | 3.6 million rows: 2.8 and 2.8 s before, 2.9 and 2.6 s after, on a host that had become slower. A third of the time still uses one or two cores |

## On a server

One node on that host took 600,000 rows over HTTP, in three runs that alternated with ea02804. The last row has `searchableAttributes` and the others have default settings. This release was the profiling build of 4aeb8c7, without link-time optimization.

| Task, from its upload to the end of its merges | This release, core-seconds | First release |
| --- | --- | --- |
| A price list | 4.7, 5.1, 3.3 | 20.2, 26.7, 20.3 |
| New prices as whole documents | 7.3, 7.6, 6.0 | 19.9, 25.2, 20.6 |
| Unchanged documents | 3.3, 3.2, 2.7 | 18.0, 26.1, 19.0 |
| New documents | 18.6, 20.9, 14.5 | 20.9, 26.5, 21.0 |
| Documents with new text | 22.2, 23.6, 19.7 | 18.7, 26.3, 24.2 |
| The same in an index of 2.4 million, which it makes merge | 32.2, 30.4, 24.4 | 53.0, 64.0, 40.8 |

The merge is 9-14 of the last row, against 25-42. A server costs 2-5 core-seconds more than the engine's preparation, for validation, hashing and fresh pages, and default settings index each vehicle id as a word. Whole documents cost 1.5-1.8 times a price list, because they are parsed twice and are 12 times as large.

## Roofline

A document has 500 bytes, 50 occurrences of terms, 11 terms that are new to the segment, 20 column entries and 100 compression tokens. A virtual core here is half of a physical one, and retires about 6 simple instructions a nanosecond.

| Work for a document | Floor, µs | Now, µs |
| --- | --- | --- |
| First touch of fresh memory: 1 KB of heap and 0.5 KB of page cache, at 2.5-3 ns a byte on these hosts | 1.4 for the page cache | 2.8 |
| Compression: 137 instructions a token | 2.3 | 3.3 |
| Splitting, validation, flattening twice, lookup and digest: seven passes at 1.5 GB/s | 2.3 | 4 |
| Tokens, keys and records: 150 instructions an occurrence | 1.3 | 3.3 |
| Grouping and encoding: about 20 passes over an occurrence, covers included | 2 | 4.5 |
| Columns: 25 passes over an entry | 1 | 3 |
| Copies, hashing of files and the rest | 0.5 | 2 |
| **Sum** | **11** | **23** |

The floors are estimates for the present formats. They give 6.5 core-seconds for the task. A merge takes 5 µs for each document of its output, with a floor near 2.5, and the policy rewrites about 4 to 8 documents for each one that is replaced in a large index. That is 6-12 core-seconds at the floor, so **the target of 12 is out of reach** without merging less often or on fewer replicas. The first costs searches more than it saves (below), and the second costs more in transfers ([merge-coordination.md](merge-coordination.md)).

## Writes that wait for a feed

A task of 70 prices shares an id with a feed that covers 5% of its index 97% of the time, so learning the feed's ids sooner would release almost none. The wait is the preparation.

A preparation has since left the idle class ([bugs/feed-waits-for-idle-cpu.md](bugs/feed-waits-for-idle-cpu.md)), which replaces the second and third verdicts.

| Option | Verdict |
| --- | --- |
| Read the feed's ids at nice 10 | Built. At normal priority on all cores, that read was the one latency spike of a bulk task on a node with 60 million documents: 100 ms, and 1,200-3,300 refused searches |
| Raise the priority of a feed that has waiters | Not built. Nearly every feed has them. A node whose searches use a share `u` of 8 cores needs `14 / (8 * (1 - u))` s whatever the priority, unless searches queue. So 3 s is possible up to `u = 0.4`. At 0.95, threads at nice 10 took 12% of the node and caused its refusals |
| Add threads at nice 10 to a preparation that is starved after it began | Not built. A 100 MB feed once took 100 s on 2-core hosts at 12 times the reference task rate, with two elections; starvation is the likely cause. Added threads would not help with the chunks and sequential parts that idle-class threads hold |
| Index while the body still streams | Not built. It could hide about half of the preparation. But ordinals follow the stored order of the ids, which is known only at the end, and the ids that change meanwhile would need a rebase of unfinished runs |

## How many segments

Search cost rises with the first updates, before the policy has any choice. Three indexes of 3 million documents ran the mix at the same time on one core, on three cores:

| State | Segments | Mean µs |
| --- | --- | --- |
| New | 1 | 164, 212, 162 |
| After 15 tasks | 2 | 182, 251, 181 |
| After 1,000 tasks | 3 | 212, 299, 204 |

Comparing on separate cores was a mistake: one virtual core was at times half again as slow as another.

A simulation of the policy's counts over four hours of the reference updates on 60 million documents gave these means, weighted by traffic:

| Ratio for small groups; large ones; large from | Segments beside the largest | Documents rewritten a second |
| --- | --- | --- |
| **32; 8; 500,000** | 2.14 | 7,600 |
| 128; 8; 500,000 | 2.02 | 9,900 |
| 128; 32; 500,000 | 1.79 | 13,800 |
| 128; 8; 2 million | 1.69 | 20,900 |
| 256; 8; 2 million | 1.54 | 29,200 |

Nearly three times the merging removes under half a segment, and takes 0.8% more of an 8-core node. A ratio of 32 for large groups would rewrite 12 million documents after every 300 MB. The policy stays.

## The upload, and the passes before the preparation

One node on 4 cores of a busy machine took 600,000 documents with new text, in a profiling build. Figures are from single
profiles.

| Change | Gain by itself |
| --- | --- |
| Split an upload's JSON on one thread, and check its records on four | The upload takes 0.6 s instead of 1.2, at the same CPU time. CSV is still validated on one thread |
| Read the ids of a write set from the unconverted records | One conversion less on the leader, 0.45 core-seconds by the profile of that pass. Not timed by itself |
| Count quotes with `memchr` | With the previous row, splitting fell from about 0.25 to 0.1 s a pass |

The feed was then visible after 4.8 s. **The targets of 1.5 s on 8 idle cores, 4 s at the passing rate and 2 s for a price
change behind the feed are missed.** The preparation still takes 15 core-seconds there, against a floor of 6.5, and keeps all
cores busy, so only less work can shorten it:

| Part | Core-seconds |
| --- | --- |
| Tokens and keys | 3.3 |
| Grouping and encoding of terms | 3.2 |
| Columns | 3 |
| Compression | 2.3 |
| Lookup, decompression and totals of the replaced documents | 1.6 |
| Splitting and conversion | 0.7 |

None of the following was built, so their numbers are estimates.

| Option | Estimate |
| --- | --- |
| Prepare during the upload | It saves no CPU time, and so nothing on a busy node. On an idle one it hides at most the upload: 0.6 s on loopback, and all of the preparation at 100 MB/s. Ordinals follow the stored order of the ids, which is known only at the end |
| Divide the preparation among three replicas | Each saves two thirds of the 12 core-seconds that build sections, and receives about 160 MB. At the measured 107 MB/s for 2.5 cores, that takes 1.5 s and 3.7 core-seconds, beside sending as much. An idle cluster would be slower, a busy one gains up to a quarter, and a replica's bad section reaches the others with a valid digest |
| Compress with AVX-512 gathers | About 1.3 core-seconds on processors with fast gathers, and a loss on the others. Both paths need one new hash function |
| Leave compression to the merge | 2 core-seconds, but a feed into a large index is not merged, and would stay uncompressed |
