# A change of the voters reordered conflicting writes

**Found** by an independent tester with a history checker. While a follower rejoined with an empty disk,
price changes got the uids 173, 174, 175, 168, 169 in order of arrival, in 5 of 5 rounds.

**Cause.** A new membership epoch fences each `RegisterTask` whose payload was stored in the old one, and
the leader proposes it again. A successor that was stored in the new epoch, or had no payload, was not
fenced with it. `preceding_request_id` covered only predecessors in the logged queue.

**Fix.** A write follows an unapplied proposal on its index only if both payloads have the same epoch, so
that either both are fenced or the first is not. Only the leader changes, so no cluster version is needed.
It no longer sets `preceding_request_id`, which also fenced writes of other indexes whose successors could
then pass them.

**Tried.** A fence in the state machine for every predecessor was not built. It needs a new cluster version.

**Test.** `writes_keep_their_order_while_the_voters_change` in the simulator, and
`a_write_follows_a_proposal_only_if_a_change_of_the_voters_fences_both`.

**Cost.** A write without a payload, such as a swap, waits one Raft round for the writes before it on its
indexes. Not measured.
