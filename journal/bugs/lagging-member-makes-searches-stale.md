# A lagging member made slow searches stale

**Found by.** An independent model tester of shards. The relayed answer was a lead from reading the code.

**How it showed.** While one of three members caught up, each search of over 0.5 s showed a deleted part or
got 503. A node with `--stale-reads refuse` and no lease passed on such an answer of a lease holder.

**Cause.** A call took a stale offer 0.5 s after its start, although current members were still computing, or
had only declined as overloaded. A forwarded read did not carry the sender's flag.

**Fix.** A stale offer is taken only when every other member has declined, or none has answered a poll for
1 s. A working member answers one every 250 ms. If a member with the version is overloaded, the read gets 429,
as it does without shards. A node that refuses stale reads forwards them with `Lockstep-Read: fresh`.

**Tests.** `shard_reads::lagging_member_answers_only_if_the_others_are_silent` in the simulator, and
`shard_reads::node_that_refuses_stale_reads_relays_no_stale_answer` on processes.

**Cost.** If the only reachable member of a shard lags, and the others drop packets, the stale answer takes 1 s
instead of 0.5 s. Other reads are unchanged.
