# A forward step of the cluster time let a delayed write revert a later one

**Found by** the simulator's check of arrival order, in seeds 7911 and 9025 at d2dd28f.

**How it showed.** "R3: write 25 follows the conflicting write 28, which arrived later".

**Cause.** A new leader finds the tasks that may be later than a delayed write by their logged timestamps. It
took the write's timestamp to be the present cluster time minus the write's age, with a margin of at most 3 s.
After a larger step forward, every task of an earlier leader looked older than the write.

| Seed | The later write arrived after | Step between the two leaders |
| --- | --- | --- |
| 7911 | 230 ms | 2 days: the only voter rebooted, and its clock was set |
| 9025 | 140 ms | 7.9 s: two voters used the lower of their clocks, and a third voter changed the median |

Neither run has a majority of right clocks, but no stated limit of write order allows the inversion. The checker is unchanged.

**Fix.** A leader's answer to a clock sample includes the time that it would log. Each node keeps 1,024 of these
against its boot clock (`clock/log_time.rs`), and a write states its arrival on the lowest time scale in use since
then. If the submitter's samples or the new leader's prove a step, the check uses the lower time. Seed 7911 needs
the submitter's, because the leader had rebooted. Seed 9025 needs the leader's, because the submitter had not yet joined.
The log is unchanged, and 0.2.0 ignores the two new message fields.

**Rejected.** Comparing a write with every task that its node had not applied at its arrival needs no clock. It would
refuse ordinary writes to a lagging node after each leader change.

**Limit.** A step within the samples' error, which is a round trip plus a tenth of the time to the nearest sample, has
only the former margin.

**Test.** `clock_step_that_only_the_submitter_has_sampled_reorders_no_write` and
`clock_step_that_only_the_new_leader_has_sampled_reorders_no_write`. With only this fix on d2dd28f, both seeds
refuse the delayed write and pass.

**Cost.** A write that is delayed across both a step and a leader change can get 503 for a conflicting task that
arrived up to about a second before it, or since its node last reached a leader. Each attempt is about 40 bytes larger.

## A step that neither node has sampled

**Found by** the author of the fix above. **Cause.** The submitter had been cut off since its start, and the new leader
started after the step, so neither had a sample from before it.

**Fix.** Until its first sample of a leader, a node records its own cluster time. A write that precedes every sample states
that estimate, or the stored known time if that contradicts it. The leader uses it only if it too has no sample from
before the arrival.

**Rejected.** The comparison without a clock, limited to such writes, would refuse every write that waits in a
restarted node for a task that this node had missed. The stored known time alone is lost in a reboot, and its error is a
tenth of the downtime.

**Test.** `clock_step_that_neither_node_has_sampled_reorders_no_write`,
`unsampled_clock_step_reorders_no_write_of_a_rebooted_node` and
`unsampled_clock_step_reorders_no_write_of_a_node_with_a_wrong_clock`.

**Cost.** Such a write on a rebooted node with a slow clock can get 503 for a conflicting task that preceded it by less
than the clock's error.

**Open.** If the submitter has rebooted with the new time, neither node has any reading from before the step:
`unsampled_clock_step_reorders_no_write_of_a_node_that_booted_with_the_new_time` is expected to fail. That needs a majority of
wrong clocks. To the two nodes it looks like a run with right clocks in which the task is older than the write.

## A brief backward step

**Found by** an independent model tester, who set all clocks back by 0.3 or 1 s for about 0.3 s, and then changed the
leader. A delayed write reverted a later one in 5 of 5 rounds on real processes.

**Cause.** The leader stamped with its own clock at once, while the log time is sampled once a second.

**Fix.** The time of a write (`clock/write_time.rs`) is never below the voters' median, which covers a minority of wrong
clocks without any sample. It is also never below the extrapolation of a time that the leader has used or reported in the
last 3 s. So a connected node has sampled a step of all clocks before a write is stamped with it. The log is unchanged.

**Rejected.** An extrapolation for the whole term would follow the leader's boot clock without limit, and would keep a
time that has since been corrected.

**Test.** `brief_backward_clock_step_reorders_no_write`, `brief_backward_step_of_all_clocks_reorders_no_write`,
`slow_leader_clock_that_neither_node_has_sampled_reorders_no_write` and
`task_timestamps_follow_a_backward_step_of_all_clocks_after_a_delay`. On real processes, with a step of 1 s, 1eb5ccc
accepted the delayed write in 6 of 6 rounds, and the fix refused all 6.

**Cost.** After a majority of fast clocks is corrected, `enqueuedAt` keeps the old time for 3 s more. A slow leader now
stamps like the others, so [the refusals under skew](clock-skew-hides-inversion.md) also apply to its tasks.

**Open.** A majority of clocks that is set back for over 3 s and then corrected, while the submitter is cut off and
before the new leader starts. `slow_majority_of_clocks_that_neither_node_has_sampled_reorders_no_write` is expected to fail.
