# A hung voter made an idle spare's CSV writes get 409

**Found by** an independent model tester of spares.

**How it showed.** One follower of three was paused. A CSV price change went to an idle spare, and 50 ms later a change of the same id
to the leader. 12 of 40 such writes got 409 `write_overtaken`.

**Cause.** A spare fetches the primary key before a CSV write takes its position. It asked a random member first, and the next one only
after 100 ms.

**Fix.** It asks the leader first, which has just answered its read barrier. Taking the position before the lookup was rejected: a slow
lookup would then delay every write to the index.

**Test.** `the_leader_is_asked_before_any_member_that_may_hang`. On real processes the result depends on the scheduler, so that run is no test.
