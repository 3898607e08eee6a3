# A gradually slow clock moved the timestamps of a bare majority

**Found by** an independent tester of the consensus fixes. It is a regression of
[the choice of the lowest plausible clock](clock-median-of-a-bare-majority.md).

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

## Backward steps among two running voters

**Found by** a fixer who wrote the proof below, which does not cover this case.

**Symptom and cause.** With two of three voters restarted, timestamps followed a wall clock that stepped back by 1 s
every 1.5 s, because the median of two samples was always the lower one.

**Fix.** A wall clock that loses over 10% against its own boot clock is known to be wrong. While that puts the lower
median behind the known time, the known time follows the upper one. There is no cost in speed.

**Test.** `clock_with_small_steps_among_two_running_voters_of_three_moves_no_timestamp`.

## Backward steps across restarts

**Found by** an independent model tester of the core.

**Symptom and cause.** One of two running voters lost 1 s at each restart, and `enqueuedAt` was 12 s behind after 12 of
them. The baselines were kept by process id.

**Fix.** They are kept by voter. Between two of its processes, the local boot clock measures the interval.

**Test.** `clock_with_steps_across_restarts_among_two_running_voters_moves_no_timestamp`.

That fix left the restarted voter without a baseline of its own clock, so timestamps followed it once it became the
leader. The baselines are now stored with the known time, which also covers a restart of both voters. The tests
are `clock_with_steps_across_restarts_moves_no_timestamp_once_its_voter_leads` and
`clock_with_steps_across_restarts_of_both_running_voters_moves_no_timestamp`.

**Failed attempt.** A new process first compared every clock with the stored known time. An independent model tester of
the snapshot fixes showed that a steady clock, 150 ms slow, then counted as stepped after each restart. The known time
followed the other, fast clock, until timestamps were an hour ahead. The test is
`fast_clock_with_restarts_beside_a_slightly_slow_one_moves_no_timestamp`.

**Cost.** About 50 bytes for each voter in a record that is written once a second, without fsync.

## Proof that no protocol passes those two tests

**The promises in conflict.** *Progress:* a connected majority acknowledges writes, and each response has its
`enqueuedAt`. *Time:* wrong clocks on a minority of the voters do not move timestamps, which stay within some bound
e of the true time. Monotonic clocks may differ in rate by 10%, and messages may be delayed.

Let all clocks be right at time 0, from when a bare majority runs alone. A node with rate r reads r·t on its wall clock
and its monotonic clock at the true time t, as with a faulty oscillator.

| Voters | Rates in X | Rates in Y | k |
| --- | --- | --- | --- |
| A, B, C of five | 1.09, 1.09, 1: two of five are wrong | 1, 1, 1/1.09: one is wrong | 1.09 |
| A, B of three | 1, 0.91: B is wrong | 1/0.91, 1: A is wrong | 0.91 |

Build Y from X by moving every event from the true time t to k·t. Each rate in Y is that in X divided by k, so every
clock shows the same reading at the same event. By induction each node has the same inputs in both, and sends the same
messages. Both executions are within the fault model. By progress, a write at the time t of X is acknowledged with some
timestamp s, and so with s in Y. Time demands |s - t| <= e and |s - k·t| <= e, which is impossible once
0.09·t > 2e. For e = 1 s that takes 23 s.

A protocol can thus only choose the execution in which it is right, or refuse writes until another voter answers.
This one is right in Y in both rows: in the first, one fault is likelier than two, and in the second, a timestamp
that is too low is corrected later while one that is too high never is.
