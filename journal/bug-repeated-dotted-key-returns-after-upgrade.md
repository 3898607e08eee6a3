# A repeated dotted key returns after 0.2.0 removed it with its object (open)

**Found by** the seeded model of histories that begin in cluster version 2.

**Symptom.** Cluster version 2 stores the object `price` at version 1, `price.net` at 2 and `"price": null` at 3. A repeat of the second write stores `price.net` beside the `null`. The same holds beside an array without that path, where the task used to fail.

**Cause.** The stored state is that of a flat table whose `price` was never an object, and whose late column must apply. The test asserts that both histories leave equal documents and versions.

**No fix is possible** from that state. Skipping or failing the write would lose or refuse the late columns of flat tables.

**Test**, expected to fail: `dotted_keys::a_repeated_dotted_key_stays_removed_with_its_object_of_version_2`.
