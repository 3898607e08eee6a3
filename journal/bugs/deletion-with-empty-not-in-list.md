# `NOT IN []` passed the check of deletions

**Found by.** An independent model tester of index answers.

**How it showed.** The deletion `supplier = north AND sku NOT IN []` deleted all parts of the supplier,
although the manual says that a deletion with an empty list fails.

**Cause.** The check read only the JSON array form.

**Fix.** A deletion or full feed that negates an empty `IN` list gets 400. The check precedes the
registration, so logged tasks keep their outcome. `IN []` matches nothing, and is still accepted.

**Test.** `a_deletion_that_negates_an_empty_list_is_refused`.

**Cost.** `restore-index` cannot repeat such a deletion of an earlier release.
