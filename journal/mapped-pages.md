# Damage to mapped pages

## Problem

Stored documents have checksums that a search verifies. Postings and columns are read in place from
mapped files, and had only the checksum of their file. One changed byte in an open column made a filter
miss a part, with `stale: false`, until the next scrub.

| A mapped page changes through | Who can notice |
| --- | --- |
| A write to the file by another program | The kernel, which reports it through inotify before the write returns |
| A device that has wrong bytes, once the kernel has evicted the page and reads it again | The kernel, if the volume has data checksums. A process is told neither of the eviction nor of the page's address |
| A flipped bit in memory | ECC. The same fault reaches the heap, the caches and the response buffer |

## Options

Only the chosen ones were built.

| Option | Verdict |
| --- | --- |
| A checksum for each block, verified at its first use | Finds nothing here. A start has already verified every byte, and all three faults come after the first use |
| A checksum for each block, verified at every use | Covers the first two faults. But a probe that reads one cache line would read and hash a whole block, in every reader of postings and columns |
| A buffer pool of our own, which verifies what it loads | Covers the first two faults. Every reader would need a page lookup in place of a slice, and the pool would replace the kernel's eviction |
| `mlock` of verified files | Prevents the second fault while the index fits. An index that outgrows the memory, or a lowered cgroup limit, then ends the process instead of slowing it |
| Counting a search's major faults | Says that a page was read, but not which. Other threads use it without a fault, and so does every thread after another process has read it |
| fs-verity | Covers the first two faults in the kernel. It needs a file system that was created with it, and forbids the reuse of files ([file-reuse.md](file-reuse.md)) |
| A file lease, which reports an open for writing beforehand | Blocks the writer for 45 s while the node is paused, and fails if the writer opened the file first |
| inotify, read by a background thread | A search can run between the write and that thread |
| **inotify, asked before and after each search** | Chosen. `FIONREAD` says whether an event is pending, so every write that completes before the answer is seen |
| **Reading the files with `O_DIRECT` in the digest pass** | Chosen. The scrub read through the page cache, so damage on the device stayed hidden for as long as the page was cached, and struck at its eviction. It is now rewritten from the cache within 6 hours. Doing that in every pass would read 42 MB/s for a 25 GB index |

The call takes 0.38 µs on an 8-core virtual machine, and a search makes two. All threads share one lock
in the kernel, which allows 2.4 million calls a second together.

At first an event only made a file suspect, until the scrub had hashed it, and the watch was on the
directory. Now each file has a watch, and an event makes the node load its index again
([bugs/foreign-write-outlives-verification.md](bugs/foreign-write-outlives-verification.md)). A write
through another process's shared map is seen when that file is closed.

The first version failed the scrub on any damaged file that had an event, and so restored the whole
index where it used to rebuild one overlay.

## What remains

No design on one node detects every flipped bit in memory, because the check and the answer are in that
memory too. Running each search on two replicas would, at half the capacity.

Wrong bytes from the device reach a search if their page is not cached, until the next checksum pass
reads it, within 10 minutes. The second and third options would close that, at a cost on every search.
They were not built. A volume with data checksums closes it without that cost.

## When inotify is exhausted

All processes of a user share `fs.inotify.max_user_instances`, often 128. At that limit a node logged a warning and ran
unprotected, so a foreign write gave wrong fresh answers.

| Option | Verdict |
| --- | --- |
| Refuse to start | An unrelated program could keep every node of a host down |
| dnotify or fanotify | The first reports by a signal that a search can overtake. The second has the same kind of limit |
| **Compare the change time of each file around each search** | Chosen, only if inotify fails. It has no limit and no race with the search |

With 16 index files, a search of a debug build took 1,033 µs of CPU instead of 343 µs, in one run on a loaded machine and
under the `strace` that made inotify fail. The cost grows with the file count, so the node still warns.
