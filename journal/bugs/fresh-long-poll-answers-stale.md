# A long poll with `Lockstep-Read: fresh` answered stale

**Found by** a model that read `get_changes`.

**Cause.** The request refused a stale state only at its start. If the majority was lost while it waited, it got 200 with `Lockstep-Stale: true`.

**Fix.** The same check runs before the response.

**Test.** `long_poll_that_must_be_fresh_is_refused_once_the_majority_is_lost`.
