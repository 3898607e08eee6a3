# A late deletion moved a dotted key to the end of its document

**Found by** the replay model of `tests/engine/equivalence.rs`, at seeds 1 and 31.

**Symptom.** With `versionAttribute`, `{"id": 1, "size.width": 2, "v": 6}` came back with `size.width` last after a deletion or a full feed at version 5, which should have changed nothing.

**Cause.** A late write removes the newer dotted keys and applies them again, because its object may absorb them. A deletion dropped their positions in between.

**Fix.** A deletion adds no object, so it leaves those keys alone. The code runs only from cluster version 3.

**Tests.** `floors::a_late_deletion_keeps_the_position_of_a_dotted_key` and `equivalence::state_depends_only_on_the_task_sequence`.

**Cost.** Not measured. The deletion does less work.

## The model

An independent tester found that, under cluster version 3, the versioned seeds of `equivalence.rs` copied the engine's documents and skipped the outcomes. `replay_model.rs` and `write_log.rs` now predict both, with the same seeds and workload. They keep every write, and replay those of an id in version order. `refusals.rs` decides [which refusals pass](refusals-outside-the-manual.md).

The first draft came from the manual alone. Its mismatches showed four rules that the manual lacked or misstated, and that it now has: changes while the setting is removed, rows that a feed leaves out, a filter with the version of a write, and writes below a filter's deletion.

The model takes these details from the engine, because the manual leaves them open:

- The order of the keys after a late `POST`.
- Whether two unversioned rows of one id share their `enqueuedAt`.
- Which documents a late feed covers for `maxDeletedFraction`, and that a superseded dotted key counts as indexed.
- That an unversioned write stays exempt from an earlier filter with a higher version, for as long as that filter matches.
- The open bug in [the filtered feed's floor](filtered-feed-floor.md). The model showed that it also drops a `PUT` between the two filters that arrives after both: `floors::a_late_update_applies_between_two_filters_that_arrived_in_reverse_order` is expected to fail.

| Mutation of the engine | First failing seed |
| --- | --- |
| An unversioned write takes a time 5 µs before its `enqueuedAt` | 2 |
| An unversioned write takes the stored version | 1 |
| The earlier of two equal versions wins | 1 |
| A late row skips newer filters | 5 |
| A late filter reads current values | 2 |
| A task fails if three rows of an id include an outdated one | 1 |
| Removing the setting restarts the versions | 44, beyond the default of 40 seeds. `floors.rs` has a directed test |
