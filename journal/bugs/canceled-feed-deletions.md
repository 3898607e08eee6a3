# A complete feed did not undo a truncated one

**Found by** an independent model tester of versions and feeds, in the first fix for [the versions of a feed's rows](full-feed-ignores-row-versions.md).

**How it showed.**

1. After a truncated feed, one stock update left the part without a name or price through all later feeds.
2. A deletion and a price that arrived late, while a truncated feed kept the part absent, were lost when the next feed added its older row.
3. After a deletion by filter, one restocked row failed every nightly `PUT` feed.
4. After the upgrade, one blank version failed every nightly feed.

**Cause.** Only the floor table knew that a floor was a feed's, and that floor skipped writes without a record although a later feed could remove it (1, 2). The rows had also become late writes, with the refusals of those (3, 4).

**The rule.** A feed shows that its parts exist at its version. Its row yields to the newer writes of that part, but not to a feed that is not newer, nor to a deletion that the history cannot decide. A row without a version takes the feed's, as in 0.4.0.

**Fix.** A floor that a feed sets has an `Omission`, in the table or in the stamp: the floor without feeds, the updates that the deletion removed, and the writes that it skipped. A later feed lowers the floor and applies them again. Both encodings are positional, so the record is stored inside the floor's condition.

**Rejected.** Recording only the version of a skipped write keeps a part out for good after one stock update. Giving the row the version of the deletion reverts prices. Keeping every deleted document is exact, but the disk then grows with all parts that were ever discontinued.

**Tests.** `feed_rows::a_complete_feed_undoes_truncated_feeds_in_every_order` compares with an engine that never receives the truncated feeds. The replay model keeps the writes in its log and only exempts the id from the feeds. Seed 31 and the allowance for more than eight feeds are as strict as in 0.4.0 again. Seed 29 keeps one refusal, which the test now names: a plain `PUT` between a feed's row and a deletion by filter. 0.4.0 skipped that `PUT`, because it had raised the row above it.

**Cost.** A feed's deletion stores the fields that are newer than the document's oldest, and a skipped write stores its row, up to 16 KiB for each id. Unchanged rows do no more work.

**Open.** The oldest fields are not kept, so a `POST` that is newer than the feed's row, and arrived before the truncated feed, is reverted (`a_complete_feed_restores_a_replacement_that_a_truncated_feed_has_deleted`). A row that undoes a deletion by filter does not restore the updates that it removed. Floors that earlier releases set are not marked, so a part that one of their feeds deleted returns only with a newer row, or with the `version` parameter.

**Open.** An independent model tester of upgrades found that a part which a feed of 0.4.0 deleted does not return with its unchanged row. That floor does not
say whether a feed or a deletion set it, so canceling it could restore a recalled part. Comparing it with the recorded versions of feeds was proposed, and not tried.
`a_feed_restores_a_part_that_a_feed_of_cluster_version_4_has_deleted` is expected to fail.
