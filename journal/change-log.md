# The change log

## Problem

`GET /changes` must give a consumer every changed id, from any node and across restarts, snapshots and restores, or else 410.
The write path must not pay noticeably for it.

## Options

They were compared by reasoning. Only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where it lives | In the index version, as sections of the checkpoint, so it returns to an earlier state with the documents | A file beside the state, which every snapshot, backup and repair would have to keep in step. The task payloads, which are deleted and lack the ids of a filter's deletions |
| The order of a task's ids | The row number, then the sequence of a selected document. The resolver emits that order | Sorted ids, which compress better and put a sort into every write |
| A prepared task that is rebased | It appends runs that are subtracted, and the reader cancels them | Encoding the task's ids again while it is applied |
| Recognizing a history | A cursor names a batch by its digest, and the cluster's recoveries | A task uid alone, which a fork or a restore assigns twice |
| Shards | The receiving node merges pages from any replica that has that batch | One cursor for each shard, which a split would invalidate |

## Measurements

One node with an optimized build, on a machine with five to ten times as many runnable threads as cores. A patch disabled the log in
a second node, and both received the same requests at the same time. The figure is the ratio of their CPU times, in four runs.

| Write | With the log, over without |
| --- | --- |
| One task of 600,000 documents, 298 MB, 15-30 s of CPU time | 0.95, 0.98, 1.01, 1.14 |
| 1,000 tasks that each update 10 documents | 0.89, 0.97, 1.04, 1.09 |

Both medians are 1.00, and the noise is about 10%. So the runs exclude a large cost, and not one of a few percent. The machine has no
instruction counter, and under Valgrind the node refused the write as timed out.

Reading the 600,000 ids in pages of 100,000 took 0.3-0.6 s, and 0.09-0.18 s of the server's CPU time. The metric
`lockstep_change_log_bytes` was 7.6 MB after that task: 12.7 bytes for each id of up to ten random digits.

## Wrong guesses

- The log is on the heap until a checkpoint writes it. That broke the test of the heap's size, which now commits a checkpoint first.
- A test that damages each byte of the log found that the reader could accept a damaged record length. It now fails the checksum.

## A cursor from before a fork

A consumer fetches documents after it got its cursor, so they can be newer than the batch that the cursor names. If the history then forks
between that batch and the fetch, the copy has lost documents and the cursor still continues. This was first listed as a bug. It is now a limit:
the cluster receives the same cursor from a consumer that fetched nothing, and its old disks know nothing of the lost tasks. The only
safe answer from the cursor alone is 410 after every power loss, since that looks the same. A mark in each response with documents, which the
consumer passes back, would close the gap for consumers that use it. It was not built. [A later fix](bugs/cursor-continues-after-fork.md) covers the forks that an operator allows.
