# A late deletion by filter failed although it changed nothing

**Found by** seed 422 of the version model.

**How it showed.** A feed named a part with an outdated row, and a newer filter deleted the part. A deletion by filter that was older than both then failed,
because it "may delete it before an update".

**Cause.** The floor of the newest unfiltered feed counted as a write that the filter had removed. That holds for a feed with one version, whose rows have it,
and not for rows that keep their own.

**Fix.** From cluster version 5, a task's filter reads only the recorded writes, which include a feed's rows at their own versions. Other writes still count
the feed, because they can restore a document below its floor.

**Tests.** `a_late_deletion_by_filter_has_the_result_of_the_model_in_seed_422` and `a_late_deletion_by_filter_is_refused_only_for_a_removed_row_of_a_feed`.

**Cost.** None.
