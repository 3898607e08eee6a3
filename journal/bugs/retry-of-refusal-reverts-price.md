# The retry of an overtaken write reverted the later price

**Found by** a model that read the manual: it called the Go SDK's retry of every 503 safe, and told users to retry an overtaken
write only if it is still current.

**How it showed.** A price change waits in a paused node, and a later one goes through another node. The first gets 503 `no_quorum`.
A client that repeats it, as that SDK does, makes the old price final. A write with an `Idempotency-Key` got 500 with the advice to
retry, which `lockstep import` followed.

**Cause.** Refusals that exist to keep the order shared their status with those that only ask for another attempt.

**Fix.** A write that loses its position gets 409 `write_overtaken`: after a conflicting later task, a pause of over 2 s, or a silent or
slow node. With a key, it gets 500 only while another attempt with that key may be pending. Below cluster version 5 the leader still
answers `no_quorum`, because release 0.4.0 cannot decode the new code. A refusal for a stopped clock stays 503: it says nothing of
any other write.

A paused write could get 409 only if its index has a later task. On a busy index that is always so, and it needs the leader, so it
was not built.

**Test.** `retry_rule_of_an_sdk_reverts_no_later_price`, with pauses of 0.3 s and 2.5 s.

**Cost.** A client sees an error where a retry was often harmless. That includes the writes that arrive within 100 ms after a long pause.

## Open: a node without a leader

An independent model tester of this fix cut off a follower. Its write waited 4 s for a leader and got 503 `no_quorum`, while the majority
registered a later price. The retry reverted that price.

That node cannot know whether there is a later write. Refusing at once does not help, because the SDK waits a second before each retry. Only a 4xx
for every refusal without a majority would, which would end the automatic retry of all writes in each lost election, and change the promised 503. That
is a trade-off, and it was not built. `retry_of_no_quorum_reverts_no_later_price` is expected to fail.

Remembering a hash of each refused write, with its arrival, would catch only a retry that returns to the same node. A load balancer sends it to another, which has
heard nothing from the first. There it has the bytes of a new write of the old price, which must be accepted.

The same tester found that a dump import ended at a 409 after a pause, although it was the only writer. It now repeats such a write if no other
client has a task on that index. The first version of that retried at once, and spent all attempts within the 100 ms after the pause. It now waits 200 ms.
