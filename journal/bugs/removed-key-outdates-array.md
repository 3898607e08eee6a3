# A key that its payload had removed made an array outdated

**Found by** the model `the_late_rows_of_one_payload_give_the_result_of_version_order`, in seed 24767.

**How it showed.** In one payload, an object removed `p.a.b`, and a later row had an older `p.c`. An array between their versions has both paths, so it removes `p.c` in version order. The key remained.

**Cause.** A removed field keeps its entry and its version until the document is written. `list_shadowed_keys` returned such entries for arrays, so the replayed array counted as outdated.

**Fix.** Arrays ignore removed keys, as objects already did. The rule of cluster version 2 is unchanged.

**Test.** `a_key_that_its_payload_has_removed_makes_no_array_outdated`.

**Cost.** None.
