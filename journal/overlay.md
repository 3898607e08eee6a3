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

A merge moves documents, and the rebase treats moved documents as changed. That is always correct but slow for a large merge, so a finished large merge waits for the preparations of its index.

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
