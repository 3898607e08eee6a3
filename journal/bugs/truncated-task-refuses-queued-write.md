# A truncated task refused a queued write that it did not conflict with

**Found by** an independent model tester of clients' histories. Release 60ca6d0 did not have the bug.

**How it showed.** A price change waited behind a feed, while writes of other ids passed both. After a leader change,
or a 150 ms pause of its node, it got 503, "it reached the leader after a later write".

**Cause.** The inversion check lists the later tasks when a write gets its position, and compares them when it is
first. Retention had truncated them by then, and a truncated task counts as a conflict. A new leader also listed
the tasks that its predecessor had compared, and for a write over 30 s old, those of the 2 s before its arrival.

**Fix.** From cluster version 3, `QueueWrite` has `first_unchecked_uid`: the first task that may be later and not
compared, or no task for a write that is listed in order.

- The leader does not truncate that task while the write is queued, unless the retention budget requires it.
- A new leader skips the older tasks, if the submitter has confirmed the write and measures no clock drift.
- For any write that was listed in order, it skips the tasks that passed it, as it did once they were truncated.

**Rejected.** An earlier comparison does not cover a reservation, which has no ids yet, and its result is lost with
the leader. A pin for every queued write would retain payloads during each feed.

**Test.** `new_leader_refuses_no_queued_write_for_a_task_that_passed_it`,
`new_leader_refuses_no_old_queued_write_for_a_task_that_preceded_it` and
`delayed_write_in_the_queue_is_compared_with_a_later_task_after_checkpoints`.
`new_leader_refuses_a_queued_write_that_follows_a_truncated_later_write` now needs a budget of 0 to truncate its task.

**Cost.** Payloads stay on disk while a write that was listed out of order waits. Beyond the retention budget, or under
clock drift, a truncated task still counts as a conflict.

**Rolling restarts.** In 86 graceful restarts and 16 transfers at a load average near 100 on 32 cores, 3 of 21,421
write requests were refused. Each time, a conflicting write that was sent 23 to 165 ms later had been registered.

## Under clock drift

**Cause.** A new leader ignored `first_unchecked_uid` whenever the submitter measured a drift, even if the stamp behind
it had allowed for that drift.

**Fix.** The stamp has `is_listing_confirmed`: the submitter confirmed the write in the term of its first attempt, and no
sample had refuted its stamps. That leader would have compared the write with no older task, so its successor need not.
A retry that has joined the write never sets it.

**Test.** `new_leader_refuses_no_old_queued_write_for_an_earlier_task_under_drift`.

**Cost.** One more field in each attempt.

**Open.** `queued_write_is_not_refused_for_a_task_beyond_the_retention_budget` is expected to fail. The ids of a truncated
task are gone, so accepting the write could revert it, and a pin beyond the budget could fill every disk at once.
