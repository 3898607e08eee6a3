# A delayed write followed a later change of `versionAttribute`

**Found** by an independent model tester of write histories. A write waited in a paused follower while the
setting changed, and then applied under the new setting. A price change was dropped, or an outdated row applied.

**Cause.** The check for inversions took every registered settings task to commute with document writes.

**Fix.** From cluster version 3, a task's record says whether it changes `versionAttribute`. The write is refused.

**Test.** `delayed_write_does_not_follow_a_later_change_of_the_version_attribute` in the simulator.

**Cost.** One optional field in the records of such tasks.
