# The engine's lock order

## Problem

The engine has six locks that are held for long, and three kinds of thread pool. No document ordered them, and the simulator replaces
the engine, so no test ran its operations at once. A reading of 0.4.0 found three cycles:
[the repair of an overlay](bugs/overlay-repair-deadlocks-applier.md), [a batch, its preparation and a merge](bugs/batch-waits-for-merge-under-lock.md),
and [the permit for large documents](bugs/large-document-permit-deadlocks-pool.md). Each passes through a wait that is no mutex: a pool,
a polling loop or a condition variable.

**The rule:** a thread waits only for a rank that is higher than every rank that it holds. Waits for pools, merges and preparations have
ranks like locks. ARCHITECTURE.md lists them.

## Options

| Option | Verdict |
| --- | --- |
| `parking_lot`'s deadlock detection | Not built: it sees only mutexes, and only a cycle that has occurred |
| No pool at all under `update_lock` | Not built. An unprepared task would run on one thread, or outside the lock, where every small merge would invalidate it |
| The batch runs on the pool, and takes the lock there | Not built: a worker that waits in a join takes other work, which is the first deadlock |
| **A pool that only the holder of `update_lock` uses** | Chosen. Loading a state, verifying a transfer and `run_pending_merges` start their own pools |
| **A thread-local rank, asserted in debug builds** | Chosen. Any test that takes a path in the wrong order fails, whatever its timing |

A pool's threads hold its rank, so work that is sent to the batch's pool cannot take `update_lock`.

A mistake on the way: once a batch took its preparations before `update_lock`, the repair of an overlay could run in between, and the batch
would have published the corrupt layers again. Every batch now holds the lock that only sharded batches held. For the same reason a taken
preparation keeps its pin until the batch has `update_lock`.

## The stress test

`concurrent_operations_neither_deadlock_nor_change_a_result` applies 150 generated tasks while seven threads prepare, rebase, merge, scrub,
commit checkpoints and compare the served version with the model. Seeds alternate between an unsharded and a sharded engine, with one to three
indexing threads. The seed fixes the tasks and the delays, but not the interleaving, so the assertions of the order are what makes it repeatable.

## What remains

- A batch that waits for the permit for large documents lends no priority to its holder. A holder with less than a quarter of the cores is rare:
  a merge that rebuilds a corrupt overlay, or a rebase over patches of 1 MiB.
- Index files are still renamed under the mutex of the file store, which keeps a deletion from overtaking a new file of the same hash. A batch that
  waits for that mutex is about to rename a file on the same disk.
