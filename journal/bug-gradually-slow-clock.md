# A gradually slow clock moved the timestamps of a bare majority

**Found by** an independent tester of the consensus fixes. It is a regression of
[the choice of the lowest plausible clock](bug-clock-median-of-a-bare-majority.md).

**Symptom.** Three of five voters restarted, and one clock then lost 1 s every 1.5 s. `enqueuedAt` followed it.

**Cause.** A clock is plausible up to 2 s behind the known time. Its time then became the known time, so the
margin accumulated.

**Fix.** The known time follows the median of the samples while that advances like the boot clock.

**Failed attempt.** With the node's preference for its own clock, the known time followed two clocks that
stepped forward by 0.7 s at a time. It now uses only the samples.

**Rejected.** A known time that never decreases is extrapolated at 90%, and would follow any rate error below 10%.

**Tests.** `one_gradually_slow_clock_among_three_running_voters_of_five_moves_no_timestamp` and
`two_clocks_with_small_forward_steps_move_no_timestamp_of_a_bare_majority`.

**Cost and limits.** One clock of three with a low rate gives the same readings as two with a high rate. The
single fault is now assumed, so timestamps follow the two fast clocks. Of two running voters, they follow
the one with the lower rate. Both end when another voter answers. The expected failures are
`two_clocks_with_a_high_rate_move_no_timestamp_of_a_bare_majority` and
`clock_with_a_low_rate_among_two_running_voters_of_three_moves_no_timestamp`.
