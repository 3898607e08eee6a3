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

**Limit.** A row that undoes a deletion by filter does not restore the updates that it removed. A row that is older than a deletion of its part restores no write that followed that deletion.

## A newer `POST` was reverted

The oldest fields of a deleted document were not kept, on the guess that the next feed brings them again. They can be those of a `POST` or `PUT` that is newer than the feed's row.

**Open.** `a_complete_feed_restores_a_replacement_that_a_truncated_feed_has_deleted` is expected to fail.

**Tried and undone (1d54a750).** A feed whose rows had several versions kept the whole of each document that it deleted, up to 16 KiB. The model passed, and an independent model tester of feeds
found three faults within 15 minutes:

- A feed of two rows that `maxDeletedFraction` refuses first copied the index: 4.5 GiB of heap for 1.5 GiB of JSON, on every replica at once. A whole index could count first, but a
  partition does not know the sum. `assert_truncated_feed_copies_no_deleted_document` now guards that.
- A part of over 16 KiB that a feed of 0.4.0 had written never returned, because its floor replaced the kept row.
- A truncated file can have one version although the complete one has several, so the price was still reverted.

The crash needs only a truncated file, and the reverted price also needs an export that is older than an earlier `POST`. So the old bug was the lesser one.

**Left to try.** Mark the documents that no feed wrote, and keep only those, on disk instead of in the task's summary. That needs a stamp on every uploaded document. Keeping only the version leaves the
part deleted until its row changes.

## A part that a feed of 0.4.0 deleted did not return

**Found by** an independent model tester of upgrades. That floor has no `Omission`, so it counted as a deletion's, and outdated the unchanged row.

**Fix.** An index's first task of cluster version 5 summarizes its recorded selections in `EarlierFeeds`, and later floors have no expiry day, which tells them from the earlier ones.
An earlier floor counts as a feed's if a feed may have set it: one with a condition up to the newest filtered feed, unless a deletion by filter has its version, and one without a condition
up to the newest unfiltered feed.

**Rejected.** Comparing with the current records of feeds would cancel a deletion as soon as a later feed has passed it, and would make a prepared task depend on the feeds that pass it.

**Limit.** 0.4.0 recorded only the newest unfiltered feed. A deletion by id at version 3 and then a feed at 4 leave the same floor and record as feeds at 3 and 4, so no rule can tell them apart.
Such a part returns with a feed that has its row, as it did in 0.4.0.

**Tests.** `a_feed_restores_a_part_that_a_feed_of_cluster_version_4_has_deleted`, `a_feed_restores_no_part_that_was_deleted_around_the_upgrade` and
`a_filtered_feed_restores_no_part_that_a_deletion_of_cluster_version_4_has_removed`.

The same tester found such a floor in the stamp of a live part, which a `PUT` feed of 0.4.0 had restored. It counted as a deletion's, so the part did not return after the next truncated feed.
`create_omission` now asks `EarlierFeeds` too (`a_feed_restores_a_part_that_a_feed_of_cluster_version_4_has_written`). The tester checked the proof of the limit.
