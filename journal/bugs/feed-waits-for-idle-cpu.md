# A price change behind a feed waited for idle CPU time

**Found by.** The run on separate hosts, where a feed of 100 MB took 100 s ([bulk-indexing.md](../bulk-indexing.md)).

**How it showed.** One node ran on two cores. Searches began to saturate them once the preparation of a feed
of 150,000 documents had started. A price change of one of its ids then took up to 31 s, against 2 s without
searches.

**Cause.** A preparation that found spare CPU time at its start entered the idle scheduling class, which a
thread cannot leave. One that found none waited up to 5 s for it. A bulk preparation also waited up to 90 s
for an oversized merge in that class.

**Fix.** A preparation runs on one thread of normal priority for every four cores, which also run its
sequential parts. Threads at nice 10 join them if one probe of at most 200 ms finds spare time. An oversized
merge runs at nice 10.

**What failed.** Nice 10 for all threads took 3.3, 3.8, 4.5 and 13.9 s. Threads inherit their priority, so
the preparation must also be started from the foreground pool.

**Test.** `preparation_runs_at_the_priority_of_its_caller`. No test covers the merge's priority, or the
choice of the foreground pool.

**Cost.** Alternating runs in the debug profile, on cores that other programs also used:

| | Before | After |
| --- | --- | --- |
| Price change beside searches, s | 6.9, 21.9, 10.8 | 10.5, 4.4, 4.2 |
| The same without searches, s | 5.2, 1.5, 2.2 | 1.9, 1.5, 1.8 |
| Median of a multi-search of 600 queries meanwhile, ms | 152, 103, 87 | 127, 138, 190 |

Searches now share the CPU with a feed. Their latency on large nodes was not measured again.
