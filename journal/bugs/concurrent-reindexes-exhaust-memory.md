# Concurrent settings changes exhausted the memory of every replica

**Found** by an independent model tester of the limits. One change of `searchableAttributes`, sent to 26 indexes of 700,000 documents at
once, took the heap past 4 GiB. Every replica prepares the same tasks, so all of them would end together.

**Cause.** The engine serialized preparations by the size of their payload, and that of a settings change is small. Its reservation from
the memory budget never waits. The leader serialized only the writes of one index.

**Fix.** [The leader admits](../preparation-admission.md) preparations by their input, which for a reindex is its index. The engine also
runs one large reindex at a time. The tester's run then peaked at 616 MiB.

**Tests.** `replicas_apply_a_bulk_reindex_before_they_prepare_the_next` in the simulator, and
`only_a_reindex_has_its_index_as_input_and_one_runs_at_a_time` on the engine.

**Cost.** The last of many reindexes is acknowledged after all the others. The first is acknowledged sooner.
