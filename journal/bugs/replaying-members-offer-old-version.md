# Replaying members of a shard showed a deleted part

**Found by** an independent model tester of the fix in [replaying-nodes-answer-for-each-other.md](replaying-nodes-answer-for-each-other.md).

**How it showed.** All nodes of two shards restarted after a deletion had succeeded. Searches showed the part, marked stale.

**Cause.** A member that lacks the version of a read offers its own. It did so during its replay too, and the receiver took that offer
because all members were behind.

**Fix.** The offer says whether the member is replaying, and the receiver never takes such an offer. A plain refusal was rejected
on paper, because the read would get 503 at once instead of waiting for `minTaskTimeoutMs`.

The tester also doubted that an overloaded member has the version of the read. It has: a member checks the version before its queue.

**Test.** `shard_reads::members_that_replay_their_log_give_no_stale_answer` in the simulator.

**Cost.** While all members of a shard replay, its reads wait 0.5 s and then get 503. A receiver of 0.4.0 ignores the new field.
