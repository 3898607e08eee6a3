# A minority of wrong clocks moved timestamps after a restart

**Found by** a reviewer who read the clock's code. It was reproduced in the simulator.

**Symptom.** Three of five voters restarted, two with clocks a day fast. The next task's timestamp was a
day ahead, and timestamps never go back. With two of three voters and one slow clock, timestamps stood still.

**Cause.** The median covered only the voters that had a sample, among which the wrong minority can be
half or more.

**Fix.** The time for the log is the lowest that the median of all voters can be, which is never ahead of
every right clock. A clock that is behind the log's newest timestamp is known to be wrong, and is skipped.
With a sample of every voter nothing changes.

**One slow clock** among three running voters of five has the same samples as two fast ones, and
timestamps followed it unless it was behind the log. Each node now stores the cluster time with its boot
time in `--runtime-dir`, once a second, and also skips a clock that is behind that time plus 90% of the time since.
A reboot erases the record, but a bare majority then accepts no write without `trust-disk`. The test is
`one_slow_clock_that_is_ahead_of_the_log_moves_no_timestamp_of_a_bare_majority`.

**Limit.** A clock that is slow by less than 2 s plus a tenth of the outage is not recognized. For a clock
that loses time gradually, see [its entry](gradually-slow-clock.md).

**Tests.** `two_fast_clocks_among_three_running_voters_of_five_move_no_timestamp` and
`clocks_that_are_behind_the_log_move_no_timestamp_of_a_bare_majority`. For API keys:
`key_change_waits_until_a_leader_with_a_fast_clock_has_sampled_a_majority`.

**Cost.** That limit. There is no cost in speed.
