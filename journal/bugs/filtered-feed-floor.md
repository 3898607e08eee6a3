# A part that a filtered feed had deleted returned

**Found by** an independent model tester of document writes.

**Symptom.** The feed of `supplier = north` at version 10 lacked a part. Its `POST` at version 5 and a `PUT` of its price at version 6 arrived later, and restored it in whole or in part. The feed also stopped covering anything once `supplier` was not filterable.

**Cause.** The feed's filter was tested only against a row for an absent id, and a rejected row left no floor.

**Fix.** From cluster version 3, a late write is inserted into the document's history, and the newer filters run again on the states that it changed (`update/version_order.rs`), whatever is filterable by then. Versioned deletions by filter are recorded like feeds. A floor that a filter has set keeps a hash of the values that matched, so an older write that changes them lowers the floor or fails its task.

The model found four mistakes in the first implementation:

- It ignored the condition of a floor that had the same version as an unfiltered feed.
- It lost the past value of a dotted key that a newer object had absorbed.
- It took any write at a `PUT` feed's version as proof that the feed had named the document.
- It confused two feeds with the same filter and version. A document now records the hashes of the last two filtered `PUT` feeds that named it.

This fix left [a filter below a newer one](filter-below-filter.md) open.

**Tests.** `floors::a_filtered_feed_covers_late_writes_that_lack_its_attribute`, `floors::a_filter_covers_late_writes_after_its_attribute_stops_being_filterable`, and `tests/engine/version_order.rs`. All fail under the rules of cluster version 2.

**Cost.** See [the late filter](late-filter.md). A row that is older than a recorded filter takes a slower path, which was not measured.

## The fix refused a late row beside one `PUT` feed

**Found by** an independent tester of the operator's tools. A late price list failed although the only newer `PUT` feed had never named the part.

**Cause.** Any write at or above a `PUT` feed's version made it uncertain whether that feed had named the document, even if the document's list of feeds was complete.

**Fix.** A document records the oldest and the eight newest feeds that named it, and only a feed between those is uncertain. A feed that matched before the late write needs no record: the document outlasted it, so it was named. A rejected write of the matched value also dates that value, so an older deletion no longer fails on the floor's condition.

**Test.** `version_order::no_late_task_fails_while_no_document_changes_its_supplier`.

**Cost.** Up to seven more versions and hashes in the stamp of a document that filtered `PUT` feeds name. The time was not measured.
