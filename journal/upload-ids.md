# A feed's ids come from the node that receives it

## Problem

A queued write conflicts with every later one until its ids are known. The leader [read them lazily](write-order.md#order) from the
stored payload: after a majority had copied and synced it, and with a second parse. So
[one slow or failing follower](bugs/feed-on-slow-node-blocked-its-index.md) stopped an index for as long as the copy took.

## The rule

The receiving node hashes each id while it validates the body, under the primary key and `versionAttribute` of its own metadata.
The leader uses that set only if its own metadata, at the moment when it would have read the payload, gives the same rules.
Otherwise it reads the payload as before. So outdated metadata costs time and never order, and the code that waits for pending
changes of the key is unchanged. Release 0.4.0 ignores the one new field and announces no set, so nothing depends on the cluster version.

| Option | Result |
| --- | --- |
| Ids in the submission or the log | 600,000 ids take 6.6 MB. The submission would wait for them, and an entry has 2 KiB. Not built |
| The leader copies the set, and writes wait for that | 2.6 s at 20 Mbit/s with the whole link, which the payload's chunks share. Not built alone |
| The leader sends each write's ids to the receiving node | One round trip whatever the feed's size. But every price change then depends on that node until the feed is registered |
| **The last, until the copy has arrived** | Chosen |

Each validating thread sorts its ids in runs of 16,384 as they arrive. So no sort follows the last byte, a comparison is one search in each
run, and a run is one message. The leader asks for the set from the reservation on, and validation runs ahead of staging after the last byte. A slow
disk on the receiving node therefore delays no ids.

A CSV number such as `1.500` has no final value until all rows are known. Such a row has no version in the set, and conflicts with every write of its id.
A row without a valid id adds nothing, because it can only fail its task.

## Gain and cost

Three nodes and the client shared four cores, with data in memory and builds without PGO. A follower received one feed whose primary key is not its
first field, while the leader received an unrelated price change every 10 ms. Each cell has three runs, and the builds alternated.

| Longest wait of a price change, in ms | Before | Ids from the upload |
| --- | --- | --- |
| 300 MB of NDJSON, 600,000 rows | 1,066, 921, 849 | 44, 48, 46 |
| The same as CSV | 2,719, 2,908, 2,811 | 150, 117, 112 |
| 127 MB of NDJSON, 3 million rows | 2,039, 2,216, 2,393 | 83, 81, 63 |

With a million ids on a follower that sends at 20 Mbit/s, the longest wait was 0.2 s, in one run.

| Upload, in seconds | Before | Ids from the upload |
| --- | --- | --- |
| 300 MB of NDJSON, one node | 0.34, 0.35, 0.34 | 0.34, 0.36, 0.36 |
| 3 million rows, one node | 0.23, 0.25, 0.23 | 0.39, 0.38, 0.37 |
| 300 MB of CSV, three nodes | 2.07, 1.96, 2.05 | 2.19, 2.33, 2.48 |

An id costs 160 to 280 ns, most of it to find the field. That slows only a client that sends short rows at over 300 MB/s to four cores.

**CSV on several threads.** The guess that the ids would be free was wrong for CSV, which one thread split and converted. Only the split is
sequential now. The upload takes 1.07, 1.14 and 1.13 s, against 1.95, 1.73 and 1.62 s without any ids, and the longest wait is 67, 51 and 77 ms.

## From the last byte to the registration

With `--preparation-timeout-ms 0`, the 202 follows the client's last byte of 300 MB after 10 to 20 ms on one node. On three nodes it takes 0.2 s
for NDJSON, whose copies lag on four shared cores, and 0.07 s for CSV. With the preparation it took 5.5 to 12.7 s on those cores, so the preparation is
what a write that shares an id waits for.

By the code, the rest is 4.5 round trips for a follower of three: 1.5 until the leader has the last chunk, one each for the preparation and the commit, and
one for the leader's call to store and the answer. The confirmation and `QueueWrite` overlap those. Three syncs are sequential: the payload, its
directory and the log. They were not measured on a disk, and none was removed.

What still delays an unrelated write is the validation of the bytes that a node has read ahead. That is 16 MiB with `Content-Length`, but several times as
much after decompression, and up to 1 GiB for a chunked body that arrives faster than it is validated.

## What failed

The first version copied every set at once, and kept it for the two seconds in which a task is compared with delayed writes. If the copy was
unfinished at the registration and the node then failed, a delayed write waited for it forever. A review found that, and
`delayed_write_is_compared_with_a_registered_feed_whose_node_has_failed` shows it. A registered task is now read from its payload. An eager copy
also adds 11 bytes for each id to the leader's link, a quarter of a price feed, so it now begins when another write meets the feed.
