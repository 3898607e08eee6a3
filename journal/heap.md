# Heap

## Problem

With 60 million documents under the reference load, a node's anonymous memory rose from 720 MiB to 2,830 MiB in 35 minutes, with peaks of 4,216-4,347 MiB during price lists. The limit is 4 GiB. The figures below are `RssAnon` of one node at a smaller scale, from single runs on a shared machine.

## Causes

No leak was found. Besides the search caches, which now share one limit:

| Cause | Change | Gain |
| --- | --- | --- |
| Column overlays were on the heap, about 450 MB at full scale | Layers of 1 MiB are unnamed mapped files | A test with three price lists retains at most 1 byte per row |
| A price list plans a merge of every segment, and two ran at once with over 1 GB each | The largest merges run one at a time | With the next row: a peak of 1,624 MiB instead of 2,572 MiB on 8 million documents with a bulk task every 30 s. A later run peaked at 1,801 MiB |
| A price list held 16 bytes per id, 24 per patch and all column chunks, until its end | 8 bytes per id and per patch, freed by segment; 16 chunks at a time | 7.5 million rows peak at 1,120-1,220 MiB, the idle node included |
| mimalloc purges only when some thread frees a page after the delay, so an idle node kept its last peak, and on a busy one a search did the purging | A thread purges every second | 272 MiB instead of 596 MiB after loading 8 million documents |
| A prepared payload stayed referenced until the retention floor passed it, which a stopped member delays for hours. One of up to 8 MiB is on the heap | It is released once it is applied | Found by reading, not measured |

Five uploads of 300 MB and a price list of 7.5 million rows at once peaked at 1,088 MiB: uploads stream to disk, and one bulk payload is prepared at a time.

## Huge pages

mimalloc purges whole huge pages only, so one live block keeps 2 MiB. Two nodes ran side by side for 200 s with 4 million documents in 10 indexes, 4,000 tasks a minute and 100 MB every 15 s, before the purge thread existed:

| Allocator | Peaks of 5 s in the last 100 s, MiB | Bulk task, median s | Search p99, ms |
| --- | --- | --- | --- |
| **Default** | 794-1,092 | 6.6 | 7.5 |
| No huge pages, purge delay 10 ms | 573-915 | 12.3 | 11.9 |

The default stays: about 200 MiB is cheaper than the page faults. The second row also loses huge pages for the index files, because mimalloc disables them for the process.

## Threads that outlive a burst

In the first full hour at 60 million documents, the nodes that never stopped held 2.0 GiB. Two that had restarted and replayed held 2.6 and 3.0 GiB, with peaks of 3.3 and 3.7. They had 150 and 222 threads instead of 72-80, and 160 of the latter belonged to the foreground pool. tokio wakes the blocking thread that has been idle longest, so a steady stream of jobs keeps every thread of a burst from timing out, and mimalloc keeps pages for each. The pool now wakes the thread that became idle last. In the next hour, a restarted node fell from 148 threads to 69, and its heap stayed below that of the nodes that kept running. No heap profile confirms that the threads held the memory, and that build had other changes too.

## Keeping free memory on a busy node

These virtual machines report free pages to their hypervisor, so touching purged memory again takes 4-8 s
per gigabyte, and one huge page can hold a CPU for 30 ms. A new server at 60 million documents spent
150-180 µs of system time per search while its caches grew, against 40 µs afterward. A fifth of a bulk
preparation was such faults. mimalloc also purges every block of 32 MiB or more as it is freed.

A node that has served 100 searches in a second now purges nothing for a minute, unless its heap is within
an eighth of the budget. Page faults per search fell from 0.04-0.11 to under 0.01 in a steady state. The
gain in throughput was below the noise.

## Growing the heap in advance

That left the first bulk task. A trace showed five of its threads in huge page faults at once, for 40-120 ms
each. A search cannot preempt a fault, so their idle class did not help. On one host, p99 was 229 ms in that
second of the first task, and at most 45 ms during the second task.

A busy node whose index exceeds the budget now touches and frees heap on one thread, up to a third of the index
and three quarters of the budget, if the host has that much unused memory. At 60 million documents the heap is
then 2.3 GiB instead of 1.2, which the first bulk task would have made 2.1, and it did not grow during that task.

## Purging an idle node

After the start purged within huge pages, a later load of 250 small indexes seemed to add 0.42-0.47 bytes of heap
per byte of JSON instead of 0.13. The final heap was the same, and the initial one smaller. A node now also purges
that finely 3 s after its heap has stopped growing, which gave 0.09-0.13, and 112-117 MiB instead of 174-200.

## Pages of each thread

In the [first soak](repair.md#the-first-soak), the median heap grew from 703 to 886 MiB in 41 minutes. We suspected the search caches, the task history and
the change log. One node with the same 600,000 documents then ran cycles of 45 s, each with 700 searches a second, 900 tasks, a bulk task of 10 MB and a
burst from 400 connections. The machine was overloaded. For the run on 14 cores, a patch summed mimalloc's pages with `mi_heap_visit_blocks` after each cycle.

| MiB after cycle | 0 | 1 | 2 | 3 | 4 | 6 | 8 | 10 | 12 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `RssAnon` on 20 cores, with 156-182 threads | 338 | 945 | 1,490 | 1,567 | 1,589 | 1,724 | 1,725 | 1,737 | 1,752 |
| Of that, the result cache, whose limit is 48 | 0 | 0 | 1 | 3 | 5 | 10 | 14 | 20 | 24 |
| `RssAnon` on 14 cores, with 121-150 threads | 118 | 740 | 1,166 | 1,275 | 1,288 | 1,390 | | | |
| Pages that belong to a size class | | 744 | 929 | 934 | 941 | 1,042 | | | |
| Live blocks in them, during merges up to 180 | | 59 | 87 | 90 | 99 | 139 | | | |

**A tenth of the heap is live.** Each thread keeps a page of 64 or 512 KiB for each size class that it has used, and inside huge pages all of it is resident.
That is 6-8 MiB for each thread, and a node has up to about nine threads for each core. A thread gets its pages when it first does such work, and most
threads of the HTTP executor run only under overload. So each burst adds some until all have run. The remaining 250-350 MiB are free pages, which a busy node
[keeps on purpose](#keeping-free-memory-on-a-busy-node): the node on 20 cores returned 342-366 MiB after a minute without searches.

The bound is therefore about 70 MiB for each core, on top of the live peak. The nodes of the first soak were not pinned, and so had the threads of
the whole machine. Collecting a thread's pages before it sleeps should free most of them, and was not tried: it trades memory for page faults in the next burst.

**Idempotency keys are bounded by time, not by bytes.** With `--max-task-history 1000`, a million further tasks with a client's key raised the live blocks from 12 to
52 MiB, or 42 bytes each. Such a key stays for 24 hours. That is 24 MB at 400 tasks a minute, but would be 3.6 GB at a sustained 1,000 a second, outside the memory
budget. A generated key is smaller, and stays for an hour. The task history ends at a million tasks, and the change log is mapped after each checkpoint.
