# Each late row replayed every newer key of its object

**Found by** an independent model tester of `versionAttribute`.

**How it showed.** An export with one row for each part and store (`stock.s17`), each with its own version, took over ten times the CPU time when it was sorted by store instead of by version.

**Cause.** A late row undid and repeated all newer writes to its top-level name, and each of them scanned the [undo log](dotted-key-undo-log.md). The time was cubic in the number of keys.

**Open.** `a_late_row_does_not_replay_the_siblings_of_its_key` is expected to fail.
