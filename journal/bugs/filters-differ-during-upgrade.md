# Reads and deletions disagreed until the cluster version rose

**Found by** an independent tester of rolling upgrades.

**How it showed.** In cluster version 4, `list = north` showed one row and also deleted the list `North`, and an `AND` below an `OR` deleted parts that its read omitted. With shards, a read by list got 500 from a member that ran 0.4.0.

**Cause.** Two fixes changed reads at once, and tasks only from cluster version 5. The exact comparison is also a condition that 0.4.0 cannot decode.

**Fix.** Reads compare list ids exactly from cluster version 5, like tasks. Refusing those deletions instead would have stopped every feed of a price list during an upgrade. Until that version, admission refuses a deletion or feed that joins conditions on a declared array, which the task does afterward. No other change of this release adds a field or a variant to the calls that read from a shard.

**Test.** `price_rows::no_deletion_exceeds_its_read_in_cluster_version_4`.

**Cost.** A filtered read of a price index takes the lock of the task state once.
