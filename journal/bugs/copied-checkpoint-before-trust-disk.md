# A voter replaces the only checkpoint that continues its log

**Found by** an independent model tester of the fixes to the operator's tools.

**How it shows.** Voter C is below the retention floor. B starts from an old image and, without a leader, copies the
snapshot of the intact voter A. A fails, C returns and B gets `trust-disk`. No node becomes fresh, new tasks stay
`processing`, and searches are stale and lack documents of the surviving log. Restarts do not help. The sequence is
outside the fault model, and 0.2.0 hangs too.

**Cause.** The snapshot replaces B's own checkpoint. The new leader lacks its batches, so B needs
`Restore::FromSnapshot`, and no member has a checkpoint between the floor and the end of the log.

**Fix.** Before a replica installs a checkpoint that is ahead of its log, it records its own in
`indexes/fallback-checkpoint`, which keeps those files. If the log or the leader then rejects the copy, the replica
installs the fallback before it asks any peer. It deletes the fallback once the log confirms the published version, or
can no longer continue the fallback. Without a leader, a voter does not delete its index to make room for a copy.

**Rejected.** Copying no snapshot before the disk is trusted. After an ordinary reboot without a leader, a lagging voter
would stay behind, which extends [the related bug](voter-ignores-read-replica-checkpoint.md) to every source.

**Tests.** `trusted_voter_recovers_after_it_has_copied_a_lost_checkpoint`, `fallback_checkpoint_survives_a_restart`.

**Cost.** The old files, which the transfer needs space for anyway, stay until one checkpoint interval after the log has
caught up. Without a leader, a voter that lacks space for both copies forwards its searches and does not catch up.
