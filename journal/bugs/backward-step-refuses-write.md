# A backward step of all clocks refuses a write during an election (open)

**Found by** a fixer, in the simulator, after a report of needless refusals that followed a clock step of -10 s.

**How it showed.** Of 120 consecutive writes of one document, the one that waited for an election got 503, with each
of four seeds. All wall clocks had been set back by 10 s shortly before. No write was refused without the election,
or if only the leader's clock stepped.

**Cause.** A new leader compares a write that arrived before its term with the tasks that have later timestamps.
For as long as the step was large, that includes tasks from before the step.

**Fix.** None. A timestamp in the repeated interval does not tell on which side of the step its task was registered,
and ignoring such a task could [revert a later write](time-step-reorders-writes.md). The refusal is safe, and a
retry under the new leader succeeds.

**Test.** `new_leader_refuses_no_write_for_a_task_before_a_backward_clock_step` is expected to fail. It passes
without the step.
