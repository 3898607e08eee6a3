# A new leader reordered writes that had waited for seconds

**Found by.** The simulator, with seeds 3030, 3035 and 3460 of 500.

**How it showed.** A write passed a conflicting one that had arrived 115-260 ms earlier. Both had
waited in the queue for 9-14 s.

**Cause.** Since [writes pass later ones in the queue](rolling-restart-refuses-writes.md), a new
leader sorts them by the age that each submitter reports. The rates of their clocks may differ by
10%, which over ten seconds exceeds the distance between the writes. The cause was inferred from the
code, and not traced.

**Fix.** A write that is over 1 s old passes one from another node only if it is earlier by more
than that drift.

**Test.** The three seeds, in `failed-seeds.txt`.

**Cost.** Such a write is refused instead if it may revert the other.

## Second round

Ten of seeds 0 to 9,999 still failed the check. One was a [rejected append](rejected-append-reorders-writes.md).

**Cause.** A trace of the other nine showed a new write passing a listed one, because its estimated arrival
was 1-31 ms earlier. The estimate extrapolates a clock sample that is up to 1 s old, so a drift of 4% moves it
by up to 40 ms, however young the write is. Directed scenarios showed the same after a leader change, and for a
feed that was submitted again after its reservation had been closed.

**Fix.** Each attempt also has strict bounds, from the sample's round trip and a drift of 10%, without wall
clocks. Each later attempt narrows them. A write passes a listed write of another process only if its strict
upper bound precedes the listing. A new leader takes the listed write's strict lower bound for that time. A
write that has lost its reservation is compared with later tasks by strict bounds.

**Rejected.** Strict bounds for every comparison would refuse a write that follows an acknowledged one through
another node within 100 ms, on correct clocks. So drift still shifts the order of two writes that are both
neither acknowledged nor listed, by the drift over their age plus 1 s.

**Test.** The scenarios in `queue_order.rs`, which failed before the fix, and
`queued_writes_keep_their_order_under_clock_errors`.

**Cost.** A few bytes in each attempt. A delayed write is refused, instead of passing a conflicting listed one,
if it is earlier by less than about a tenth of its delay, or a fifth after a leader change.

## Third round

An independent model tester of write histories found that the first fix refused writes on correct clocks: price
changes that were 100 ms apart waited 1.8 s for an election, and could not pass each other. That margin now
applies only for 30 s after two clock samples of a submitter have shown a drift above 0.2%. Test:
`writes_of_two_nodes_keep_their_order_through_a_long_election`.

## Fourth round

**Cause.** Drift still swapped writes that were neither acknowledged nor listed. Their arrival was converted to the
leader's clock at equal rates, over their age and that of the last sample.

**Fix.** A node keeps 30 s of samples of each voter (`clock/drift.rs`), and takes strict bounds from those nearest to
the arrival. While they show a drift from the leader, the leader uses only strict bounds. A write's first attempt runs
beside a new sample, unless one is at most 20 ms older than the write. If that sample reveals a drift, the write is
withdrawn instead of confirmed. Under a known drift the sample comes first, which keeps the bounds narrow.

**Failed attempts.** Waiting a full second for the sample let the writes of a node with a round trip of 1.5 s expire, so
the confirmation waits at most 100 ms. Four of 3,000 seeds then showed writes that were older than their node's first
sample of the leader, after a restart of either. Such a write now assumes a drift if the wall clocks differ by over
10 ms plus the round trip.

**Test.** `unlisted_writes_keep_their_order_under_clock_drift`, `drift_that_begins_during_a_partition_hides_no_later_write`,
`drift_before_the_first_clock_sample_hides_no_later_write` and `steady_drift_refuses_no_consecutive_writes`.

**Cost.** Up to 50 more small messages a second from each node that receives writes. Under drift, one more round trip
for a write, and 503 for the writes that are on their way when it is detected.
