# Internal thresholds of release 0.4.0

The operator's manual had grown to 17,800 words, much of it thresholds that no flag changes and no operator acts on. A trial as
a new user still found recipes missing. The manual now states each rule, and this entry keeps the numbers beside links to the
entries that chose them.

## Merges

See [merges](merges.md) and [merge-coordination](merge-coordination.md).

| Trigger | Work |
| --- | --- |
| Two segments of less than 4,096 documents and 2 MiB | A merge of those segments |
| A segment is at most 32 times as large as all smaller ones together, or 8 times from 500,000 documents | A merge of it and the smaller ones, if they hold at most 8 GiB of JSON and 16 million documents |
| Deletes reach 1/8 of a segment's documents, counting three patches as one delete | A merge of that segment, with the smaller ones if they fit. If under 1/16 are deleted, a *fold* instead, which applies the patches to the documents and columns and keeps the text section |

A merge reads the structures of its inputs: it parses no JSON, tokenizes nothing and copies compressed documents. It recompresses them only after the dictionary was retrained, which happens when the index has grown fourfold or been rewritten 64 times.

A large merge leaves out the smallest segments, so that they keep absorbing new writes. Merges run in the background, and hold up batches only to install their result, or during a replay while over 256 segments of an index wait for a small merge. A merge is *large* from 8 MiB of JSON at the index's mean document size, or from 24 MiB of segments. It runs at low priority and reads the documents as of the task that planned it, so its files are identical on every replica and a snapshot transfer can continue from another source. Packs and patch layers differ between replicas. So do the files of a replica whose merge was overtaken by new plans more than three times in a row, until the next merge.

A large merge starts once it has its disk space and its share of the node's memory budget. One that would need over 1 GiB of heap writes several segments instead of one. If a single segment needs that much, its merge and the preparations of 32 MiB or more take turns. After a failure, the wait before the next attempt doubles from 2 s to 10 minutes. If two processes in a row end during large merges, the next one delays them by 15 s and halves their outputs. Each further crash doubles the delay, up to an hour, and halves the outputs again; each finished merge undoes one step.

## Preparation

See [preparation](preparation.md).

If a task is registered while its preparation still runs on a slow replica, that replica's batch waits:

| Input | Wait, before the batch repeats the work |
| --- | --- |
| Under 32 MiB | 20 ms |
| 32 MiB or more | 1 s for each 20 MB, while the preparation has half of the cores |

A merge does not replace the segments that a preparation has read, because the batch would have to repeat that work. A large merge waits until the prepared task is applied, and after 10 s only for tasks of 8 MiB or more. Small merges continue with the newer segments. A preparation first lets the finished merges of its index install their results.

## Files

See [file-reuse](file-reuse.md), [payload-store](payload-store.md) and [change-log](change-log.md).

A small section stays on the heap until the next checkpoint packs it, and is mapped from then on. A checkpoint syncs the files that are new and replaces `checkpoint` atomically.

About a second after the last version, checkpoint, transfer or preparation stops using a file, it becomes a spare, because freeing blocks stalls disks that discard them. Spares never exceed the size of the used files, and are deleted whenever less than a tenth of the disk, or 4 GiB if that is less, is free. A copy of the directory does not need them.

| Name | Content |
| --- | --- |
| `payloads.spare/` | Up to eight files of applied payloads, which later uploads overwrite, because freeing a large file stalls a disk that is mounted with `discard`. Deleted after 15 minutes, at a start, and when they exceed an eighth of the free space |
| `payloads.journal` | 1,024 preallocated slots of 16 KiB, each with one or more records of a checksum, a payload id and the payload. A burst appends up to 7,168 more, which are removed afterward. Small payloads that arrive together share one fsync. Each moves to a file if it is still retained after 10 s and the disk has room, unless the journal has 1,024 records, its slot has eight, and a quarter of the slots are free. A freed slot keeps its bytes until it is reused |

A version also holds the ids that recent tasks have changed, for [`GET /changes`](../docs/integration.md). A task encodes them while it
resolves its documents, and its batch appends them as a section with a checksum on each record. Small sections are concatenated up
to 128 KiB, and checkpoints pack them like any other. The state digest does not cover the log.

Payloads leave an eighth of the disk free, up to 256 MiB, and an eighth of its inodes, up to 16,384. Those of at most 16 KiB, such as price changes, leave a twelfth of that. Payloads, preparations and merges also leave the space that the next checkpoint needs for earlier tasks, but a payload of at most 16 KiB never leaves more than that eighth or 256 MiB. A checkpoint that does not fit writes nothing.

A [rebuild](rebuild.md) commits a checkpoint after each segment at a start, and begins again after a snapshot or in a restore. After about
30 failures on a full disk, the node also tries a peer's snapshot.

## CPU and heap

See [core-scheduler](core-scheduler.md) and [heap](heap.md).

| Work | Guaranteed share |
| --- | --- |
| A preparation for which a batch waits | 1/2 |
| Uploads after their first 2 MiB, preparations of 256 KiB or more, small merges, merges that a feed waits for | 1/4 |
| Other large merges, merges of layers, the scrub | 1/32 |

Concurrent work gets the largest of its shares together, and divides the cores in the ratio of those shares. Batches and smaller preparations start at once. Searches that run for more than 4 ms get threads beyond the number of cores, and background work then gets more threads too, up to one for each core. Other processes are not accounted for.

| Use of the heap | Bound |
| --- | --- |
| Search caches | A quarter of the memory budget |
| Result cache | `--result-cache-bytes`, by default 1/64 of the memory budget |
| Changed rows of row tables | 8 bytes for each changed word of a row (prices and stock share one), and up to 1 byte per document for each changed attribute |
| Logs of recent deletes, and the ordinals of patches | 4 bytes per document |
| Compression dictionary | Up to 0.6 MiB for each index of more than 1 MiB |
| Preparing a payload of 32 MiB or more | One at a time, about 0.7 GiB for 300 MB of documents, and 130 bytes for each row of a price list. Documents of over 1 MiB get their columns 20 MiB at a time |
| Large merges | A third of the memory budget together, beside one of under 128 MiB |
| Freed memory | Kept for a minute after a second with 100 searches, up to seven eighths of the memory budget. If the host has unused memory, a node whose index exceeds the budget also grows its heap in advance, to a third of its index and at most three quarters of the budget. Otherwise it is returned every second in whole huge pages, and completely when the heap has stopped growing or exceeds the budget |

## The search queue

See [http-search-path](http-search-path.md) and [extreme-requests](extreme-requests.md).

The search queue may reach four times its limit for 1 s after it was last empty, so that a short
stall causes no refusals. Later searches pass those beyond the limit for up to 400 ms, so a backlog
delays only its own searches. Refusals shrink the limit to as little as an eighth, so that an overloaded
node still answers quickly, and each search that finds an idle core doubles it again. Searches that
waited for their `minTaskUid` are exempt from it. Beyond four refusals for each admitted search, a
refusal waits up to 2 s. While refusals wait, each admitted search releases only one, so that
clients that retry at once cannot spend the CPU on them. While searches saturate a node, uploads and
indexing get [a quarter of its cores](../docs/storage.md).

Reads above 64 KiB are parsed and executed within 1/800 of the heap budget for their text, and deletion filters within half as much.
One key or token can use three quarters of that.

## Shards

See [shard-reads](shard-reads.md) and [shard-facts](shard-facts.md).

- A call goes to the member with the lowest product of recent latency and open calls. One that fails is avoided for 25 ms to 1 s.
- A call also goes to a second member after 4 ms, if it has taken twice as long as the read's first reply and as the
  shard's median call. So neither an expensive search nor an overload causes more calls. At most two in nine calls are hedged, besides
  those for a member that has failed four times in a row.
- A member declines a call after 25 ms in its queue, unless it is the last that works.
- A node with two or more open calls to each shard of a read holds the read for up to 2 ms (`--shard-batch-delay-ms`), and sends
  the calls of all such reads in one message for each shard. Their replies wait up to 4 ms for each other.
- Once a shard's members refuse calls, the node limits its open calls to that shard, for each tenant token. A read beyond the
  limit gets 429 before any shard has worked on it.

While the members of a shard are paused or cut off, the first searches wait 5 s for it, and then one a second does. The others wait 100 ms.
These reads take a further round:

- A text with a count near a [threshold](../docs/search.md), such as the 20 matches from which no word may be missing. Each partition
  extrapolates its own count, and repeats the search if the sum proves it wrong.
- A wildcard in `facets`, a deep page, and a federation whose queries have over 100 hits in all.
- `hitsPerGroup`.
- `distinct`, if the first matches have many duplicates. Documents with several values of its attribute can take more.

| A task depends on | A partition assumes | The leader takes |
| --- | --- | --- |
| Rows and documents that fail it | None on other partitions. After a revision, that the tasks which failed before fail again | The first error, by check and then by row |
| `maxDeletedFraction`, the limits on fields, `details` | Success | The sums |
| Field names, for the case of CSV columns and updated keys; the size, for the work of a filter | The totals before the batch, with its own changes | The sums of the earlier tasks |
| Whether a document has an attribute that a deletion negates | One has | Any partition's |
| Whether an id has a floor, when all documents are deleted | As in its own part | Any partition's |
| The kind of a new `versionAttribute` | That of its oldest document | That of the oldest of all |

Between its report and the decision, a replica keeps the computed version and installs no merge, for at most 60 s. A replay needs the logged revisions and the decision, and no other shard. The state digest is equal on all nodes: it covers the metadata and one digest for each shard.

A node keeps each replaced version for 5 s, and the last 16 until the log has finished a later batch.

## Leadership and recovery

See [degraded-leader](degraded-leader.md), [rejoining](rejoining.md) and [restore-checks](restore-checks.md).

- A leader's own load is its queues, waits for a CPU while it uses over half of its cores or quota, and waits for disk and network
  while it exchanges over 1 MiB/s of large payloads or snapshots. Nodes of release 0.3.0 report no delay, and so are no successors.
- An index has stalled if it lacks a batch that finished 3 s ago, or as long ago as the batch took the others, and has applied nothing since.
- A node that is behind assumes that a copy takes `--transfer-overhead-ms` and runs at an eighth of `--transfer-bytes-per-second`. It also
  copies if its backlog does not shrink for 20 s.
- An unreadable index file is copied from a peer after three failed scrubs or 30 s of failed loads.
- For `fail-task`, a rebooted member is in doubt until it has crashed on the batch three times or attempted it for 20 s.
- A cluster provably continues a backup directory if the directory's last task is in the task history, or at most 256 leaders old. `backup`
  also fails if the cluster has lost key changes, unless it has made a larger number since.
- A node closes an abandoned backup after 10 minutes. After a crash, the next `backup` to S3 waits 15 s for the lock.
