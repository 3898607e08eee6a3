# Reusing files, and paging

## Freeing blocks

On hosts whose file system is mounted with `discard`, removing a 1.3 GB file put 4.5% of searches over 20 ms for 15 s. Writing it harmed nothing, and truncating it in steps only spread the harm. Each merge freed its inputs, which was most of what a node wrote.

| Option | Verdict |
| --- | --- |
| Defer deletions | Not built: the space must be freed at some time |
| One large file with an allocator of extents | Not built: it gives up content-addressed files, on which transfers and backups rely |
| **Keep an unused file as a spare, and let a new file overwrite it** | Chosen |

A writer states the size that it expects, and takes the spare that leaves the least to free and to allocate. A byte to free counts eight times, so a small file never truncates a large spare. A merge's output is about as large as the input of the previous merge of that index, so in a steady state the two swap places.

A file becomes a spare only when no map of it remains. Counting references to the file is not enough, because readers keep slices of its map.

Folds also free less, because they keep the text file. Overlay layers used to be unnamed files, which were freed when they closed. They are now ordinary files of the store.
