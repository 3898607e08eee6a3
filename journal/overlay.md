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
