# Writes of restricted keys waited for unrelated settings

**Found by** an independent model tester of spares, with one script and no fault. Release 0.4.0 does not have this bug.

**How it showed.** While a registered settings task reindexed for longer than `--write-timeout-ms`, every write to that index of a
key with `priceLists` or `excludeAttributes` got 503.

**Cause.** The check of permissions waited until a member had applied every registered settings task of the index.

**Fix.** It skips a settings task whose details name none of `versionAttribute`, `priceListFormat` and `priceListIndex`. A task that
names one of them is still awaited, also if it repeats the current value, because the details do not show the value before it.

**Test.** `a_restricted_write_does_not_wait_for_unrelated_settings` in `tests/api`.

**Cost.** Such a write parses the details of each unfinished settings task of its index. It was not timed.
