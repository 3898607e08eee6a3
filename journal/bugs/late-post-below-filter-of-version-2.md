# A late `POST` below a deletion by filter of 0.2.0 is skipped (open)

**Found by** an independent model tester of upgrades, as a lead.

**Symptom.** Cluster version 2 stores a part of `north` at version 1, and deletes `supplier = north` at 5. After the upgrade, a `POST` at 3 moves the part to `south`. In version order it exists. The task counts it as outdated, as 0.2.0 does.

**Cause.** Cluster version 2 stores only the floor. The test shows that its versions equal those after a deletion by id, where the `POST` must be skipped.

**No fix is possible** from that state. Applying the write restores deleted parts, and failing it refuses every repeated feed that has a part which was deleted before the upgrade. Recording the filter while the old log is replayed changes the digests of a rolling upgrade, and misses tasks that a checkpoint covers. A full feed does leave its filter, but that decides nothing: a write at 4 may have moved the part back to `north`.

**Test**, expected to fail: `dotted_keys::a_late_replacement_applies_below_a_filter_of_version_2_that_it_does_not_match`.
