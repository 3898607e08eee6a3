# The write queue

[leader-time.md](leader-time.md) has the present rules of arrival, confirmation and listing.

## Problem

A large write is prepared before it gets a uid ([preparation.md](preparation.md)), so a price change
that was sent a second after a feed's upload had ended got the lower uid, and the feed reverted it.
A write that had timed out on a paused node did the same when the node resumed: 8 of 8 times behind
HAProxy.

## Order

| Option | Result |
| --- | --- |
| Let the later write pass, and have the feed skip its fields | Nothing waits, but the state is no longer a replay in uid order. Not built |
| Each waiting write carries its predecessors' ids | A model showed a deadlock after a leader change, which a timeout then resolves in the wrong order. Not built |
| A queue in the log (chosen) | One more entry for a prepared or waiting write, appended while its payload is stored |

One task on the leader owns the queue and appends every entry of every write, so the log has them in
the order of its decisions and none waits for another's commit. The same task groups tasks into
batches. Three choices inside it:

- **Small writes to one index are not compared.** They wait for each other's payload fsync, which
  overlaps their own. Listing each write that meets a listed one would sustain itself above about 500
  writes a second, because every listed write lives for a Raft round.
- **Ids are read lazily**, on the leader, once a second write meets a slow one. Reading them for every
  feed would move the same wait to an earlier moment and cost a parse of each feed. Those of a large
  write now [come from its upload](upload-ids.md), which is parsed anyway.
- **Waiters are released together.** Registering each only after its predecessor is applied would
  limit a busy id to one write for each Raft round, and the queue would never drain above that rate.
  So a `RegisterTask` names the last queued write in flight, and is fenced while that is still queued.

Wrong guesses about that fence. The first version compared membership epochs, and missed an entry
that Raft refuses while accepting the next. The second was broken by the exhaustive model in 18 steps:
a closed write is submitted again and proposed behind its own `QueueWrite`; both entries are
rejected, so it is not in the queue, and the write that names it passes a fenced predecessor. A
write is now proposed only once its `QueueWrite` is applied. The model has 2,870 states, and each of
its five rules has a counterexample.

The submitter polls every 250 ms instead of holding one long call. That one mechanism is the
resubmission after a leader change, the proof that the submitter lives, and the reason why waiting
does not count against the write timeout.

A fault run on an overloaded machine never recovered. Clients timed out and retried, each retry took
another entry, and each new leader stored all 1,024 payloads at once, so that all timed out: 15,000
orphan files for 747 tasks. A pass over the queue was also quadratic. A retry now joins the entry of
its key, and listed writes are stored 32 at a time, oldest first.

## Abandoned writes

| Signal | Covers |
| --- | --- |
| A timer gap over 2 s, against the request's arrival time from `TCP_INFO` | A paused process, including its accept backlog |
| The same, with 100 ms added | A paused machine, whose packets arrive after it resumes |
| The socket's TCP state, and hyper dropping the request | A client that closed |
| A stamp on the leader's boot clock, from the clock samples | A paused leader, and a message that the network held |

The history checker then found a write that was registered after its client had closed: its node's
outbound links were blocked for 3.4 s, and most likely the attempt that arrived was a later one with a
fresh stamp. The stamp is now that of the term's first attempt, and a first attempt that took over
500 ms must be repeated, so that the submitter looks at its client again. An attempt without a stamp
used to pass unchecked, and is now repeated until its node has a sample of the leader's clock.

Refusing every write for a second or two after a pause was the first design. It needs no system call,
but refuses writes that were sent after the pause, and any fixed time is too short for a large backlog.

A node cannot know that no earlier request with the client's key is in a log that it cannot reach.
Looking in its own log would answer the common case and be wrong on a third node, so a keyed write
never gets `no_quorum`.

## Timestamps

The state machine only raises timestamps, so one write under a clock that was a day fast moved all
later ones. Bounding each step would have been wrong after a real idle day. The leader now uses its own
clock while it is within a second of the voters' median, and the median otherwise.

## Bursts

9,000 tiny tasks on 3,000 indexes delayed a price change by 30-50 s. The interval between batches now
grows by 1 ms for each unfinished batch, and acknowledgements wait up to 50 ms while the leader has over
128 tasks to apply. With the engine's cheaper batches, the delay was 103 ms on a loaded machine; the
share of each change was not measured. A 429 was rejected, because the burst cannot be told from the
price change.

## A write in transit outlived its client

On separate hosts at `ca6c7e0`, one follower's outgoing packets had 300-500 ms of delay and 5% loss for
18 s. Three writes to it had no idempotency key, timed out after 3 s, and were registered behind a
conflicting write that a healthy node had acknowledged in 12-14 ms. Times are seconds from the close;
the registration times come from the cluster's clock, which was about 30 ms ahead of the client's.

| Abandoned write | Conflicting write | That one was sent | The abandoned one was registered |
| --- | --- | --- | --- |
| Task 7867, a price update | Task 7818, a deletion | 0.31 | 0.95 |
| Task 8402, a price update | Task 8367, a replacement | 0.31 | 0.46 |
| Task 8415, a replacement | Task 8405, a replacement | 0.26 | 0.43 |

The likely cause comes from reading the code, not from a trace of its messages. The submitter checks
its client's connection before it sends an attempt, and the leader cannot see a close after that. The
leader accepts a first attempt for 500 ms, and a repeated one until 2 s after the first. A new term
restarts those 2 s, and the leadership moved while the last two writes were pending. The checker allows
250 ms.

| Option | Effect |
| --- | --- |
| Lower both limits | Narrows the window, and refuses more writes on slow links |
| Confirm after positioning: a late attempt first takes its position in the queue, where it blocks conflicting writes. The submitter then checks the connection again, and confirms or withdraws it | Closes the window for every attempt that is confirmed, because a write sent after a later close queues behind it. It costs those attempts a round trip, and a slow submitter then delays conflicting writes |

The second option is built, for every attempt that arrives over 200 ms after the term's first one was
sent. It replaces the rule that a late first attempt is repeated. Confirming every write would remove
the last 200 ms, but add a log entry and a round trip to each acknowledgement. The need for a
confirmation is not in the log, and the first version let a new leader register such a write without
one. The submitter now remembers its confirmation, and a new leader requires it of every queued write.

The delay was first measured from the term's first attempt. A request that had waited through an
election, or in a slow upload, then looked young, although its client's timeout could end during the
transit. The age now counts from the request's arrival. What remains is a client that gives up within
200 ms, and a close that the network delivers after the client's next write has reached another node.
Confirming every write would remove the first. Nothing on the server removes the second, since the node
cannot tell that client from one that still waits. `versionAttribute` covers both.

The exhaustive model has this step: its first client may give up while an attempt is in transit. Each
of the four rules of the confirmation has a counterexample.
