# `trust-disk` judged a fork by the image that it was asked to trust

**Found by.** An independent model tester of the fix in [fork-empties-other-shards.md](fork-empties-other-shards.md).

**How it showed.** The image predated shard 1, or the upgrade to cluster version 5. `trust-disk` succeeded, another voter's log
won, and every member of the shard waited forever for a snapshot.

**Cause.** The check took the shards, members, floors and cluster version from the image's task state. It also compared log
indexes without terms, so a deposed leader's uncommitted entries stood for the members' tasks. It ignored a spare that held the shard
only in the lost history.

**Fix.** The running voter with the newest log, by term and index, makes the check. It applies its whole log to a copy of its task
state, because a restarted voter applies only what it knows to be committed. An unfinished batch counts if that log has the
entry that started it, with the same term. A spare whose assignment that log lacks is a reason to refuse, and never a usable copy.
It still erases its index after a fork, but `forked-<time>/` keeps links to those files.

**Not covered.** With more running voters than a majority, an older log than the newest can win an election.

**Tests.** `image_from_before_a_shard_is_checked_against_the_newest_log`, `uncommitted_entries_of_an_image_confirm_no_checkpoint`
and `shard_survives_random_forks` in `shard_copies`. No test has a spare.

**Cost.** `trust-disk` waits up to 2 s for silent members also without shards, and again on the voter with the newest log.
With shards, that voter copies its task state once.
