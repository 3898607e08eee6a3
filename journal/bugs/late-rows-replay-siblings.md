# Each late row replayed every newer key of its object

**Found by** an independent model tester of `versionAttribute`.

**How it showed.** An export with one row for each part and store (`stock.s17`), each with its own version, took over ten times the CPU time when it was sorted by store instead of by version.

**Cause.** A late row undid and repeated all newer writes to its top-level name, and each of them scanned the [undo log](../dotted-key-undo-log.md). The time was cubic in the number of keys.

**Fix.** If an update and all logged writes lead into one object, the writes of different members commute. `select_replayed_members` replays only the members of the row, and that of the newest write, which restores the version of the field.

**Test.** `a_late_row_does_not_replay_the_siblings_of_its_key`.

**Limit.** A late `POST` or deletion, or an object with a top-level dotted key beside it, still replays all newer keys.

**Cost.** The effect on other writes was not measured. The same commit changes the stamp format of cluster version 3.
