# A replay created segments faster than they merged

**Found by** an independent model tester of the operator's tools, as a lead.

**Symptom.** A follower that replayed 48,000 one-document additions reached 2,428 segments, and still had 1,387 when it
got its lease. Every task copies the segment list, and every search reads each segment.

**Cause.** Small merges run on one low-priority thread, and nothing slowed the applier.

**Resources.** A small segment is on the heap or in a shared pack of 4 MiB, so it has no mapping or descriptor of its own.
During a replay of 64,000 additions, the process had at most 1,251 mappings and 69 descriptors, against 1,129 and 28 on the
leader. Its index took at most 63 MB of disk, against 45 MB. None of these followed the segment count.

**Fix.** Before a batch that the log has finished, the applier waits up to 1 s while a small merge runs and over 256
segments of an index await one. Unfinished batches never wait. In samples every 2 s on a loaded machine, the peak was
1,390 segments before, and 433 and 1,112 in two runs after. The second had three times as many runnable threads as
cores. Its excess was probably the inputs of large merges, which get only spare CPU time, but that was not traced.

**Test.** `a_replay_waits_for_a_running_merge_of_many_small_segments`.

**Cost and limit.** A replay can wait for merges. It does not wait for a large one, which may take minutes or be deferred,
so the total number of segments has no fixed bound.
