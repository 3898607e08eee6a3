# A repeated row failed below a filter that had deleted its document

**Found by** an independent model tester of `versionAttribute`.

**How it showed.** After a `POST` of `price`, an update of `price.gross` and a deletion by `price.net < 1`, every export that repeated the first row failed with `invalid_document_version`. 0.2.0 accepts it.

**Cause.** `hash_path_value` hashed the whole top-level field, so a changed sibling counted as a change of the filtered path.

**Fix.** The hash covers only the members that overlap the path, by their full paths. A repeated `"price.net": 0` therefore also equals the stored `"price": {"net": 0}`.

**Test.** `a_repeated_write_succeeds_below_a_filter_that_deleted_its_object`.

**Limit.** An array is still hashed as a whole.

**Cost.** The effect on other writes was not measured. The same commit changes the stamp format of cluster version 3.
