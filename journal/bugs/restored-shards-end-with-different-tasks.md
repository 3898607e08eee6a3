# Restores that succeeded gave a shard that never started

**Found.** An independent model tester of the backup commands, in two ways. A payload of shard 1 was damaged: the voter
succeeded, and the member's advice left it behind the voter's floor. A generation was taken under load: the voter printed
no `--until-task`, and a later generation put the member ahead of the voter's log.

**Cause.** Since each shard replays the archive itself, all must end with the same batch, and nothing ensured that. The
voter read only its own payloads, and the end depended on whether a decided batch had finished.

**Fix.** With shards, a restore ends with a decided batch, and every shard applies it. The voter always prints that
task, and verifies the payloads of the other shards. The advice after damage names every shard. Each command writes its
last task to the backup's record `last-restore`, and one without `--until-task` is refused if the shards before it have
ended elsewhere (`restore_end.rs`).

**Rejected.** Requiring `--until-task` on every member needs no record, but breaks the released procedure for a backup
that does not change. Adopting the recorded task would let an old test restore discard newer tasks silently. The lock of
a running `backup` does not reveal a periodic one.

**Tests.** `restore_is_refused_if_the_backup_has_grown_since_that_of_another_shard`,
`voter_refuses_a_damaged_payload_of_another_shard`.

**Cost.** The voter reads the payloads of all shards, as release 0.4.0 did. A restore that cannot write the backup, or
that reads another copy of it, leaves no record for the next. Only the printed flag then makes the ends equal. Different
values of `--until-task` are not compared, because a stale record would then refuse a correct command for good.
