# Undoing a task

## Problem

An accidental deletion could not be canceled, the payloads around it were released within 3 s, and a
restore stopped the cluster, lost every later write and revived revoked keys. One directory held one
backup, so a run against an emptied cluster replaced the only good one. Behind a load balancer every
backup failed, because only one node held it open.

## What to archive

| Option | Verdict |
| --- | --- |
| Raft log entries | Replays everything exactly, but pins the log and ties the backup to the Raft library's format |
| Registered tasks | A task can still be canceled or failed by an operator afterward |
| **Finished batches, and the current API keys** | Chosen. Nothing in them changes any more, and each has a digest that reveals a fork. Keys that exist now and were created before a task are the keys to restore with it |

The pin is in the task state, so it survives leader changes. A pin as a pseudo-member of the retention
records was rejected: the planner removes records of non-members.

Payloads up to 64 KiB are inline, and a small last file is replaced instead of starting a new one. One
file per task would be 576,000 files a day for the reference workload.

## Getting the index into the cluster

| Option | Verdict |
| --- | --- |
| A task whose payload is index segments | Exact, versions and floors included. Needs a new engine operation and payloads of gigabytes. Not built |
| Replay every task since the generation through the API | Each of a day's tasks would be a Raft entry again |
| **Rebuild locally, upload the documents, and let a node repeat only the tasks that arrived meanwhile** | Chosen. Its cost is that field versions and floors restart from the stored values |

A repeated task keeps its original time. With its new one, a write without a version would outrank a
feed that is newer than it.

The first plan held the swap from the client, across requests. A load balancer sends each request to
another node, and the hold lives on one. So one request catches up, holds, replays the rest and
registers the swap. It holds only after a round of replay under 250 ms, and every step has an
idempotency key, so the client simply repeats it.

## Versions and keys in a restore

`restore-index` uploaded the documents and then enabled `versionAttribute`, which restarts every
document from its stored value. A late feed then reverted a restored price and brought back a deleted
part. Repeating the versions through public writes would take one task for each distinct version. One
floor at the newest version would drop late writes that should apply. So an internal operation carries
stamps and floors, 4,096 to a task, as patches without fields.

`restore` rebuilt archived tasks without their idempotency keys, so a client's retry after the restore
applied an old change again. The replay record now has the client's key.
