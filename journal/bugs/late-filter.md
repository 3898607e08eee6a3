# A late filter erased a part that it never covered

**Found by** an independent model tester of document writes.

**Symptom.** With `versionAttribute`, a `PUT` at version 6 moved a part to the supplier `north`. The feed of `supplier = north` at version 5 was then sent again, and the part lost every field but those of the `PUT`. A late deletion by filter did the same.

**Cause.** The filter read current values, including those newer than its task.

**Fix.** From cluster version 3, a document's stamp has a history: up to three past values of each field that has a column, and the dotted keys that were written into each object. A versioned filter reads the state at its own version (`update/late_selection.rs`). If that state is not kept, the task fails. Batches of cluster version 2 keep their rules, so that replay gives equal digests.

Skipping every document whose filtered field is newer needs no history, and was not built: it keeps a part that did match at that version. Failing on each of them would refuse an ordinary repeated feed.

**Tests.** `floors::a_late_filter_reads_the_values_at_its_version`, the two `floors::a_late_filter_fails_*`, and the model in `tests/engine/version_order.rs`. All fail under the rules of cluster version 2. With 3,000 seeds the model delivered 1,080,000 tasks, of which 0.37% failed as too late.

**Cost.** `measure_feeds --indexes 1 --documents 200000 --versioned`, in the development profile on a shared machine, three alternating runs. The CPU time of the preparation:

| Step | Rules of version 2 | Rules of version 3 |
| --- | --- | --- |
| Load | 5.7 to 6.4 s | 5.6 to 5.9 s |
| First price list | 1.35 to 1.53 s | 1.78 to 1.93 s |
| Third price list | 1.44 to 1.63 s | 2.23 to 2.37 s |
| Whole documents | 1.53 to 1.57 s | 1.74 to 1.90 s |

A versioned filter also reads the stamp of every document. That, and the disk space of the histories, were not measured.

## The fix refused ordinary feeds of several suppliers

**Found by** an independent tester of the operator's tools. No part had changed its supplier, yet a feed failed after an upgrade, after adding a sortable attribute, or because of another supplier's feed.

**Cause.** The history had one value for everything that it lacked, `Unknown`, which every filter may match. It arose in three ways: a late deletion between two writes of the same value, a change of any column, and a stamp of cluster version 2. Late writes of one value also used up the three intervals.

**Fix.** A document keeps the versions of its last eight writes of past values, and each interval has a bit mask of them, so a late write splits an interval exactly (`versioning/intervals.rs`). Below those writes, and where intervals are merged, the value is one of up to four candidates, and only a filter that matches one fails. A settings change affects only the fields that gain a column. A list of versions in each interval was not built, because it would repeat them for every filterable field.

Cluster version 2 stored no past values, so a part that left a supplier before the upgrade looks like one that never moved. Refusing both blocked every lagging supplier. The current value is now the only candidate there: a filter that does not match it leaves the document alone, as cluster version 2 did, and one that matches it fails.

**Tests.** `version_order::no_late_task_fails_while_no_document_changes_its_supplier`, `floors::an_upgrade_or_another_column_blocks_no_lagging_supplier` and `floors::a_deletion_below_the_recorded_writes_blocks_no_other_supplier`.

**Cost.** A stamp grows by up to eight versions, and by two bytes for each interval. The time was not measured.
