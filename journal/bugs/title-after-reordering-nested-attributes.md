# Reordering a nested attribute and its parent kept the old title

**Found by.** An independent model tester of index answers.

**How it showed.** After a change from `["product", "product.name"]` to the reverse, the index ranked
differently from a new one with the same settings and documents.

**Cause.** The first entry that contains a path decides whether it is the title, but the check for a rebuild
compared sets of entries.

**Fix.** It also compares the entries that no earlier one contains. It begins with cluster version 3.

**Test.** `an_attribute_that_moves_before_its_parent_becomes_the_title`.

**Cost.** Such a change reindexes.

**Wrong guess.** The first fix had no cluster version, because the digest does not cover the text section. An
independent model tester showed that replicas then ranked differently after a rolling upgrade. Test:
`an_attribute_that_moves_before_its_parent_reindexes_nothing_in_cluster_version_2`.
