# The simulator reported an inversion with a task that an operator had failed

**Found by.** The simulator's check of every registration against arrival order, in seeds 5506, 8174 and 8300 of 0 to 9,999.

**How it showed.** "R3: write 116 follows the conflicting write 119, which arrived later".

**Cause.** The checker was wrong. In each seed, `fail-task` had failed the later write's task before the earlier write
was registered. Such a task changes no document, so the leader rightly finds nothing to revert, as for a canceled task.
The checker knew only of cancelations. Clock drift was a wrong guess: none of the three runs has a clock error.

**Fix.** The checker counts such an inversion instead of failing. With only that change, each of the three seeds passes
and counts exactly one.

**Test.** `delayed_write_follows_a_later_one_only_after_an_operator_has_failed_it`, which also requires the refusal
while the later task can still take effect. It replaces `writes_are_registered_in_arrival_order_under_random_faults`,
which depended on the seeds.

**Cost.** None.
