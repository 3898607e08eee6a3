# Pruning deleted the files of the generation that it had just written

**Found.** An independent model tester of the backup commands delayed the PUT of a generation past its timeout. The
backup reported success, and did not restore.

**Cause.** The writer cached the listing of `generations/` between the timeout and the late write. The retry then
replaced an existing object, which kept that listing, so pruning did not know the new generation.

**Fix.** Pruning decides from a fresh listing, and does nothing unless that ends with the generation that was just
added. Every write also drops a cached listing that lacks its name.

**Test.** `generation_record_that_appears_late_costs_the_newest_no_file` stores the record behind the writer's back.

**Cost.** About ten more requests for each generation.
