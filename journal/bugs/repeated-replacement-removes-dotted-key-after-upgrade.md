# After an upgrade, a repeated `POST` removed its own dotted key

**Found by** an independent tester of the fixes to versions.

**Symptom.** Cluster version 2 stored `POST {"price": {"net": 90}, "price.sale": 80}` at version 1 and `price.net` at 5. After the upgrade, the same `POST` succeeded and removed `price.sale`.

**Cause.** A stamp of cluster version 2 has no dotted writes, so the newer `price` counted as a whole object, which removes all its dotted keys in cluster version 3.

**Fix.** Decoding such a stamp sets `has_version_2_base` for its newer objects and arrays. A late replacement merges them by the rule of cluster version 2, until they are written as a whole. An object whose own key has a dot gets no flag; that case is untested.

**Test.** `dotted_keys::a_late_replacement_keeps_its_dotted_key_beside_a_parent_of_version_2`.

**Cost.** One history entry per such field, and one byte per object with dotted writes. This changes the unreleased stamp format of cluster version 3.
