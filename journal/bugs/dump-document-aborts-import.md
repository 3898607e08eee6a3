# One document above a limit aborts a dump import

**Found by** an independent model tester of the operator's tools.

**How it showed.** With a document of 70 levels, its index stays empty, later indexes and the keys are not imported, and a second run is refused.

**Cause.** `load_index` returns the 400 of the whole task.

**Fix.** Open, not attempted.

**Test.** `a_document_above_a_limit_does_not_abort_the_import`, expected to fail.

**Cost.** None.

**Closed** in release 0.4.0: see [import-values.md](../import-values.md).
