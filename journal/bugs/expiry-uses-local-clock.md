# One wrong clock decided when keys and tokens expire

**Found by.** An independent model tester of the operator's tools.

**How it showed.** A follower whose clock was a day fast refused a valid tenant token. A day slow, it
accepted one that had expired an hour before.

**Cause.** The HTTP layer read the local wall clock.

**Fix.** Expiry, the check of a new key's `expiresAt`, and the age of queued writes use the median of the
voters' clocks. A starting node uses its own clock until it has sampled the others.

**Test.** `one_wrong_clock_of_three_does_not_move_expiry`.

**Cost.** Not measured: a lock and a sort of the samples for each check of a credential that expires.
