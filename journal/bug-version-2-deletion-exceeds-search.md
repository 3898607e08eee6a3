# Before cluster version 3, a deletion removed more than a search showed

**Found by** an independent model tester of the fixes to filters and synonyms.

**How it showed.** During an upgrade, a new node answered `NOT offers.{ended != true}` with one document, and
a deletion with that filter removed two.

**Cause.** Searches use the corrected rules at once, but tasks keep those of their cluster version.

**Fix.** Before version 3, a node evaluates the filter of a deletion or a full feed under both rules, if they can
differ. It answers 400 if the task would select a document that the search excludes.

**Test.** `cluster_version_2_refuses_a_deletion_of_documents_that_a_search_excludes`.

**Cost.** Two evaluations before registration, only in version 2. The check reads what the node has applied, so
documents of writes that are still queued are deleted by the rules of 0.2.0.

**Rejected.** Refusing by the form of the filter would refuse every `CONTAINS` and element condition.

**Open.** `cluster_version_2_checks_a_deletion_against_the_documents_of_queued_writes` is expected to fail. Waiting
before the submission would let later writes pass the deletion. The write has to hold its position, as an undo does
with `Intent::Hold`, until the node has applied the earlier tasks of the index and checked the filter.
