# Unmapping a merge's inputs stalled the node

**Found by.** The main job, in which searches [stalled for 4 s](../core-scheduler.md#at-60-million-documents) at the end of a merge. A model reviewer
named two suspects.

**How it showed.** One node on 4 cores of an overloaded machine, with its files in small pages, was traced around the installation of large merges.

| Suspect | Finding |
| --- | --- |
| All caches miss at once | With 4.2 million documents and 1,500 searches/s, the threads outside the engine used 0.65-0.82 cores of user time in the 3 s after the installation, and 0.69-1.06 before. On 2.4 million listings, empty caches cost about a quarter more for 6 s. Warming was not built |
| Page faults, or purging the heap | At most 147 faults a second, and the heap stayed at 1,460 MiB |
| `unlink` | Up to 2.3 s on a background thread, and no other traced call waited for it |
| **`munmap`** | 0.24-0.57 s for a file of 1 GB. The `mmap` of foreground threads waited for up to 0.48 s |

**Cause.** `munmap` holds the lock of the address space while it clears the page tables, for about 0.1 s of CPU time for each gigabyte. The inputs
are released by the commit of a checkpoint, on a thread with niceness 10, which gets a tenth of a busy core or less. Meanwhile no thread can start or map a file.
That stops batches, and the cluster's own thread when it starts a worker. Payloads and scratch files were unmapped in the same way.

**Fix.** Every map of a file first clears its page tables with `MADV_DONTNEED`, 4 MiB at a time. A program that releases 1 GiB at niceness 10, beside busy threads
on each of 4 shared cores, three alternating runs:

| | CPU time, ms | Longest `mmap` and `munmap` of another thread, ms |
| --- | --- | --- |
| One `munmap` | 101, 111, 113 | 3,123, 3,313, 2,047 |
| **Steps of 4 MiB** | 101, 114, 108 | 0.4, 0.1, 0.3 |

In one traced run of the fixed node, at a lower load of the machine, no `mmap` or `munmap` around the end of such a merge took 150 ms.

**Test.** `no_page_is_left_to_munmap_and_the_file_keeps_its_content`.

**Not shown.** The original stall, on 12 million documents and a shared disk, was not repeated. Freeing blocks on a disk that discards them
[is another cause](../file-reuse.md#freeing-blocks) of slow searches after a merge.
