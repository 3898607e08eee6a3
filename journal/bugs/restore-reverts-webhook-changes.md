# A restore reverted the webhook changes since the generation

**Found.** An independent model tester of the backup commands created, changed and deleted a webhook after a generation.
After the restore, the deleted one was called again.

**Cause.** A webhook change is a log entry but no task, and the archive had only tasks, keys and members.

**Fix.** Each archive page has the definitions, and `owner` stores the newest. That also covers their encryption under a
new master key. The rest of the replicated state is either archived or comes from the leader's flags.
`--separate-cluster` leaves the webhooks out, because a test copy called the production receivers with their
credentials.

**Test.** `restore_has_the_newest_webhooks_and_a_separate_copy_has_none`.

**Cost.** Each page and each write of `owner` carries the webhooks, which are at most 20 of 32 KiB.
