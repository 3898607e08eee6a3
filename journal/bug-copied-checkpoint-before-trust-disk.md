# A voter replaces the only checkpoint that continues its log (open)

**Found by** an independent model tester of the fixes to the operator's tools.

**How it shows.** Voter C is below the retention floor. B starts from an old image and, without a leader, copies the
snapshot of the intact voter A. A fails, C returns and B gets `trust-disk`. No node becomes fresh, new tasks stay
`processing`, and searches are stale and lack documents of the surviving log. Restarts do not help. The sequence is
outside the fault model, and 0.2.0 hangs too.

**Cause.** The snapshot replaces B's own checkpoint. The new leader lacks its batches, so B needs
`Restore::FromSnapshot`, and no member has a checkpoint between the floor and the end of the log.

**Options, assessed from the code and not built.**

- Copy no snapshot before the disk is trusted. After an ordinary reboot without a leader, a lagging voter would then
  stay behind, which extends [the related bug](bug-voter-ignores-read-replica-checkpoint.md) to every source.
- Keep the last verified checkpoint on disk until the log confirms the copied one, and return to it otherwise. This
  should fix both bugs, but changes snapshot installation, file deletion and startup.

**Test, expected to fail.** `trusted_voter_recovers_after_it_has_copied_a_lost_checkpoint`.
