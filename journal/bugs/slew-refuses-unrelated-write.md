# The start of a clock slew refused writes without a conflict

**Found by** an independent model tester of the write order. Release 60ca6d0 did not have the bug.

**How it showed.** A slew of the leader's clock by 50 ms at 4% gave 503 to up to 3 writes with unique ids.

**Cause.** A write is [withdrawn](clock-rate-reorders-queue.md) if a clock sample refutes its arrival stamp before
it is confirmed.

**Fix.** If the write was unlisted and had one attempt, its node submits it again, with the same request id and strict
bounds of the same arrival. The inversion check then decides.

**Test.** `new_drift_refuses_no_unlisted_write`.

**Cost.** Two more round trips for such a write.

**Open.** A listed write is still refused, because a closed request is never registered. So is one with a reservation or
several attempts, of which a delayed one could restore the refuted position. The expected failure is
`new_drift_refuses_no_listed_write`.

**Failed attempt.** After the closing of a listed write, its node submitted it under a new request id, like a lost
reservation. The simulator refused that at once: a closed write is never registered unless it was a reservation, and
a client that watches `writeQueue` may rely on it. The attempt was reverted. Keeping the listing with a new stamp is not
safe either, since the refuted stamp has already decided the write's logged position, its `first_unchecked_uid` and the
inversion checks of other writes.
