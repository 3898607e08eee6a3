# Deterministic simulation and protocol models

## Problem

The promises must hold under combinations of faults that a real-process test reaches a few times an
hour and cannot repeat. The simulator runs the production cluster, payload and task code, with
openraft and redb, for about 30 simulated seconds in 0.3 s of CPU time.

## Design

| Option | Verdict |
| --- | --- |
| madsim | Not tried: it replaces tokio in every dependency |
| turmoil | Not tried: it simulates byte streams, so it cannot duplicate or reorder messages, and its hosts cannot crash inside a blocking job |
| One tokio runtime for all nodes | Cannot drop or pause the tasks of one node |
| One paused tokio runtime for each process, stepped 5 ms at a time | Chosen. This is turmoil's scheduling in about 200 lines. A pause omits steps, and a crash drops the runtime |

- A crash can be scheduled for any disk operation. The disk image is captured there, and whatever
  the process writes, sends or answers in the rest of its step is discarded.
- Each seed enables a random subset of the faults and draws its own limits and timeouts, so that no
  fault always masks another.
- Searches are not sampled. After every step the checker evaluates what each node would answer, a
  paused node included.
- Durability is checked on the disks, not through its consequences. A missing payload fsync fails at
  the first write, without waiting for a power loss at the right moment.
- The index engine is a model with one record for each task. So I14 is checked only as far as the
  cluster decides it; the engine's own property tests cover the rest.

Reproducibility failed twice. tokio wakes watch receivers in an order drawn from its own generator,
which only an unstable API seeds (hence `.cargo/config.toml`); that was found by reading. Then seeds
repeated exactly one at a time but not in parallel: tokio drops tasks in an order that depends on
process-wide task ids, and their destructors woke other hosts and drew random numbers.

### Limits of the fault model

- At most a minority has lost data at once. A host that ever lost data is excused from the durability
  checks for the rest of its run.
- In half of the runs any minority may be rolled back at once, and a majority plus one is never a
  quorum. In the others it is one after 1 s, and one disk is rolled back at a time
  ([disk-trust.md](disk-trust.md)).
- No file is corrupted before the cluster forms. Such a founder refuses to confirm that it is empty,
  and waits for an operator (seed 1887).
- After a restart, the staleness of a task from before the restart comes from the wall clock until
  the node has caught up once. That case is not checked in runs with wall clock errors.
- A failed fsync keeps its pages dirty, which Linux does not guarantee.
- The TCP transport, the HTTP layer, read forwarding and backups are not simulated.
- A seed reproduces a run only on the commit that produced it. The list of failed seeds is therefore
  extra coverage, not a set of regression tests.

## Bugs found

| Seeds | Symptom | Cause and fix |
| --- | --- | --- |
| 10665 | Committed entries lost | openraft goes from four voters to three without a joint configuration, and two of the three committed entries. One of them was rolled back and surveyed the other two of the old four, which counted as enough. A survey now needs answers from more than half of the voters |
| 708 | An acknowledged write lost | The same cause with two voters, which that fix had exempted: one of them and a promoted learner were a majority of three. Among at most two voters, a survey now needs every learner too |
| 664, 2819 | A wrong digest was logged | After `FailTask`, a replica compared only its oldest unfinished batch with the new revision. It applied later batches on the outdated version and reported them under the new revision. It now checks its newest batch, and applies nothing until it has restored |
| 20118 and 42 more in 2,000 | A key change was acknowledged while a fresh node lacked it | Only current members were asked, and a member that had just been removed still held its lease. The wait now lasts one lease period past a membership change |
| 2, 21, 83 and more | `stalenessMs` up to 4% too low | The bound by process uptime had no margin for clock drift |
| 123, 1518, 2234 | Staged files never deleted | A restarted origin copied its lost upload from itself ([payload-store.md](payload-store.md)) |
| 40189 | An applier stopped at a batch that had never failed | Three power losses each kept the unsynced record of an attempt and lost the record of its success. The record is now synced after a repeated attempt |
| 4896 | Committed entries lost | Two rolled-back nodes accepted each other's answers, although the documents promised detection whenever three peers answer. A peer below its own floor is now no witness ([disk-loss.md](disk-loss.md)) |
| 11899 | No leader although a majority was connected | A restarted voter's vote floor stayed at the uncommitted tail of a peer that it could reach but that could never win. The liveness check first exempted this state. The voter now copies the tail, and the exemption is gone |
| 3000870 | A replica applied nothing for 90 s | It was copying an upload when the origin was paused, and held the payload's lock through three chunk timeouts while the leader had the payload. The lock is now released after 3 s without progress |
| 11216, 17264 | No write although four of five nodes were healthy | A leader with a full disk that reached two followers had a Raft majority and no payload majority, and never stepped down. It now hands over leadership |

Seeds 11899, 11216 and 17264 appeared only after a phase was added in which a minority stays impaired and the rest
must make progress. Healing every fault at once had hidden them.

The simulator was wrong once (5133, 6086): healing ended a pause early but advanced the node's timers
by the whole planned pause, so a key change stopped waiting for leases after 0.2 s of real time.

The checker was wrong five times: an added host's clock started at zero; a restart within one step
was missed (752, 985); a step could end between applying a digest and comparing it (699); a batch
below the floor has no digest to compare with (3154); and an unsynced write undid a bit flip (437).

## Three failures without a known cause

A binary that was not kept failed seeds 701917 and 702308 (I15) and 710682 (staleness). They pass on
each of 17 commits from the period of that run, although the same builds reproduce seeds 664, 2819
and 10665, so that binary probably had uncommitted changes. Fresh seeds found neither symptom:

| Build | Seeds | Failures |
| --- | --- | --- |
| Before pipelining and the payload journal | About 8,900 | 0 |
| With pipelining; frequent divergences, rollbacks, pauses and partitions in every run | 2,500 | 0 |
| The same; five voters with frequent rollbacks, crashes and partitions | 2,500 | 0 |
| With the journal, before the fix of seed 3000870 | Over 870 | That seed |
| After that fix | About 4,400 | 0 |

Reading the code for an explanation found one way to log a wrong digest. A rolled-back node that takes
a new id reported its results under both ids, and so confirmed itself. The leader now counts a session
once. No seed has shown this, so it is not known to be the cause. The staleness estimate gained its
1 s allowance for clock skew in the same period.

## Defects introduced on purpose

Each was a patch in a temporary copy, run on seeds 0 to 39. None exists in any committed code.

| Defect | Caught by | Failing seeds |
| --- | --- | --- |
| Acknowledge when one node has the payload | I6: no majority of disks holds it | 36 |
| Skip the payload's fsync | I6 | 40 |
| Skip the payload directory's fsync | I6 | 40 |
| Skip the payload journal's fsync | I6 | 30 |
| Free a journal slot without writing the file | Liveness (13), I6 (3) | 16 |
| Skip redb's fsync | No convergence (27), P2: nodes disagree on a task (1) | 28 |
| Delete payloads once their batch is finished | I8: deleted above the floor | 40 |
| Reuse payload ids, with the state machine's closed ids removed too | No convergence | 40 |
| Apply the checkpoint's last batch again after a restart | I3: batch out of order (29), no convergence (3) | 32 |
| Take `enqueuedAt` from the local clock | P2: nodes disagree on a task | 40 |
| Ignore `minTaskUid` | P3: the wait ends early | 29 |
| Finish a batch without waiting for lease holders | I13: a fresh search lacks a finished task | 31 |
| A new leader does not wait out earlier leases | I13 | 14 |
| A wiped node keeps its id, and so its vote | I11: id reused | 14 |
| Drop idempotency keys from the Raft snapshot | P1: a write is registered twice | 5 |
| No vote floor | I12: two leaders in a term (1), I5: early read barrier (1) | 2 of 600 |
| Change voters without waiting for their data | I9 (4), I6 (1) | 5 of 600 |

Only the two journal defects were run after the journal was added. The last two need a long run: the 40 seeds of the test suite would usually miss them.

## Exhaustive models

`tests/verification/models/` in `lockstep-sim` has three stateright models. They are written
from the protocol, share no code with it, and take Raft as given. Each test also removes every rule
in turn and requires a counterexample.

| Model | Bounds | States | Rules shown necessary |
| --- | --- | --- | --- |
| Registration and orphans | 3 nodes, 2 terms, 2 ids | 345,826 | 4 |
| Retention floor with membership change | 4 nodes, 2 batches, 1 abort | 786,250 | 5 |
| Read leases | 1 replica, 1 restart, 2 leaders, 2 batches | 1,886,005 | 6 |

They found no design error.

## Scripted scenarios

A time bound cannot be asserted on real processes of a loaded machine, so `scenarios.rs` asserts the
documented ones in simulated time. With a check that every preparation is discarded, they found three
bugs at once:

| Symptom | Cause and fix |
| --- | --- |
| A stalled replica delayed two tasks, by 4 s and by 2 s | Once the overdue batch was decided, the replica qualified by the count at its previous request, and got a lease that it could not use. That count now includes the overdue batch |
| A distant leader led for 34 s | See [small-writes.md](small-writes.md) |
| A preparation was never discarded (seeds 20 and 20533) | The payload was released before the engine began to prepare it. It is now recorded again afterward |

The deletion check now also sees journal records. A freed slot keeps its bytes, so the check compares
the durable journal with what the node says that it holds.

| Defect introduced on purpose | Caught by |
| --- | --- |
| Free a journal slot without writing the file | I8 (19) and I7 (3) of 40 seeds, at the deletion; before, 16 seeds and only by its consequences |
| Keep a prepared payload while it is retained | The scenario for its release |
| A replication window of 32 entries; an append timeout of 2 s | Each by the scenario with late replies |

After the changes in [small-writes.md](small-writes.md), seeds 0 to 1,999 pass.

## Seeds of release 0.4.0

The target was 10,000 seeds of each kind on the final commit, which takes about 13 CPU-hours. It was missed. Each row has seeds of its own,
and no seed showed a fault of the product. 292c3e1c has the cluster code of the release.

| Commit | Without shards | `--shards` | `--repair` | Failures |
| --- | --- | --- | --- | --- |
| 02995a51 | 4,780 | 3,270 | | 2, of the checker |
| bd4726e0 | 630 | 590 | | 0 |
| e0856f43 | | 130 | 120 | 0 |
| 292c3e1c | 4,590 | 6,010 | 200 | 0 |
| Sum | 10,000 | 10,000 | 320 | 2 |

Seeds 1493 and 3564 with shards reported a floor without a majority of checkpoints (I8). In both, one step of the leader
applied the floor and then admitted an empty member. The checker counted the members at the end of the step, and so saw two of
four. It now accepts a majority of the members before or after the step, and both seeds pass with the same cluster code.

### Cost of a seed

A seed takes about 1.1 CPU-seconds without shards and 3.5 with them, on a loaded machine. The profile of four seeds with shards is flat:
redb commits take 24%, the checker 14% and openraft's core 7%, and no function has more than 8% of its own.
Even a checker without cost would not have halved the time, so it is unchanged.

| Build | Four seeds with shards, one run each |
| --- | --- |
| Thin link-time optimization, for this processor | 11.4 s |
| No link-time optimization, with a profile of the simulator | 11.3 s |

The first build with a profile ignored it silently: Cargo derives the symbol names from the `lto` setting, which differed from that of
the instrumented build. Both optimizations together were not tried.

### Longer runs of the model tests

These ran in optimized builds with overflow checks.

| Test | Size | Commit | Result |
| --- | --- | --- | --- |
| `two_wipes_lose_no_entry`, `larger_bounds_lose_no_entry` | Whole; 15 and 2 CPU-minutes | 02995a51 | Passed |
| `vehicle_searches_match_the_model_on_many_catalogs` | Whole; 3 CPU-minutes | 02995a51 | Passed |
| `long_chain_passes_several_slow_members` | Whole | 02995a51 | Passed |
| `state_depends_only_on_the_task_sequence` | 400 seeds | 02995a51 | Passed |
| `batches_of_cluster_version_2_keep_their_rules` | 600 seeds | 02995a51 with the corrected model | Passed |
| Oracle of reads over shards | 150,000 reads | 292c3e1c | No difference |
| Oracle of writes over shards | 20,000 tasks | 292c3e1c | No difference |
| `dotted_keys::seeded` | Five times the default seeds | 292c3e1c | Passed |
| Price lists; search rules | 20 and 60 seeds | 292c3e1c | Passed |
| `column_properties` | `LOCKSTEP_TEST_SEED=7` | 292c3e1c | 8 of 9 tests passed |
| `searches_of_very_large_indexes_equal_the_model` | 90 of 94 histories of 5,000 documents, and two of the four of 200,000 | 292c3e1c | No difference, and not finished |

The ranking test had seemed to hang. Its profile shows the brute-force model, which matches every span of a query against every value:
over a CPU-minute for a history of 5,000 documents. Two histories of 200,000 had not ended after 45 CPU-minutes each on 02995a51.
The whole test needs five CPU-hours or more.

`medium_indexes_match_the_model` fails at seed 30, which no default run selects, and the generator is wrong. It can negate `stock` inside
`offer.{...}`, an attribute that no document has. The engine refuses that deletion, as the manual says, and the test allows for the refusal only in small
indexes. The generator now takes that range on the size of the offer.

`batches_of_cluster_version_2_keep_their_rules` failed at seed 119, and the model was wrong. Since release 0.2.0, two
unversioned rows of one id in a large payload both take `enqueuedAt`. The model of cluster version 2 put the second just above it,
and so rejected a later write with exactly that version. The model of the later versions already had the rule. The seed is now a test.
