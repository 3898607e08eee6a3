# A deleted document blocked the late feed of another supplier

**Found by** an independent tester of the fixes to versions.

**Symptom.** A late feed with the filter `product.supplier = south` failed with `invalid_document_version`, because a deleted part of `north` had a `product.description` of over 256 bytes.

**Cause.** A floor recorded omitted values by their top-level name, and measured an object as a whole.

**Fix.** It records whole paths. It omits the dotted keys without a column, and reduces a large object to the members that have one.

**Tests.** `late_deletions::a_deleted_document_keeps_a_filterable_path_beside_large_values`.

**Cost.** One hash for each omitted path and parent. An object whose remaining members exceed 256 bytes is still omitted. Under a pattern with `*`, every member of up to 256 bytes remains.
