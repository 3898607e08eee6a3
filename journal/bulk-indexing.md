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

## A second pass over the preparation

The profile of a server that replaced 600,000 of 2.4 million documents, on 4 cores of a busy Xeon, had 16.8 core-seconds of
preparation, 1.4 of upload and validation, and 12.4 of merge. On that machine a read that missed the level 2 cache took 190-230 ns, or
15 ns among independent ones, and other virtual machines took a quarter of the time.

The gains are from `measure_feeds --documents 600000 --profile part-numbers --steps new-text`, in profiling builds that ran at the same
time on two cores each. A change's own gain is the time of its source files in one profile, for one task.

| Change | Before; after, core-seconds |
| --- | --- |
| Encode the columns from the builders of all chunks, instead of encoding each chunk and merging those. Short numbers are indexes into a bitset, and need no hash table | 2.3; 0.9 |
| Compress in 32 lanes that start at arbitrary offsets, with a 32-bit hash that the compiler vectorizes | 2.5; 1.9. Alone on one core, 6.3 µs a document before and 3.9-4.3 after |
| Reuse the codes of the replaced document outside its changed part | 16.1; 15.6 for the whole task, in one run, which is within the noise |
| Runs of words skip the rules for pairs, codes skip the canonical form, and chunks reuse their buffers | 3.7; 3.1 |
| A radix sort of the terms, and prefetching in the loops after it | 2.3; 2.2, or no gain |
| A replacement with the same keys counts no fields | 0.4; 0.25 |
| **The whole task without the third row** | **21.7; 17.1** |

The text and column files have the same hashes as before. Document files are 0.02% larger. The builders raise the peak heap of a
task from 400-520 MiB to 410-640, on two to four threads. Ten tasks on two schemas gave the same state
digests and field counts on 7761dc8, f1e084fe and this build. [main-job.md](main-job.md#after-the-cheaper-feed) has the times on an idle machine.

**Wrong guesses:**

- That gather instructions would make compression four times as fast. An AVX2 version was no faster than the scalar one: a gather of
  8 entries from the level 2 cache took about 80 cycles, and they did not overlap. Scalar loads between vectorized loops were faster.
- That the faster parser made it pointless to reuse a patched document's codes. Without that, a fold of 600,000 documents took 3.9-4.7
  core-seconds instead of 3.2-3.7. With the new form of it, 2.6.
- That a stable radix sort needed no test. `swap_remove` had moved the last key to the front, which reordered the occurrences of one term
  among millions. Only the comparison of the files' hashes showed it, and a test now does.

### What stands in the way

The profile is flat again, and the task is about twice its floor of 6.5 core-seconds on the idle machine.

| Phase | Share of the preparation | What would remain to do |
| --- | --- | --- |
| Tokens, keys and records | 23% | Find the words of 64 bytes at once |
| Grouping of terms | 16% | Sort the mostly distinct codes without interning them, which is four random reads for each |
| Validation, flattening twice, lookup and digest | 14% | One pass for all sections |
| Encoding of postings, tries and covers | 9% | |
| Compression, and decompression of the replaced documents | 9% | |
| Columns | 8% | |
| Copies, the kernel and the rest | 21% | |

Each entry of the last column is estimated at 2-4% of the preparation. At a given visibility, 10% of the preparation is worth 3% of
the search rate. None of the following was built, and their numbers are estimates from the shares above.

| Option | Estimate |
| --- | --- |
| Validate only during the upload | 3%. Every other replica would have to know which records are canonical, so the payload would need an index |
| Leave the compression of replaced documents to the merge | 7%, for up to 9% more space until then |
| Prepare during the upload | Nothing at the passing rate, where both are bound by the same share. On an idle node at most the upload, which takes 0.4-0.5 s of 2.1-2.3. Between hosts it would hide 2.3-2.8 s of 6, so there it is the largest remaining gain. It was [built later](early-preparation.md) |
| Divide the sections among five replicas | They have 294 MB, as much as the payload. Each replica would still parse, resolve and tokenize, so it saves at most 40% of its time, and sends and receives 235 MB, which takes about 1 s at the [measured 222-326 MB/s](where-the-time-goes.md). One node gains nothing, and a replica's bad section would reach the others with a valid digest |
