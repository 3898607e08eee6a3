# A repeated large object fails another supplier's late feed

**Found by** an independent tester of the fixes to versions.

**Symptom.** After the same `product` of over 256 bytes at versions 1 and 5, a feed at 3 with a filter on another `product.supplier` fails with `invalid_document_version` and changes nothing. Cluster version 2 accepted it.

**Cause**, from reading the code. `Field::copy_value` records a replaced value over `MAX_PAST_VALUE_BYTES` as unknown. Only deleted documents keep the filterable paths of a large object.

**Fix.** A large past object keeps its filterable and sortable members, up to 1 KiB, and the list of their paths (`versioning/large_objects.rs`). A filter on those paths that does not match leaves the document alone. One that matches, or reads a path that became filterable later, still fails.

**Cost.** Replacing such an object parses it once more, and its stamp grows by those members. Not measured.

**Tests.** `a_late_filter_fails_on_a_member_that_a_large_past_object_lacks` and `dotted_keys::a_late_feed_ignores_a_large_object_that_a_newer_write_repeats`.
