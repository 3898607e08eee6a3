# The PostgreSQL follower reads rows from the table

## Problem

The first follower built documents from the values in the replication stream, and used each commit's
LSN as the version. Independent model testers broke it in eleven ways with ordinary SQL and restarts
(`bugs/follower-*.md`). Most had one cause: a message describes a row at a past moment, in a past
layout and with past types, and PostgreSQL may send it again.

## Where a document comes from

| Option | Result |
| --- | --- |
| The stream's values, netted for each transaction | Needs a buffer for the largest transaction, a count for each key that a deferrable constraint duplicates, a stored position against replays, and a converter for dropped types. Not built |
| The stream's keys, and the table's current rows (chosen) | A replay, an exchange of keys and an old layout cannot matter. The load and the stream share one path, so they agree and can alternate. Costs one index lookup for each changed row |

Reading the table has three races of its own:

- The stream sends a commit before other sessions see it, for as long as it waits for a synchronous
  standby. A read therefore checks that its snapshot includes the batch's xids. If the follower were
  that standby, the two would wait for each other, so that setting is refused.
- A read sees an asynchronous commit that a crash would take back, and the stream would never correct
  it. The follower waits until the WAL is flushed to the insert position of its snapshot.
- A table that was rewritten after a snapshot looks empty in it. A result is used only if the table's
  definition is the same after the read.

## Versions

| Option | Result |
| --- | --- |
| The commit's LSN | Two reads can have one LSN and different rows. A failover lowers it |
| Timeline and LSN | `pg_upgrade` and a restore from a dump lower it |
| A clock | Can step back, which would lose writes |
| The uid of the process's last task (chosen) | Increases with the index's own history, also across a recovery. An advisory lock orders the reads of two processes |

The version attribute is `xmin`, which no column can be named. With `lsn`, a column of that name
blocked the follower.

## Reloads

The manual's key can neither read documents nor swap indexes, so a reload works in the live index. It
writes every row, and then sends a full feed without rows at a version just below the reload's first.
That deletes exactly the documents that the reload has not written.

A hash of the catalog rows that define the table decides when one is due. It errs toward reloading:
`VACUUM FULL`, a new empty partition and a new enum value cause one too, and a truncated partition
reloads the whole table, because the stream does not name its keys.

| Where the hash survives a restart | Result |
| --- | --- |
| A file | Needs a writable volume, and is wrong after a move to another host and back |
| The name of a second slot | Halves the followers that `max_replication_slots` allows |
| Nowhere: compare catalog `xmin` with the slot's `catalog_xmin` | Misses a dropped partition, which leaves no row |
| `customMetadata` of each task (chosen) | Also reveals a deleted index and other writers. A pruned history costs one needless reload |

## Checkpoints

The hash says which table the index was loaded from, but not that it has every change. The rule is now:
the follower continues only if it can show that this index has every change up to the slot's position.

| Evidence | Result |
| --- | --- |
| An LSN in each write's metadata | Other tables advance the slot without a write, so some task must record that. Says nothing about which index has the name |
| `indexSwap` and `indexUpdate` tasks | A key for one index does not see a swap, or a rename to its name |
| The index's `createdAt` | Needs another action in the key, and misses an earlier state of the same index |
| A message in the WAL | The slot never catches up with its own messages, and a standby cannot write one |
| An LSN in the metadata, and version floors in the index (chosen) | Floors move with the documents through swaps, renames and restores |

A checkpoint raises the floor of one of two unused ids, and then tests both. With one id, a swap just
before the first task would mark the wrong index as complete.

The first test was a deletion below the floor, but a deletion of an absent document is never counted as
outdated, nor is a row with `skipCreation`. A plain row is, but would become a document in the wrong
index. An update through an array is skipped below a floor and fails otherwise, so it changes nothing.

Floors cannot show a write that a recovery has lost since the last checkpoint. After a gap in the task
uids, the follower therefore checks that its previous task exists, and otherwise exits, which repeats
the changes since that checkpoint.

Floors also survive a deletion of documents, so each checkpoint lists the deletion tasks since the previous
one (`bugs/follower-accepts-emptied-index.md`). A swap can be undone between two checkpoints, so a batch
with a gap in its task uids tests the floors at once (`bugs/follower-misses-undone-swap.md`).

Cost: two tasks every 10 s while the database writes WAL (after a burst of 32 at idle moments), a slot
that is up to 10 s behind, two floors for each reload, and one read of a task for each write that follows
another client's. `restore-index --skip-task` repeats the checkpoints too, so the skipped task stays out.

## Confirming

psycopg2 confirms the server's position by itself when a keepalive arrives. `wal_sender_timeout = 0`
would remove the dangerous keepalives, but a dead follower would then hold its slot until TCP gives up.
Peeking at the slot in SQL decodes from `restart_lsn` on every call. The follower instead calls libpq's
COPY functions on psycopg2's connection, and sends its own status twice a second.

## Cost

Three nodes and PostgreSQL 15 on four cores of a machine with a load average of 120, with rows of three
short columns. The old and new scripts ran alternately, three times each:

| | From the stream | From the table |
| --- | --- | --- |
| First load of 300,000 rows | 2.9-4.6 s | 5.2-6.6 s |
| One transaction of 100,000 updates | 1.9-2.2 s | 3.3-3.7 s |
| From a commit to a fresh read, median of 60 | 9-14 ms | 22-25 ms |

A first version parsed binary COPY, and loaded in 7.4-9.0 s: Python reads a line faster than four
lengths and values. Without an index on the key, each batch scans the table.

A search can still see part of a transaction. One task cannot both write rows and delete ids, and a
request is bounded while a transaction is not.

## The generated test

Its first version failed once in eight runs with an older row. It read through the load balancer, and two
fresh replicas can differ by an unfinished task: six instrumented runs saw `lastAppliedTaskUid` step back
five times, once with older rows, and never an older row otherwise. The test now compares states in task
order.
