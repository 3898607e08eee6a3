# Price changes and prepared tasks

## Problem

97% of tasks change a few prices, and some change millions. Reindexing a document costs 17 µs of CPU. A small task has about 1 ms, whatever came before it, and must not wait for a bulk task that is ahead of it in the log.

## Patches

Considered without building them:

- A copy-on-write hash map or radix tree per segment. Updates are cheap, but a price list of 7.5 million entries would stay on the heap, and each checkpoint would rewrite it or need a separate log.
- Patches keyed by sequence for the whole index. Merges would not have to move them, but every filter would have to map sequences to ordinals.

Built: immutable layers per segment, each at least four times the next. A checkpoint writes only new layers, and large layers are mapped files. Layers of 65,536 patches are never copied again, which bounds the worst update.

**Wrong guess:** the first layers found a patch with `contains` and `rank` on a roaring bitmap. These were 15% of a task of 200,000 prices, mostly software population counts: `rank` scans up to 8 KiB. A bucket directory with a 32-bit occupancy mask replaced them. On 3 million documents the task went from 1.3 s to 0.74 s of CPU (single runs on a loaded machine, with other changes in between).

## Preparation

For a replacement, caching only the built segment would leave 750,000 lookups and digest updates at apply time. For a price list it would leave everything. So a preparation runs the whole task against the current version, and applying it is a rebase: it finds the documents that changed since, and redoes those that the payload also has.

On 3 million documents with 20 small tasks in between, applying took 12 ms after a preparation of 5.7 s (300 MB of documents), 20 ms after 2.4 s (3 million prices), and 4-6 ms after 5-28 s (reindexing).

The cost grows with the overlap. At ten times the reference task rate, a list of 977,000 prices took 1 s to apply, after four tasks of about 100,000 prices each had been applied during its upload and preparation. Small tasks then had a p99 of 880 ms (two runs).

A merge moves documents, and the rebase treats moved documents as changed. That is always correct but slow for a large merge, so a finished large merge waits for the preparations of its index. [extreme-requests.md](extreme-requests.md) has the cases that this missed.

## Bugs

- **Digest drift after two overlapping preparations.** A rebase can leave a patch on a document that was deleted meanwhile. The next rebase took that patch for a change, subtracted the id's prepared contribution from the digest, and then found nothing to redo. Documents were right and only the totals were wrong. Seed 36 of the model test found it on its first run.
- **Generations went backward.** A rebase adopted the prepared patch layers, whose generation was lower than the current one, so a running merge would have missed the prices. Found by reading, before the first run. The prepared layer is now renumbered.

## Catching up in the background

The rebase ran in the applier, so its cost was a stall: 797, 255 and 384 ms for three bulk tasks on 8 million documents at the reference task rate. A rebase now produces a new preparation. It runs after the build, and again whenever 1,024 documents have changed. The same run then had no batch over 100 ms, and small tasks a maximum of 61 ms instead of 518 ms (one run each).

- A refreshed preparation has several new patch layers, so a rebase renumbers all of them. The manifest does not store which entries were renumbered. After a restart the whole layer counts as new, which only repeats work.
- A conflict of a full replacement repeats only the deletion. Before, it built a second small segment that every search paid for until the next merge.
- **The estimate of changes read the garbage weight**, which planning a merge resets. After a price list it was zero, and a small preparation was rebased over millions of patches. It now counts patches. The limit follows the payload's bytes instead of its documents: rebasing 70,000 prices over 280,000 changes took 494 ms, several times a repeat.
- **Wrong guess: catching up can run in the idle class.** It shared the spare time with merges and never converged: 210,000 changes were left for the batch (562 ms). It runs at nice 10.
- A small preparation that a bulk task invalidates is repeated in the background too.
- A merge caught up twice and then took the publish lock, whatever had arrived meanwhile (253 ms after a price list). It now repeats until at most 1,024 patches are missing.

One node on 3 cores with a million documents in one index, 1,000 searches/s, 4,000 tasks a minute and a bulk task every 15 s, which overloads it. Each pair ran side by side, three times. Search code changed between the versions too.

| Version | Small task visible, p50 ms | p99 ms |
| --- | --- | --- |
| Rebase in the applier | 12, 60, 553 | 4,194, 7,569, 10,027 |
| Catching up in the idle class | 5.7, 5.2, 5.5 | 1,180, 598, 3,064 |
| The same, second series | 5.3, 6.0, 4.6 | 406, 979, 522 |
| **With the last three items above** | 6.3, 4.7, 5.3 | 100, 17, 259 |

Medium tasks pay for it there: their slowest took 6-27 s, against 5-15 s at first.

Rejected without building: holding back medium tasks while a bulk task of their index is prepared. It would remove the remaining stalls, but a 1 MB task would wait for tens of seconds.

A deletion is prepared as the digest delta of its documents. The batch evaluates the filter again and reads only the documents whose membership or content changed.

## Column overlays

An update merged overlay layers of any size, so one small task could re-encode millions of prices. Layers of 16,384 documents now merge on a background thread.

That exposed a slow path. A second price list leaves the first layer almost fully superseded, and sorting started with the largest layer, where it found nothing: 624 µs instead of 56 µs for an unfiltered sort of a million documents. A run on 8 million documents had six seconds with a p99 of 65-130 ms in that state. Runs are now ordered by their size minus that of newer runs (58 µs).

Overlay files had no checksum. Each now has one in memory, and the scrub rebuilds a corrupt overlay from the patches. Reporting it as corruption would have made the replica copy a snapshot for data that it can derive. A merged layer keeps any corrupt input, because its own checksum would be valid.

## A price list of 300 MB

7.5 million rows into 12 million documents on 8 idle cores, with the data in tmpfs. Times run from the end of the upload. The first profile had 26 s of CPU in 4.55 s: 0.55 s of sequential hashing and splitting, 0.4 s of parsing and sorting, 2.1 s of lookups, and 1.5 s of building layers on two segments at a time. Single runs vary by up to 1 s with the cost of page faults, so most gains are given as profile shares.

| Change | Gain by itself |
| --- | --- |
| Split JSON in parallel from predicted boundaries | The sequential split fell from 0.4 s to about 0.15 s |
| Look up each id once, with prefetching, starting in the segment of the previous id. Read a leading id without iterating over the fields | Lookups and ids: 6 s of CPU to 1.2 s |
| Find a patch's keys by substring search (`c4b7f0b`) | 2.7 s of CPU to 2.2 s, a third of it in constructing the searcher. Removed: the bit mask scan of members takes 1.2 s |
| Bound concurrent segments by their patches instead of their number | Building layers: 1.5 s to 1.0 s, for about 100 MiB of heap |
| Sort ids in 16 shards | 0.4 s to 0.15 s |
| Allocate a layer's arrays once | Within the noise: 2.4 and 2.4 s against 3.5 and 2.1 s |
| Prefetch patch texts | Rows in random order: 17.2 s of user CPU to 15.1 s (one run each) |
| Parse CSV rows without quotes in one loop | With the previous row, 12 million CSV rows: 8.0 s to 5.0 s, and the upload 3.7 s to 3.1 s (one run each) |

Three alternating runs: 4.57, 4.61 and 4.39 s before, and 2.80, 3.08 and 2.62 s after. Six runs of a release build took 2.50-3.18 s, two of them with rows in random order (2.96 and 3.13 s). Beside 2,400 searches/s and 400 tasks a minute it took 4.2-4.9 s, and small tasks were visible after at most 23 ms.

The digest hashes whole documents, so each row must decompress its document, find the fields and hash it twice: about 0.45 µs, or 0.4 s on 8 cores. Parsing and columns add 0.3 s. A row takes 1.8 µs of user CPU, and the largest function has about a tenth of it. The kernel takes another 4-5 s to clear about 1.4 GB of fresh pages, because this virtual machine returns free pages to its host. About 0.8 s runs on one or two cores.

A CSV row is shorter and is kept in its converted form, so 211 MB with 12 million rows still takes 5.0-6.1 s and 2.2 GiB of heap.
