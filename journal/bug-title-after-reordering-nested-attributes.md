# Reordering a nested attribute and its parent kept the old title

**Found by.** An independent model tester of index answers.

**How it showed.** After a change from `["product", "product.name"]` to the reverse, the index ranked
differently from a new one with the same settings and documents.

**Cause.** The first entry that contains a path decides whether it is the title, but the check for a rebuild
compared sets of entries.

**Fix.** It also compares the entries that no earlier one contains. The digest does not cover the text
section, so this needs no cluster version.

**Test.** `an_attribute_that_moves_before_its_parent_becomes_the_title`.

**Cost.** Such a change reindexes.
