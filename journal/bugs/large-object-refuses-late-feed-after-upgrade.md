# A large object of cluster version 2 fails another supplier's late feed

**Found by** an independent tester of the fixes to versions.

**Symptom.** Cluster version 2 stored a `product` of over 256 bytes at version 1 and `product.price` at 5. After the upgrade, a feed at 3 with a filter on another `product.supplier` fails with `invalid_document_version` and changes nothing. Cluster version 2 accepted it.

**Cause**, from reading the code. `add_history_gaps` records the whole top-level value as the candidate, and one over `MAX_PAST_VALUE_BYTES` is unknown.

**Fix.** The candidate keeps [the members that have columns](repeated-large-object-refuses-late-feed.md), at the same cost.

**Test.** `dotted_keys::a_late_feed_ignores_a_large_object_of_version_2_with_a_newer_dotted_key`.
