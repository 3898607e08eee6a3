# A cursor of `/changes` continued after a fork (partly open)

**Found by** the model that built the change log, which [called it a limit](../change-log.md#a-cursor-from-before-a-fork).

**How it showed.** A consumer gets a cursor, and then fetches a newer document. A fork loses that document's task. The cursor names a batch
that both histories have, so the consumer keeps the lost document.

**Fix.** Within the tolerated faults no history forks unless an operator allows it, by `trust-disk` or `--unverified-quorum-timeout-ms`.
Both now skip 2^32 terms, so the term divided by that is an epoch which every node reads from its log. The cursor's hash covers it. That
needs no log entry and no new cursor format.

**Open.** Old images of every voter, or of a former membership, fork without either. The cluster then has the same disks and the same cursor as
after a power loss. A 410 after every power loss would make each consumer read 60 million documents again for an ordinary fault. A mark in
each response with documents would protect only the consumers that pass it back. Neither was built.

**Tests.** `cursor_from_before_trusted_disks_gets_410` and `cursor_from_before_a_quorum_timeout_gets_410`.
`cursor_from_before_images_of_every_voter_gets_410` is expected to fail.

**Cost.** Consumers start again after `trust-disk`, also if the disks were intact.
