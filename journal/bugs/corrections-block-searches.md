# The first element condition in an upgraded index blocked the searches of other indexes

**Found by** an independent model tester of the fixes to filters and synonyms.

**How it showed.** With a million documents and 50 fitment searches per second, searches of another index took
up to 5 s or got 503.

**Cause.** Each search waited for the [corrections](elements-without-columns.md) with its thread and its
permit. The build also covered every top-level name.

**Fix.** One pass lists the documents of each name, and only the name of the condition is built. A search that
meets a build of another thread unwinds, releases its permits, waits, and runs again on the same version with
a new work budget.

**Tests.** `a_read_during_a_build_is_aborted_and_succeeds_afterward` and
`searches_that_meet_a_build_of_corrections_are_executed_again`. Neither measures latency.

**Cost.** The documents of a name are read a second time. The search that starts a build keeps its permit, and
the searches that need the build still wait for it.

**Rejected.** Returning uncorrected columns and discarding the answer would put wrong results in the caches.
