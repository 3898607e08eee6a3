# An upgraded index dropped its floors at its first number

**Found** by reading the fix that reads all documents for the kind of their versions. It ran only when the
setting changed.

**Cause.** Cluster version 2 read 1,000 documents. If those had no version, the kind stayed unknown across
the upgrade, deletions got times as floors, and the first number dropped them.

**Fix.** The first task of cluster version 3 on such an index reads the kind from all documents. Floors from
before the upgrade cannot be converted, because the numbers of the deleted documents were not kept.

**Test.** `floors::a_number_in_any_document_makes_the_versions_numbers`.

**Cost.** One scan of such an index, up to its first version. Not measured.
