# Migrating format version 1

## Problem

Every part of the index format changed, and so did the rules of several tasks: a replacement keeps
its position, a dotted key updates a nested value, key inference, CSV cells and filter comparisons.
Replicas hold checkpoints at different batches. One that replays a version 1 task under the new rules
ends in another state than one whose checkpoint already has the task, and the new digest covers order,
so the difference would show as a divergence on every later batch.

## Options

| Option | Result |
| --- | --- |
| Require a clean stop, so that nothing is replayed | Rejected: a killed node is the normal reason to need its data |
| A rules flag throughout the engine | Rejected: old branches in the payload, filter and update code for ever |
| Keep the old engine as a crate | Rejected: 17,000 lines for a path that runs once |
| A separate version 1 document store that converts at the first new batch | Rejected: an upgraded node without a quorum must already answer searches |
| Translate each old task into new operations | First plan. It cannot reproduce the sequence numbers, which the new digest sums, because a deletion and an insertion consume other numbers than a replacement did |
| **Rebuild the checkpoint, and replay old batches with a small interpreter on segment primitives** | Chosen. About 1,100 lines in one module |

The interpreter handles only document writes and deletions. It can be short because version 1
validated every payload before it registered the task: the CSV reader and the filter parser need no
error paths. A deletion by filter is evaluated on the stored JSON, because the new columns hold other
values for strings such as `1,234.50`.

A migrated state carries the old digest until its first new batch. Storing a flag for that was not
needed: a manifest is accepted if either digest matches.

## Checks

Two fixtures hold the same 34 tasks, one with its checkpoint at task 6 and one at task 33. Both must
give the answers that the old server gave, and the same new digest after two more writes.

Five 8-core hosts with 15 million documents (7.5 GB of JSON), on an early build of the new text
format: a node took 85-110 s, its heap stayed under 1.6 GB, and its directory grew from 6.3 GB to at
least 11.7 GB before the old files went, and had 7.8 GB afterward. The first space check asked for 1.5
times the old index. It now asks for twice, because the new index is larger and its merges need room.

A wrong guess in that run: the upgrade script waited for `/health` before it moved on. A migrating
node passes that check as soon as it can forward to an upgraded peer, so four nodes migrated at once
and one answered all 3,000 searches/s, at a p99 of 100 ms. None failed. The documented step waits for
the node's own index instead.

## Later upgrades

An eager reindex when the cluster version rises would stop the applier for minutes on every replica at
once, so an index keeps the analyzer that it was created with. Settings are stored whole, and a node
skips the names that it does not know; storing only non-default values was rejected because removing
defaults recursively drops `"*"` from `sortFacetValuesBy`.
