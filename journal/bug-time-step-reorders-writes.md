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

**Open.** A step that neither node has sampled, because the submitter has been cut off since its start and the new leader
started after the step. `clock_step_that_neither_node_has_sampled_reorders_no_write` is expected to fail. No fix has been
built. The stored known time would serve as a sample unless the submitter has rebooted, and the rejected comparison could
apply only to a write that precedes every sample. A step within the
samples' error, which is a round trip plus a tenth of the time to the nearest sample, has only the former margin.

**Test.** `clock_step_that_only_the_submitter_has_sampled_reorders_no_write` and
`clock_step_that_only_the_new_leader_has_sampled_reorders_no_write`. With only this fix on d2dd28f, both seeds
refuse the delayed write and pass.

**Cost.** A write that is delayed across both a step and a leader change can get 503 for a conflicting task that
arrived up to about a second before it, or since its node last reached a leader. Each attempt is about 40 bytes larger.

**Also open: a brief backward step.** An independent model tester set all clocks back by 0.3 or 1 s for about 0.3 s, and
then changed the leader. A delayed write reverted a later one in 5 of 5 rounds on real processes. The likely cause is that
the leader stamps with its own clock at once, while the log time is sampled once a second. No fix has been tried.
`brief_backward_clock_step_reorders_no_write` is expected to fail. It steps only the leader's clock, which is within the
fault model, and passes without the step.
