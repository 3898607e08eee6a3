# Task listings

A filtered listing scanned the history while holding the lock that Raft needs to apply entries.
`cargo run --release -p lockstep-tasks --example time_listings`, with a million tasks, on a loaded
machine:

| Filter | Scan | Bitmaps |
| --- | --- | --- |
| Tasks by status, type, index or time | 117-258 ms | 0.03-0.45 ms |
| Batches by the same | 243-584 ms | 7-35 ms |

Timestamps need no bitmap: they never decrease with the uid, so a time range is a binary search. What
remains for batches is the count of distinct batches for `total`, a merge of two bitmaps. It now runs
on copies of them after the lock is released, so a batch listing holds the lock for 0.02-0.6 ms.
Counting only the tasks that are not first in their batch was rejected: under load most are not.
