# A feed on a slow or failing node stopped all writes to its index

**Found by** independent model testers of writes and of disk faults.

**How it showed.** A follower sent to its peers at 20 Mbit/s and received a feed of 40 MB. A price change of a part that was not in
the feed waited for the whole copy, 0.45 s for each MB. If the follower's fsyncs or reads failed instead, the change waited 34 s for
a feed of 60 MB, of which nothing was copied.

**Cause.** The leader read a feed's ids from the stored payload, and until then the feed conflicted with every write. A copy that
failed was repeated for all the time that its size allows.

**Fix.** The receiving node [reads the ids during the upload](../upload-ids.md). A copy that keeps failing for 1 s while a write waits
for it loses its position, and gets 409 because that write then overtakes it. In both cases the unrelated change now waits at most 0.1 s.

**Tests.** `price_change_passes_a_write_that_is_not_yet_copied_unless_they_share_an_id` on real processes, and in the simulator
`feed_on_a_slow_link_delays_only_the_writes_that_share_an_id` and `feed_on_a_failing_disk_soon_gives_way_to_a_write_that_shares_an_id`.

**Cost.** 16 bytes for each id on the receiving node and on the leader, until the write is registered.
