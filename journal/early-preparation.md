# Preparing a feed while its bytes arrive

## Problem

Between hosts a 300 MB feed was stored after 2.3-5.9 s, and only then prepared, for 12-14 core-seconds
([where-the-time-goes.md](where-the-time-goes.md)). The cores were idle for 30-45% of the transfer. A write that shares an id with the feed waits
from the last byte on, so it waited for the whole preparation.

The obstacle was that a segment's ordinals follow the stored order of its ids, which is known only at the end.

## Options

| Option | Verdict |
| --- | --- |
| A segment for each window of the upload | Not built. It would overlap nearly all work, but leave about ten segments, and three already cost a search 29% ([bulk-indexing.md](bulk-indexing.md#how-many-segments)) |
| The same, and merge them at the end | Not built. The merge takes about 3 core-seconds, which is most of what remains after the last byte now, and would be added to a busy node's total |
| Parse early, and nothing else | Under a tenth of the work |
| Cache only what is a function of a row's bytes | A row's lookup decides whether it needs any analysis, so each row would be looked up twice, for 10% more CPU time. Indexes with versions or price rows work so |
| **Parse, resolve and analyze early, and assign the ordinals at the end** | Chosen |

## Design

The receiving node labels an upload with its operation. Each replica maps its staged copy, and passes the engine a longer prefix whenever 8 MiB
more have arrived. A step is one call, so a stalled upload has no thread that waits in the engine. The leader knows nothing of it, and no log entry changes.
[preparation-admission.md](preparation-admission.md#early-preparations) says how all replicas choose the same upload.

- **The same code as for a stored payload.** The splitter, the conversion and the resolution became resumable, and a stored payload is their one-step case.
  Only the loop that feeds the text and column builders exists twice: the one for stored payloads can spill to files, and the early one gives up instead.
- **The bytes identify the work.** A preparation takes the prefix only if its verified payload begins with those bytes. The comparison takes 0.05-0.25 core-seconds,
  mostly in page faults.
- **Terms and column entries are collected by row.** The section writers translate rows to ordinals, drop the documents that turned out to be unused, and sort each
  term's occurrences if the feed is not in stored order. The files of a 300 MB load had the same hashes with and without early preparation.
- **No pin.** The resolutions belong to the version of the first step, and the existing rebase carries them to the current one. If more than an eighth as many
  documents have changed or moved, the rows are resolved again, and the analysis of every row that is stored as it is remains valid.
- **A CSV's numbers depend on all its rows.** When a new row changes any decimal mark of the header, the work begins again.

`prefixes.rs` in the engine's tests cuts generated feeds at random bytes, applies other tasks and merges between the steps, and compares outcomes, digests,
changes, words and filters with an engine that prepares nothing. 500 seeds passed.

## Gain

One node on 4 cores of a busy machine, with 1.2 million documents in tmpfs, in a profiling build. A client limits its rate. 110 MB/s on 4 cores
stands for 220 MB/s on 8. The first figure of each "Before" is the previous commit, and the others alternated with "After" in one build.

| Feed of 600,000 rows | Visible after its first byte, s: before | After | After its last byte, s: before | After |
| --- | --- | --- | --- | --- |
| 298 MB with new text, 110 MB/s | 5.80, 5.81, 5.55 | 4.18, 4.31, 4.01 | 3.08, 3.09, 2.83 | 1.46, 1.60, 1.29 |
| The same in random order | 6.61, 5.92, 5.62 | 4.48, 4.19, 4.68 | 3.90, 3.20, 2.91 | 1.76, 1.48, 1.96 |
| The first, at the rate of loopback | 3.43, 3.11, 3.27 | 3.58, 3.16, 2.99 | 3.07, 2.68, 2.83 | 2.69, 2.08, 2.14 |
| 26 MB of prices, 20 MB/s | 1.92, 1.83, 1.79 | 1.69, 1.62, 1.65 | 0.61, 0.52, 0.48 | 0.38, 0.30, 0.33 |

The first row takes 11.6-12.6 core-seconds before and 11.6-12.2 after, of which two thirds now precede the last byte. In random order it takes 12.0-13.7 and 12.7-14.6.
The peak anonymous memory rose from 740-880 MB to 910-930 MB.

With both changes of this entry, while other processes slowed those cores, the first row was visible after 6.39, 7.46 and 6.39 s without early preparation, and
after 6.24, 4.55 and 4.94 s with it. At the rate of loopback it was 4.49, 4.91 and 4.74 s against 4.50, 3.82 and 4.52 s.

**There is no gain when the cores are the limit from the first byte.** The upload then shares them with the preparation, and takes 0.8-1.1 s instead of 0.4. **Not measured:**
separate hosts, 8 idle cores, and a node under search load.

## The columns ran last

A profile of the time after the last byte, on 8 threads, ended with 0.7 s in which one thread encoded columns. That thread had begun first. It then waited
for a small parallel step, took over the queue of text shards meanwhile, and returned when that was empty.

The tables are now closed before the sections start. The columns are one queue, the largest first, and each runs without inner parallelism. The CPU time after
the end of the text section was 0.06, 0.61 and 0.76 s before, and 0.06-0.28 s in six feeds after. The machine was too busy to show that in elapsed time.

**Wrong guess:** that encoding the columns in parallel would divide their time. The list of vehicles is 64-81% of it. A first version, which kept the inner
parallelism, gave 1.36-1.77 s after the last byte against 1.29-1.60 s.

## Tried and discarded

| Change | Result |
| --- | --- |
| Flatten each document once for text and columns in stored payloads too | 8.0-10.4 core-seconds against 8.9-10.4, in eight tasks each, which is within the noise. It took up to 200 MiB more |
| Copy the compressed records on one thread, so that it cannot take over the text shards | No gain that the noise let through |

## What stands in the way

About 4 core-seconds follow the last byte:

| Work | Core-seconds | What would remain to do |
| --- | --- | --- |
| Sorting and encoding the terms | 2.7 | Intern each shard's terms during the upload. The encoding needs the ordinals |
| Encoding the columns | 0.6, of which 0.4 on one thread | Divide one column among threads |
| Hashing the stored file again | 0.11-0.17, on one thread, before all else | Hash the map in the steps |
| Comparing the prefix, grouping ids, copying records | 0.5 | |

An index that is partitioned over several shards is not prepared early. Nor does an applier use a prefix for a task that was registered without its preparation.
The preparation's total CPU time is unchanged, and its profile is flat.
