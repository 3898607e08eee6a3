# Search caches

## Problem

Each segment had ten caches, each with a fixed request in bytes per document and its own S3-FIFO
eviction. On 60 million documents they requested 8.7 GB and shared 0.87 GB in proportion. Most entries
were evicted before their first hit. These are 20,000 searches of the reference mix after 30,000 others:

| Cache | Hits | Bytes of a new entry | Time to build entries, µs per search |
| --- | --- | --- | --- |
| Rows of a candidate set | 19% | 590,000 | 23 |
| Matches of a text query | 6% | 34,000 | 14 |
| Facet counts | 11% | 1,900 | 10 |
| Bitmap of one value | 35% | 31,000 | 2 |
| Typo matches | 1% | 90 | 2 |

A byte of facet counts saves a hundred times as much as a byte of rows, but got half the space. In the
server, building rows took 18% of the CPU time, and the allocator another 9%.

## Options

| Option | Verdict |
| --- | --- |
| Other fixed requests | Not built: the best ones depend on the mix, the schema and the size |
| TinyLFU in each cache | Not built: it ignores size and cost, and cannot move memory between caches |
| One CLOCK over all entries | Not built: small, valuable entries are most of the queue, so a large entry would seldom find victims |
| **One utility for all entries, and a sweep** | Chosen |

An entry's utility is its recent requests, less 0.75, times the time that computing it took, per byte.
A count-min sketch remembers the requests for keys that are not cached. When the pool is nearly full, a
thread builds a histogram of bytes by utility and evicts the lowest sixteenth. New entries must exceed
the evicted utility, so the pool stops churning. Searches never evict or free an entry. All counts halve
after about a million misses. Entries that are built only to be cached ask first.

The time is measured, so a page fault or a preemption can overrate an entry. It then loses its advantage
as its count halves. Answers never depend on what is cached.

## Result

Searches per second of an 8-core server with 32 closed-loop connections, on 60 million documents after
1,500 small tasks and one of 300 MB. The two builds alternated twice:

| | First 10 s | Then, 4 s each | p99, ms |
| --- | --- | --- | --- |
| Fixed shares (da3820e) | 12,246; 15,339 | 15,198, 16,311; 16,617, 17,341 | 5.2-6.3 |
| **Utility** (f796a01) | 17,570; 16,780 | 18,316, 17,027; 18,706, 18,348 | 3.9-4.4 |

That is 11% by itself. Building rows fell from 18% to 8% of the profile.

## No result cache

Not built. An exact result is valid for one version of its index. The reference workload sends tasks and
searches to the indexes in the same proportion, so at 40,000 searches a second a version answers about
6,000. The searches that repeat so soon are mostly short prefixes and popular part numbers, which are
among the cheapest. That is an estimate, not a measurement.

## The limit

With 554 MB of caches instead of 896 MB, a server was 5% slower over six rounds, within a noise of 15%, and its
smaller budget also made it purge. The caches now get a quarter of the budget (672 MB) instead of a third,
because a bulk task had taken the heap to 3,040 MiB.
