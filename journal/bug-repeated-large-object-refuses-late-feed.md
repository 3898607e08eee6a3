# A repeated large object fails another supplier's late feed (open)

**Found by** an independent tester of the fixes to versions.

**Symptom.** After the same `product` of over 256 bytes at versions 1 and 5, a feed at 3 with a filter on another `product.supplier` fails with `invalid_document_version` and changes nothing. Cluster version 2 accepted it.

**Cause**, from reading the code. `Field::copy_value` records a replaced value over `MAX_PAST_VALUE_BYTES` as unknown. Only deleted documents keep the filterable paths of a large object.

**Fix.** None was attempted, for lack of time.

**Test**, expected to fail: `dotted_keys::a_late_feed_ignores_a_large_object_that_a_newer_write_repeats`.
