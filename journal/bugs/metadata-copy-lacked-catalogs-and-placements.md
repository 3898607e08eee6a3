# A spare's copy of the metadata lacked catalogs, fields and placements

**Found by** an independent model tester of spares, with one script and no fault.

**How it showed.** After a price index was swapped with one without `priceListFormat`, a shop's key overwrote another shop's price
through an idle spare. Members answered 403. A spare also accepted a rule that pins a document of a partitioned index.

**Cause.** The check of a price index reads its field distribution and the `priceListIndex` of the catalogs, and the check of a rule
reads placements. `MetadataCopy` had only the primary keys and settings of the selected indexes.

**Fix.** The copy also has each index's totals and sharding, and the catalogs that name a selected index.

**Tests.** `spare_refuses_a_shop_write_to_a_swapped_price_index` and `spare_refuses_a_pin_on_a_partitioned_index` in `tests/faults`.

**Cost.** The reply to a node without current metadata grows by one count for each top-level field. It was not timed.
