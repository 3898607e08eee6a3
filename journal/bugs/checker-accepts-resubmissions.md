# The simulator accepted wrong resubmissions of closed writes

**Found by** an independent reviewer of the change that let the checker accept a closed reservation
under a new request id (seeds 2299 and 2667).

**Symptom and cause.** The check was less strict than the one that it replaced. It compared a
resubmitted write only with writes sent after its listing, so it missed one sent between its arrival
and its listing. It also accepted any closed entry under a new id, not only a reservation.

**Fix.** The checker records each write's arrival, and rejects a resubmission that follows a
conflicting write which arrived over 25 ms later. Only an entry that was listed without its payload
size may return. Both checks also apply if one state shows the closure and the registration.

**Limit.** The log does not show when a reservation receives its payload, so an entry that was listed
as a reservation counts as one until it is closed. Writes with an idempotency key are not checked,
since their clients repeat them.

**Tests.** Those in `tools/lockstep-sim/src/checker/order.rs` give the checker faulty histories. With a
deliberate fault that resubmits every write refused as closed, 3 of 60 seeds failed: two for the closed
write, and one for the reverted write.

**Cost.** None in the product.

## Second round

An independent model reviewer found two gaps: the limit above, and that arrival order was checked only for
resubmissions. The checker now records when a node has processed a body. A reservation that is closed after that
counts as the write, unless processing took 1 s, after which the node may have given it up. Every registration is
compared with the arrivals of all conflicting tasks, for a repeated write by its last attempt. Runs with clock
errors allow for the [known drift](clock-rate-reorders-queue.md).

This check found two bugs, in [the first leader](first-leader-reorders-writes.md) and in
[a rebooted one](write-older-than-leader-boot.md).
