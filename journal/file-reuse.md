# Reusing files, and paging

## Freeing blocks

On hosts whose file system is mounted with `discard`, removing a 1.3 GB file put 4.5% of searches over 20 ms for 15 s. Writing it harmed nothing, and truncating it in steps only spread the harm. Each merge freed its inputs, which was most of what a node wrote.

| Option | Verdict |
| --- | --- |
| Defer deletions | Not built: the space must be freed at some time |
| One large file with an allocator of extents | Not built: it gives up content-addressed files, on which transfers and backups rely |
| **Keep an unused file as a spare, and let a new file overwrite it** | Chosen |

A writer states the size that it expects, and takes the spare that leaves the least to free and to allocate. A byte to free counts eight times, so a small file never truncates a large spare. A merge's output is about as large as the input of the previous merge of that index, so in a steady state the two swap places.

On 6 million documents with one price list after the other, the 940 MB document files and the 300 MB column files each alternated between the same two inodes. The effect on the search tail between hosts was not measured for this change alone.

A file becomes a spare only when no map of it remains. Counting references to the file is not enough, because readers keep slices of its map.

Folds also free less, because they keep the text file. Overlay layers used to be unnamed files, which were freed when they closed. They are now ordinary files of the store.

### What is still freed

One node with 6 million documents served 2,400 searches/s through four bulk tasks on such a host. Each task and its merge wrote 1.1-2.3 GB, and the disk discarded 0.3-0.9 GB. No second with a discard had a p99 over 11 ms.

Much of that is the scratch files of a column merge, 1.4 GB at 12 million documents. They are usually deleted before the kernel has written them, and freeing such blocks is harmless. Beside a loop of fsyncs, two runs each:

| Deleted file of 1.4 GB | Slowest fsync, ms | Time in fsyncs over 10 ms, ms |
| --- | --- | --- |
| None | 7, 4 | 0, 0 |
| Allocated and dirty, but not yet written | 7, 3 | 0, 0 |
| Written | 36, 31 | 139, 126 |

Wrong guess: that a scratch file could become a spare through `FALLOC_FL_ZERO_RANGE`. On ext4 that call wrote 1 GB of dirty pages and then discarded them, which is the harmful case. They stay unnamed files.

## Less memory than index

`MADV_HUGEPAGE` made each page fault read megabytes: with page cache for 75% of the index, throughput fell to a tenth, and with half to 2%. Files are now mapped with `MADV_RANDOM`. After an eviction, a part number search read 0.37 MiB.

One node on 4 cores served the reference mix on 6 million documents (2.9 GB), while another process held all other memory. Each figure is the correct searches per second of a 20 s run at an excessive rate. The last two columns alternated.

| Page cache | `MADV_RANDOM` | With `MADV_WILLNEED` on the pages of all hits |
| --- | --- | --- |
| All of the index | 10,185, 11,436 | |
| 75% | 5,671, 5,576 | 4,080, 4,883, 5,919 |
| 49% | 2,462, 3,135 | 3,685, 2,267, 3,577 |

That is about 52% and 26% of the full rate, against targets of 60% and 30%. A search took 2.5 major faults at 75% and about 9 at 49%. The search threads were idle for a quarter to two fifths of the time, and used about 1.5 and 2.5 times the CPU time for each answer.

Wrong guess: that overlapping the reads of a page of hits would recover the idle time. Commit `594e961` requested them together while the process was paging. Its gain was within the noise, and it was removed.

Not built: more search threads than cores while paging, which would fill the idle time whatever page a search waits for.

The periodic checksum pass reads with `RWF_DONTCACHE`, so that it does not replace the cached pages every ten minutes. Its effect on searches was not measured.

## More searches at once while paging

A watchdog samples the process's major faults. Above 300 a second per core, the node activates more
workers, and each search takes half a permit. A higher fixed limit was rejected, because it would also let
twice as many extreme searches compete with ordinary ones.

One host served 6 million documents (2.75 GB) on 4 cores to 64 closed-loop connections, while another process
held all other memory. The limit was set by flag. Each cell has two runs of 5 s, in searches a second:

| Searches at once | All cached | 75% | 50% | Cores busy at 50% |
| --- | --- | --- | --- | --- |
| 4 | 11,517; 10,000 | 3,350; 3,424 | 1,860; 2,189 | 2.3 |
| 8 | 11,389; 11,111 | 5,113; 5,467 | 1,783; 2,600 | 2.4 |
| **16** | 9,533; 9,377 | 5,911; 5,899 | 3,602; 4,012 | 3.8 |

The last row is 62% and 40% of its own full rate, or 56% and 36% of the mean of all six full rates, which
differ only by the host's noise. The cores are now busy, so the rest is CPU time: 70 µs in the kernel for each
fault, and small pages.

## Huge pages after a reboot

Huge pages for the index and the heap gain 18-21%: 16,053-17,406 searches a second at 60 million documents,
against 13,738-14,380 without. ext4 on a recent kernel keeps the 2 MiB writes as huge pages. But a file that is
read back with the usual readahead of 128 KiB had none, and the start's checksum pass read it that way. The
node now first populates a temporary map with `MADV_HUGEPAGE`, after which 98% of the index was mapped as huge pages.
