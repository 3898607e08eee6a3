# Wide price lists took six times the disk space of 0.2.0

**Found by** an independent model tester of `versionAttribute`.

**How it showed.** Seven lists of 3,000 rows with 200 columns such as `price.c17` left 349 MB of indexes, with a peak RSS of 1,062 MB. 0.2.0 takes 55 and 246 MB.

**Cause.** The [undo log](dotted-key-undo-log.md) has three entries for each key, and each stored its key and up to three versions in full.

**Open.** `the_history_of_a_wide_price_list_is_compact` is expected to fail.
