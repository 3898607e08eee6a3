# Wide price lists took six times the disk space of 0.2.0

**Found by** an independent model tester of `versionAttribute`.

**How it showed.** Seven lists of 3,000 rows with 200 columns such as `price.c17` left 349 MB of indexes, with a peak RSS of 1,062 MB. 0.2.0 takes 55 and 246 MB.

**Cause.** The [undo log](../dotted-key-undo-log.md) has three entries for each key, and each stored its key and up to three versions in full.

**Fix.** A stamp stores each distinct key and each distinct set of versions and flags once (`versioning/write_table.rs`). An entry has two indexes and its value. The entries themselves, and the JSON of backups, are unchanged. One run of the same lists on a debug build ends with 112 MB and a peak RSS of 413 MB.

**Test.** `the_history_of_a_wide_price_list_is_compact`.

**Cost.** The unreleased stamp format of cluster version 3 changes, also in the removed documents that a backup has. Encoding hashes each entry. Keys that each have their own version save only the repeated key.

**Rejected.** Fewer entries for each key would make more late writes fail.
