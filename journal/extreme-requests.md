# Extreme requests

## Problem

`lockstep-bench stress` sends uploads of up to 250 MB, with documents of up to 15 MB, beside ordinary searches and price changes. Its first long run ended after nine minutes: one heap had reached 4,556 MiB, one applier was held for 46 s, and a read got 503. A second run of that build had heaps of 4,137-4,390 MiB and holds of up to 27 s. All figures are from single runs on three hosts of 8 cores, with 1.5 million ordinary documents. The hosts differ in speed by up to half.

## What held the applier

We expected one cause, a merge of large documents that counts as small. There were several, most of them found by reading the code after a run. They were fixed together, so only their tests show each one's effect.

| Cause | Change |
| --- | --- |
| A replica that was still preparing a registered task waited for 1 s per 20 MB, and then began again beside the running preparation. Extreme text takes six times as long, so this doubled the time and the memory | A batch waits while the preparation's threads get CPU time. It repeats the work only if they starve |
| A replica that was behind skipped the next preparation, and counted toward its majority. One task was registered when one of three replicas had prepared it: all tasks waited 7 s, and the third replica 31 s | Only prepared replicas count. A replica that had a lease in the last 30 s catches up and prepares |
| Small merges never waited for preparations, and a large one did not check again after catching up. The batch then redid every moved document | A preparation pins its segments (`merge/pins.rs`) |
| Merges, patch layers and overlay layers were small by their number of documents | They weigh by bytes too |
| A small write's cost was estimated from the mean document size, so a write to a document of 14 MB was not prepared | Each index counts its documents by size class. The estimate assumes the largest, up to a cost that is prepared without queuing like a large task |
| A prepared settings change analyzed its synonyms again, and reindexed the segments added since | It keeps its schema, and catches up like a prepared write |

Two designs for merges were rejected on paper. Undoing the merge in the batch works only if no other task came between. Teaching the rebase about moved documents covers deletions, but patches and reindexing would still be redone.

**What remains.** A replica that is more than a quarter slower than the majority still receives the task before it has prepared it, and its applier waits for the rest: up to 23 s. It loses its lease and forwards its searches, and tasks finish without it. Waiting for it would let the slowest machine set every task's latency ([slow-replicas.md](slow-replicas.md)).

In the hour that [the verification of 0.2.0](promise-check-0.2.0.md#extreme-requests) reports, one replica also applied a task without its preparation, in 8.9 s. The cause is unknown.

## The heap

Removing the repeated preparations did not suffice: the next run peaked at 4,607 MiB. With the following changes, and a new text builder, the peaks of a run with another seed were 2,563-2,889 MiB.

- The columns of one large document take 14 to 50 times its size, on every thread at once. Such documents now take turns: eight of 11 MB peak at 196 MB, against 163 MB for one.
- Overlay layers were built and merged on the heap, and then moved to a file. They stream to it.
- Merging a word that fills a whole segment takes 12 bytes for each occurrence and cannot be split. Such a merge and the bulk preparations take turns. Making preparations wait for the memory budget was rejected: caches and an ordinary merge fill two thirds of it, so every feed would wait.
- An idle node kept 1.3 GB, mostly as free parts of huge pages. These are purged while the heap exceeds the budget. Purging them always would cost searches their huge pages ([heap.md](heap.md)).
- The scrub's sampled queries parsed whole hits into trees, which added over 1 GB every ten minutes and took a later run to 3,714 MiB. They retrieve only ids, compare bytes, and run one at a time.

## Reads

The 503 was a forwarded read that took over 5 s. Reading the code showed more: an answer above 256 MB would close the connection that all forwarded reads share, a large one held up the others, and the target never learned that the client had left. A longer timeout would have slowed the detection of a lost message. Instead the target replies within 250 ms that the read is running, and the sender polls for the answer in parts on the bulk lane. A read that nobody polls for 2 s is canceled.

The slowest reads were phrases of words that fill whole documents, highlights with stemming, which was not charged, and facet searches that folded values of megabytes to compare their first letters (10 s). Phrases are charged by the bytes of an index's long documents, which took the slowest multi-searches on one data set from 41 s to 16 s. The positions that they really read depend on the segments, so replicas would not refuse the same requests.

## Measuring

The client's latencies on these hosts say little. Their network runs through tunnels on the hosts' own cores: without any extreme request, a 10 s run had a search p99 of 26 ms, and beside transfers of 250 MB it is 60-90 ms. We first looked for that time in the server. A probe on each server's loopback interface, and runs with the client on the server's host, separate the two.

The probe times a price change until its task has succeeded. With one node its p99 is 56 ms although the acknowledgement takes 5 ms: overlapping batches are reported and finished in groups of 40 ms, one after the other ([small-writes.md](small-writes.md)). We scaled that interval with the number of overlapping batches, and dropped the change. In three noisy pairs of runs, eight writers got 2,317, 2,597 and 2,791 acknowledgements instead of 4,324, 2,129 and 3,660. Searches see the new price earlier in either case.

## On one machine with 32 cores

`cfbc5b9`, seed 11, 660 s, three nodes pinned to 8 cores each and data in tmpfs, with short builds beside
them: search p99 4.4 ms, no price change of 12,795 over 100 ms (longest 94), and heaps of 3,045, 2,960 and
3,281 MiB. That build has the allocator's retention, which the hour's build lacked. No hour has run there.
