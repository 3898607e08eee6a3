# A restart during a slow or crashing batch stopped all searches

**Found by** an independent model tester of the core. Release 0.2.0 has it.

**Symptom.** After a task had crashed every replica, each search waited 5 s and got 503 `replica_unavailable` until
`fail-task`, while `/health/fresh` was 200. Killing all nodes during an ordinary feed did the same for the 28 s of its batch.

**Cause.** A fresh answer needs an observed staleness bound. After a restart, every observation includes the unfinished
task. The lease then counted as held for a moment, and the leader kept naming its holder, so no read fell back to a stale
answer.

**Fix.** 2 s after the first grant, such a lease is `StaleOnly`. The node fails `/health/fresh`, tries the other
holders, and then answers stale. From cluster version 3 it also gives that reason when it declines a forwarded read,
so the sender does not wait for it. Which answers are fresh is unchanged, so P5 is unaffected.

**Rejected.** A fresh answer would satisfy P5, but its `stalenessMs` would depend on wall clocks.

**Test.** `searches_continue_after_a_power_loss_during_a_slow_batch`.

**Cost.** In that state each search first asks the other holders. Reads that refuse stale answers still get 503.

## The only holder waits for a confirmation

**Found by** a model tester's check of a recorded history: a lagging node refused 11 reads just after another had stopped.

**Cause.** The logs fit this sequence. No second replica had the newest batch of the only holder, which therefore
declined forwarded reads. Two declines made the sender refuse, although probes showed that the holder was alive.

**Fix.** The read waits for such a holder, and is answered stale if it still has no fresh answer after 5 s.

**Test.** `searches_continue_while_one_of_three_replicas_is_down_and_another_lags`.
