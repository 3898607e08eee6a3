# Before cluster version 3, a deletion removed more than a search showed

**Found by** an independent model tester of the fixes to filters and synonyms.

**How it showed.** During an upgrade, a new node answered `NOT offers.{ended != true}` with one document, and
a deletion with that filter removed two.

**Cause.** Searches use the corrected rules at once, but tasks keep those of their cluster version.

**Fix.** Before version 3, a node evaluates the filter of a deletion or a full feed under both rules, if they can
differ. It answers 400 if the task would select a document that the search excludes. The write holds its position in
the queue, as an undo does, until the node has applied the earlier tasks of the index and checked the filter.

**Test.** `cluster_version_2_refuses_a_deletion_of_documents_that_a_search_excludes` and
`cluster_version_2_checks_a_deletion_against_the_documents_of_queued_writes`.

**Cost.** Only in version 2, and for filters whose rules differ: a queue entry and two evaluations before registration,
during which conflicting later writes wait. A node that has not applied the earlier tasks of the index after 5 s
(1 s if other nodes have) refuses the write with a retryable error.

**Rejected.** Refusing by the form of the filter would refuse every `CONTAINS` and element condition. The first fix
checked before the submission, and missed the documents of queued writes. Waiting there would let later writes pass
the deletion.
