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

## What failed

The first version copied every set at once, and kept it for the two seconds in which a task is compared with delayed writes. If the copy was
unfinished at the registration and the node then failed, a delayed write waited for it forever. A review found that, and
`delayed_write_is_compared_with_a_registered_feed_whose_node_has_failed` shows it. A registered task is now read from its payload. An eager copy
also adds 11 bytes for each id to the leader's link, a quarter of a price feed, so it now begins when another write meets the feed.
